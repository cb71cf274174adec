package io.tidemark.server.runtime;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Spells paths for a cluster file as the file that it replaces did. The file goes to other machines
 * and folders, where a relative path and an absolute one no longer mean the same.
 */
final class PathSpellings {
  private final Path folder;
  private final JsonNode before;
  private final boolean simulated;

  /** {@code before} is the text of the file that is replaced, or empty. */
  PathSpellings(Path folder, String before, boolean simulated) {
    this.folder = folder.normalize();
    this.before = treeOrNothing(before);
    this.simulated = simulated;
  }

  String certificates(Path path) {
    return spell(path, Stream.of(before.path("security").path("certificates").asText()))
        .orElse(relativeIfInside(path));
  }

  /**
   * A new node's folder is spelt like the first founder's, and a real founder's as it was given.
   */
  String data(String name, Path path) {
    Stream<String> own =
        before.findParents("data").stream()
            .filter(node -> node.path("name").asText().equals(name))
            .map(node -> node.path("data").asText());
    Path first = Path.of(before.path("node").path(0).path("data").asText());
    return spell(path, Stream.concat(own, Stream.of(first.resolveSibling(name).toString())))
        .orElse(simulated ? relativeIfInside(path) : path.toString());
  }

  private static JsonNode treeOrNothing(String text) {
    try {
      return ClusterFileReader.tree(text);
    } catch (IllegalArgumentException notToml) {
      return MissingNode.getInstance();
    }
  }

  private Optional<String> spell(Path path, Stream<String> earlier) {
    return earlier
        .filter(text -> !text.isEmpty() && folder.resolve(text).normalize().equals(path))
        .findFirst();
  }

  /** Relative paths let the whole folder be moved or copied. */
  private String relativeIfInside(Path path) {
    return (path.startsWith(folder) ? folder.relativize(path) : path).toString();
  }
}
