package io.tidemark.server.runtime;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;

/**
 * Names the nodes of a simulated cluster that are cut off. It lies beside the cluster file, where a
 * node that was stopped or paused when the cut began or ended will find it.
 */
public final class NetworkCutFile {
  /** The id tells a cut that came and went from no change at all. */
  public record Cut(String id, List<String> victims) {
    public static final Cut NONE = new Cut("", List.of());
  }

  private final Path path;

  public NetworkCutFile(Path dir) {
    path = dir.resolve("cut");
  }

  public void write(List<String> victims) throws IOException {
    AtomicFile.write(path, UUID.randomUUID() + "\n" + String.join("\n", victims));
  }

  public Cut read() throws IOException {
    List<String> lines = Files.exists(path) ? Files.readAllLines(path) : List.of();
    return lines.isEmpty() ? Cut.NONE : new Cut(lines.get(0), lines.subList(1, lines.size()));
  }

  public void delete() throws IOException {
    Files.deleteIfExists(path);
  }
}
