package io.tidemark.server.runtime;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Names the nodes of a simulated cluster that are cut off. It lies beside the cluster file, where a
 * node that was stopped or paused when the cut began or ended will find it.
 */
public final class CutFile {
  private final Path path;

  public CutFile(Path dir) {
    path = dir.resolve("cut");
  }

  public void write(List<String> victims) throws IOException {
    AtomicFile.write(path, String.join("\n", victims));
  }

  public List<String> read() throws IOException {
    return Files.exists(path) ? Files.readAllLines(path) : List.of();
  }
}
