package io.tidemark.server.runtime;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;

/** Small files that a reader, or a restart, sees whole or not at all. */
public final class AtomicFile {
  private AtomicFile() {}

  public static void write(Path path, String text) throws IOException {
    Path temporary =
        path.resolveSibling("." + path.getFileName() + "." + ProcessHandle.current().pid());
    Files.writeString(temporary, text);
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
