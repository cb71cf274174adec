package io.tidemark.input;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** A file or a pipe that a command reads. The path "-" is standard input, which may be either. */
public record InputFile(Path path) {
  public boolean isReadable() {
    return isStandardInput() || (Files.isReadable(path) && !Files.isDirectory(path));
  }

  /** Whether its end may be long in coming. */
  public boolean isPipe() {
    return !Files.isRegularFile(onDisk());
  }

  public InputStream open() throws IOException {
    return isStandardInput() ? System.in : new FileInputStream(path.toFile());
  }

  public Path onDisk() {
    return isStandardInput() ? Path.of("/dev/stdin") : path;
  }

  public boolean isStandardInput() {
    return path.toString().equals("-");
  }
}
