package io.tidemark.server.runtime;

import static java.util.Objects.requireNonNull;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Member;
import io.tidemark.cluster.Regions;
import io.tidemark.wire.Checksums;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The one file that describes a cluster, the same on every machine. {@code
 * docs/reference/deployment.md} explains each key.
 *
 * @param id tells this cluster from another whose nodes have the same names
 * @param cluster the cluster as it was founded, which stays in the file for ever
 * @param joined nodes that were added later. The running cluster decides who is a member, so this
 *     only says where they are, and may be out of date
 * @param removed the names of nodes that have left; like {@code joined}, only a note
 * @param nodes an entry for each founder, and then for each of {@code joined}
 * @param simulated whether nodes offer fault controls
 * @param wan whether nodes delay their traffic by the regions' round trips
 * @param clockBoundMicros the half-width that real clocks declare; 0 asks chrony
 * @param security null for a cluster without TLS and tokens
 */
public record ClusterFile(
    String id,
    Cluster cluster,
    List<Joined> joined,
    Set<String> removed,
    List<NodeEntry> nodes,
    boolean simulated,
    boolean wan,
    long clockBoundMicros,
    @Nullable SecurityConfig security) {
  /** Its name in a folder that {@code up} or {@code init} made. */
  public static final String NAME = "cluster.toml";

  static final int FORMAT = 1;

  /** A node that was added. Its region may have been added too, and then has no number here. */
  public record Joined(String name, String region, String zone) {}

  /** The file of a cluster whose members have not changed. */
  public ClusterFile(
      String id,
      Cluster cluster,
      List<NodeEntry> nodes,
      boolean simulated,
      boolean wan,
      long clockBoundMicros,
      @Nullable SecurityConfig security) {
    this(id, cluster, List.of(), Set.of(), nodes, simulated, wan, clockBoundMicros, security);
  }

  /** Paths in the file are relative to its folder. Fails by {@link SetupException}. */
  public static ClusterFile read(Path path) {
    try {
      return ClusterFileReader.parse(
          Files.readString(path), requireNonNull(path.toAbsolutePath().getParent()));
    } catch (NoSuchFileException e) {
      throw new SetupException(
          "There is no cluster file " + path + ". `tidemark up` and `tidemark init` make one.");
    } catch (CharacterCodingException | IllegalArgumentException e) {
      throw new SetupException("Can't use " + path + ". " + e.getMessage(), e);
    } catch (IOException e) {
      throw new RetriableSetupException("Can't use " + path + ". " + e.getMessage(), e);
    }
  }

  /** Fails by {@link SetupException}, and writes nothing, if no node could start from it. */
  public void write(Path path) throws IOException {
    AtomicFile.write(path, loadableText(path));
  }

  /** What {@link #write} would write. It fails as that does. */
  public String loadableText(Path path) throws IOException {
    Path folder = requireNonNull(path.toAbsolutePath().getParent());
    String before = Files.isRegularFile(path) ? Files.readString(path) : "";
    try {
      String text = ClusterFileWriter.format(this, new PathSpellings(folder, before, simulated));
      ClusterFileReader.parse(text, folder);
      return text;
    } catch (IllegalArgumentException e) {
      throw new SetupException(
          "No node could start from %s after this, so it is not written. %s"
              .formatted(path, e.getMessage()),
          e);
    }
  }

  /**
   * Every node in the file. A founder's place here is its number in the cluster; a later node's
   * need not be, and the regions that were added have only their names.
   */
  public Cluster listed() {
    if (joined.isEmpty()) {
      return cluster;
    }
    Regions regions = cluster.regions().withNames(joined.stream().map(Joined::region).toList(), 0);
    Stream<Member> later =
        joined.stream()
            .map(
                node ->
                    new Member(node.name(), regions.names().indexOf(node.region()), node.zone()));
    return new Cluster(
        Stream.concat(cluster.members().stream(), later).toList(), regions, cluster.settings());
  }

  /** The places in {@link #listed} of the nodes that have not been removed. */
  public List<Integer> present() {
    Cluster listed = listed();
    return IntStream.range(0, listed.size())
        .filter(node -> !removed.contains(listed.name(node)))
        .boxed()
        .toList();
  }

  public Optional<NodeEntry> entry(String name) {
    int node = listed().numberOf(name);
    return node < 0 ? Optional.empty() : Optional.of(node(node));
  }

  public ClusterFile withJoined(Joined member, NodeEntry entry) {
    return new ClusterFile(
        id,
        cluster,
        Stream.concat(joined.stream(), Stream.of(member)).toList(),
        removed,
        Stream.concat(nodes.stream(), Stream.of(entry)).toList(),
        simulated,
        wan,
        clockBoundMicros,
        security);
  }

  public ClusterFile withRemoved(Collection<String> names) {
    Set<String> all = new TreeSet<>(removed);
    all.addAll(names);
    return new ClusterFile(
        id, cluster, joined, all, nodes, simulated, wan, clockBoundMicros, security);
  }

  /** Where a node that the file does not list keeps its data: beside the first founder's. */
  public Path dataFolderFor(String name) {
    return entry(name).map(NodeEntry::data).orElse(node(0).data().resolveSibling(name));
  }

  /** A node's own folder below {@code mark_dir}, which other nodes and clusters may share. */
  public Optional<Path> markFolderFor(String name) {
    String markDir = cluster.settings().markDir();
    return markDir.isEmpty() ? Optional.empty() : Optional.of(Path.of(markDir, folderName(name)));
  }

  /** A node's own folder below {@code TIDEMARK_NOTE_DIR}, or else beside this file. */
  Path noteFolderFor(Path pathOfFile, String name) {
    String chosen = System.getenv().getOrDefault("TIDEMARK_NOTE_DIR", "");
    Path notes = chosen.isEmpty() ? pathOfFile.resolveSibling("notes") : Path.of(chosen);
    return notes.resolve(folderName(name));
  }

  private String folderName(String name) {
    byte[] idBytes = id.getBytes(StandardCharsets.UTF_8);
    return name + "-" + HexFormat.of().toHexDigits(Checksums.of(idBytes, 0, idBytes.length));
  }

  public NodeEntry node(int node) {
    return nodes.get(node);
  }

  /** Where clients reach a node, such as {@code http://127.0.0.1:7400}. */
  public String clientUrl(int node) {
    return node(node).client().url(security != null);
  }

  /**
   * The node's place in {@link #listed}. Fails by {@link SetupException} if there is no such node.
   */
  public int numberOf(String name) {
    Cluster listed = listed();
    int node = listed.numberOf(name);
    if (removed.contains(name)) {
      throw new SetupException(name + " has been removed from the cluster.");
    } else if (node < 0) {
      String names =
          present().stream().limit(12).map(listed::name).collect(Collectors.joining(", "));
      throw new SetupException(
          "There is no node named '%s'. The nodes are %s%s."
              .formatted(name, names, present().size() > 12 ? " and more" : ""));
    }
    return node;
  }
}
