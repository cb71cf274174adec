package io.tidemark.server.runtime;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;

/** Small files that a reader, or a restart, sees whole or not at all. */
public final class AtomicFile {
  private AtomicFile() {}

  public static void write(Path path, String text) throws IOException {
    replace(path, text);
  }

  /** For a file in a data folder, which only the node's user may read. */
  public static void writePrivate(Path path, String text) throws IOException {
    replace(path, text, FolderDisk.PRIVATE_FILE);
  }

  private static void replace(Path path, String text, FileAttribute<?>... mode) throws IOException {
    Path temporary =
        path.resolveSibling("." + path.getFileName() + "." + ProcessHandle.current().pid());
    Files.deleteIfExists(temporary);
    Files.writeString(Files.createFile(temporary, mode), text);
    sync(temporary);
    Files.move(temporary, path, StandardCopyOption.ATOMIC_MOVE);
    sync(requireNonNull(path.toAbsolutePath().getParent()));
  }

  /** Syncs a file, or a folder's list of names. */
  private static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }
}
