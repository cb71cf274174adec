package io.tidemark.lane.store;

import io.tidemark.host.Disk;
import io.tidemark.host.UnusableFolderException;
import io.tidemark.wire.Format;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * The version of all that is in a data folder. It is checked before anything is written, because a
 * file of another format looks damaged, and would be set aside or computed again.
 *
 * <p>It is kept twice, so that it outlives the loss of either place: in {@link SavedCluster}'s
 * file, and as the name of an empty file such as {@code lanes/format-9}, which is made before any
 * other. A start raises both before it writes anything else, and older releases then refuse the
 * folder.
 */
public final class FolderFormat {
  private static final String PREFIX = "format-";
  private static final String PATH = JournalSegment.FOLDER + "/" + PREFIX + Format.FOLDER.version();

  /** A folder that began in that format keeps this file. */
  public static final String PATH_OF_FORMAT_8 = JournalSegment.FOLDER + "/" + PREFIX + 8;

  private FolderFormat() {}

  /**
   * Passes a folder of a format that this build reads, or one without any logs.
   *
   * @param saved the version in {@link SavedCluster}'s file, unless that is missing or damaged
   * @throws UnusableFolderException for any other folder
   */
  static void require(Disk disk, Optional<Integer> saved) throws IOException {
    List<String> names = disk.list(JournalSegment.FOLDER);
    Set<String> versions = new TreeSet<>();
    saved.ifPresent(version -> versions.add(version.toString()));
    names.stream()
        .filter(name -> name.startsWith(PREFIX))
        .forEach(name -> versions.add(name.substring(PREFIX.length())));
    // A listing beside a node that is just starting may show its second file without its first.
    if (versions.isEmpty() && !names.isEmpty() && !disk.exists(PATH)) {
      versions.add("unknown");
    }
    versions.removeIf(FolderFormat::isReadable);
    if (!versions.isEmpty()) {
      throw new UnusableFolderException(
          "The data folder's format is %s, and this program reads only format %s. Nothing was changed. Run the release that wrote it."
              .formatted(versions.iterator().next(), Format.FOLDER.readableVersions()));
    }
  }

  /**
   * For a folder whose {@link SavedCluster} can't be read. The name of a file outlives a wrong disk
   * key, so only a sound record then shows that the contents have this format. Without one, a start
   * would replace the finals and all else that it can't read, which may be the last copies.
   *
   * @throws UnusableFolderException if there are logs, and no record in them can be read
   */
  static void requireReadableLogs(Disk disk) throws IOException {
    boolean hasLogs = false;
    for (long number : JournalSegment.list(disk)) {
      try (JournalSegment segment = new JournalSegment(disk, number)) {
        if (segment.findHeader(0, header -> true)) {
          return;
        }
        hasLogs |= !segment.isEmpty();
      }
    }
    if (hasLogs) {
      throw new UnusableFolderException(
          "Neither lanes/cluster nor any record of the logs can be read, so the data folder's format is unknown. Nothing was changed. Check that this is the right disk, with the right key. If its data is lost, move the folder away and start with an empty one.");
    }
  }

  private static boolean isReadable(String version) {
    return version.matches("[0-9]{1,9}") && Format.FOLDER.reads(Integer.parseInt(version));
  }

  /** Durably marks a folder that {@link #require} has passed. */
  public static void mark(Disk disk) throws IOException {
    disk.open(PATH).close();
  }
}
