package io.tidemark.lane.store;

import io.tidemark.host.Disk;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/**
 * The version of all that is in a data folder. It is checked before anything is written, because a
 * file of another format looks damaged, and would be set aside or computed again.
 *
 * <p>It is the name of an empty file, such as {@code lanes/format-2}, which is made before any
 * other. Damage to the bytes of a file can therefore neither change it nor hide it.
 */
final class FolderFormat {
  /** Raise this with every change to what any file of a data folder holds or means. */
  static final int VERSION = 2;

  private static final String PREFIX = "format-";
  private static final String NAME = PREFIX + VERSION;

  private FolderFormat() {}

  /**
   * Passes a folder of this format, or one without any logs.
   *
   * @throws UnusableFolderException for any other
   */
  static void require(Disk disk) throws IOException {
    List<String> names = disk.list(Folder.NAME);
    Optional<String> other =
        names.stream().filter(name -> name.startsWith(PREFIX) && !name.equals(NAME)).findFirst();
    // A listing beside a node that is just starting may show its second file without its first.
    if (other.isPresent() || !names.isEmpty() && !disk.exists(Folder.NAME + "/" + NAME)) {
      throw new UnusableFolderException(
          "The data folder has %s, and this program reads only format %d. Nothing was changed. Run the release that wrote it."
              .formatted(
                  other
                      .map(name -> "format " + name.substring(PREFIX.length()))
                      .orElse("an older format (there is no file lanes/" + NAME + ")"),
                  VERSION));
    }
  }

  /** Durably marks a folder that {@link #require} has passed. */
  static void mark(Disk disk) throws IOException {
    disk.open(Folder.NAME + "/" + NAME).close();
  }
}
