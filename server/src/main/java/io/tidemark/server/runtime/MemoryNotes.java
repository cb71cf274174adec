package io.tidemark.server.runtime;

import io.tidemark.history.Hash;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Finds the twin of a node's note folder in the machine's memory. It stays as it is when a volume
 * with both the data and the note is reverted, unless the machine is booted for that.
 *
 * <p>The twin is named after the path and the ctime of an empty file in the note folder, which only
 * a block snapshot brings back. So a note that is deleted or copied loses its twin. Release 0.2.0
 * makes no such file, so a note without one has the newest twin of the same path and inode. Its
 * calls block.
 */
final class MemoryNotes {
  static final MemoryNotes OF_MACHINE = new MemoryNotes(Path.of("/dev/shm"), 1_000);

  private static final String ANCHOR = "anchor";
  private static final int PRIVATE_FOLDER_MODE = 0b100_000_111_000_000;

  private final Path memory;

  /** Nothing tells a deleted cluster from an unmounted one, so the longest unused twins go. */
  private final int maxTwins;

  MemoryNotes(Path memory, int maxTwins) {
    this.memory = memory;
    this.maxTwins = maxTwins;
  }

  /** Empty if there is no note folder yet, or no place that is this user's alone. */
  Optional<Path> twinOf(Path noteFolder, boolean mayCreate) {
    try {
      Object user = Files.getAttribute(Path.of("/proc/self"), "unix:uid");
      Path twins = memory.resolve("tidemark-notes-" + user);
      Path folder = noteFolder.toRealPath();
      Path anchor = folder.resolve(ANCHOR);
      if (mayCreate && Files.notExists(anchor)) {
        new FolderDisk(noteFolder).open(ANCHOR).close();
      }
      if (mayCreate && Files.isDirectory(memory)) {
        FolderDisk.createFolder(twins);
      }
      // Any user may have made that name.
      var found = Files.readAttributes(twins, "unix:uid,mode", LinkOption.NOFOLLOW_LINKS);
      if (!found.equals(Map.of("uid", user, "mode", PRIVATE_FOLDER_MODE))) {
        return Optional.empty();
      }
      String prefix = nameOf(folder, "unix:ino") + "-";
      if (Files.notExists(anchor) && !list(folder).isEmpty()) {
        return list(twins).stream()
            .filter(twin -> twin.toFile().getName().startsWith(prefix))
            .max(Comparator.comparingLong(twin -> twin.toFile().lastModified()));
      }
      Path twin = twins.resolve(prefix + nameOf(anchor, "unix:ctime"));
      if (mayCreate && Files.notExists(twin)) {
        makeRoomIn(twins);
        FolderDisk.createFolder(twin);
      }
      return Optional.of(twin);
    } catch (IOException | UncheckedIOException e) {
      return Optional.empty();
    }
  }

  private static String nameOf(Path path, String attribute) throws IOException {
    byte[] key =
        (path + " " + Files.getAttribute(path, attribute)).getBytes(StandardCharsets.UTF_8);
    return Hash.of(key, 0, key.length).toString();
  }

  /** Other processes may be doing the same. */
  private void makeRoomIn(Path twins) {
    list(twins).stream()
        .map(twin -> Map.entry(twin, twin.toFile().lastModified()))
        .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
        .skip(maxTwins - 1)
        .flatMap(old -> Stream.concat(list(old.getKey()).stream(), Stream.of(old.getKey())))
        .forEach(path -> path.toFile().delete());
  }

  private static List<Path> list(Path folder) {
    String[] names = folder.toFile().list();
    return names == null ? List.of() : Stream.of(names).map(folder::resolve).toList();
  }
}
