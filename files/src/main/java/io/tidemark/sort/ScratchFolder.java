package io.tidemark.sort;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.stream.Stream;

/**
 * A new folder for spill files. It is deleted when it is closed, or when the process is stopped.
 */
public final class ScratchFolder implements Closeable {
  private final Path path;
  private final boolean goesOnExit;
  private final Thread onExit = new Thread(this::deleteOnExit);

  public ScratchFolder(Path parent, String prefix) throws IOException {
    this(parent, prefix, true);
  }

  private ScratchFolder(Path parent, String prefix, boolean goesOnExit) throws IOException {
    path = Files.createTempDirectory(parent, prefix);
    this.goesOnExit = goesOnExit;
    if (goesOnExit) {
      Runtime.getRuntime().addShutdownHook(onExit);
    }
  }

  /** One that only closing deletes, for work that goes on after the process was told to stop. */
  public static ScratchFolder untilClosed(Path parent, String prefix) throws IOException {
    return new ScratchFolder(parent, prefix, false);
  }

  public Path path() {
    return path;
  }

  @Override
  public void close() throws IOException {
    try {
      Runtime.getRuntime().removeShutdownHook(onExit);
    } catch (IllegalStateException exiting) {
      if (goesOnExit) {
        return;
      }
    }
    delete(path);
  }

  private void deleteOnExit() {
    try {
      // Other threads still run. Once it has another name, they can add no files to it.
      delete(Files.move(path, path.resolveSibling(path.getFileName() + "-ended")));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void delete(Path folder) throws IOException {
    try (Stream<Path> left = Files.walk(folder)) {
      for (Path file : left.sorted(Comparator.reverseOrder()).toList()) {
        Files.deleteIfExists(file);
      }
    }
  }
}
