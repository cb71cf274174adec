package io.tidemark.server.runtime;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Member;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;

/**
 * The one file that describes a cluster, the same on every machine. {@code docs/deployment.md}
 * explains each key.
 *
 * @param id tells this cluster from another whose nodes have the same names
 * @param simulated whether nodes offer fault controls
 * @param wan whether nodes delay their traffic by the regions' round trips
 * @param clockBound the half-width that real clocks declare; 0 asks chrony
 * @param security null for a cluster without TLS and tokens
 */
public record ClusterFile(
    String id,
    Cluster cluster,
    List<NodeEntry> nodes,
    boolean simulated,
    boolean wan,
    long clockBound,
    Security security) {
  /** Its name in a folder that {@code up} or {@code init} made. */
  public static final String NAME = "cluster.toml";

  static final int FORMAT = 1;

  /** Paths in the file are relative to its folder. Fails by {@link SetupException}. */
  public static ClusterFile read(Path path) {
    try {
      return ClusterFileReader.parse(Files.readString(path), path.toAbsolutePath().getParent());
    } catch (NoSuchFileException e) {
      throw new SetupException(
          "There is no cluster file " + path + ". `tidemark up` and `tidemark init` make one.");
    } catch (IOException | IllegalArgumentException e) {
      throw new SetupException("Can't use " + path + ". " + e.getMessage(), e);
    }
  }

  public void write(Path path) throws IOException {
    AtomicFile.write(path, ClusterFileWriter.format(this, path.toAbsolutePath().getParent()));
  }

  public NodeEntry node(int node) {
    return nodes.get(node);
  }

  /** Where clients reach a node, such as {@code http://127.0.0.1:7400}. */
  public String clientUrl(int node) {
    return node(node).client().url(security != null);
  }

  /** The node's number. Fails by {@link SetupException} if there is no such node. */
  public int numberOf(String name) {
    int node = cluster.numberOf(name);
    if (node < 0) {
      String names =
          cluster.members().stream().limit(12).map(Member::name).collect(Collectors.joining(", "));
      throw new SetupException(
          "There is no node named '%s'. The nodes are %s%s."
              .formatted(name, names, cluster.size() > 12 ? " and more" : ""));
    }
    return node;
  }
}
