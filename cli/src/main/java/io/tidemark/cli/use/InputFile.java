package io.tidemark.cli.use;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** A file or a pipe that a command reads. The path "-" is standard input, which may be either. */
record InputFile(Path path) {
  boolean isReadable() {
    return isStandardInput() || (Files.isReadable(path) && !Files.isDirectory(path));
  }

  /** Whether its end may be long in coming. */
  boolean isPipe() {
    return !Files.isRegularFile(onDisk());
  }

  InputStream open() throws IOException {
    return isStandardInput() ? System.in : new FileInputStream(path.toFile());
  }

  Path onDisk() {
    return isStandardInput() ? Path.of("/dev/stdin") : path;
  }

  private boolean isStandardInput() {
    return path.toString().equals("-");
  }
}
