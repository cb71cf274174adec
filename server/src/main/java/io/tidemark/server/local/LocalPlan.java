package io.tidemark.server.local;

import static java.util.Objects.requireNonNull;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Member;
import io.tidemark.cluster.Settings;
import io.tidemark.server.runtime.ClockSpec;
import io.tidemark.server.runtime.ClusterFile;
import io.tidemark.server.runtime.HostPort;
import io.tidemark.server.runtime.NodeAddresses;
import io.tidemark.server.runtime.NodeEntry;
import io.tidemark.server.runtime.SecurityConfig;
import io.tidemark.server.runtime.SetupException;
import io.tidemark.server.security.Credentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Turns a {@link LocalSpec}, and what its folder already holds, into a cluster file. */
final class LocalPlan {
  private final LocalSpec spec;
  private final Path dir;
  private final @Nullable ClusterFile before;
  private final Cluster cluster;

  /** Refuses, before anything is touched, a spec that does not fit the folder's cluster. */
  LocalPlan(LocalSpec spec, Path dir) {
    this.spec = spec;
    this.dir = dir;
    Path path = dir.resolve(ClusterFile.NAME);
    before = Files.exists(path) ? ClusterFile.read(path) : null;
    cluster = before == null ? newCluster() : sameCluster(before);
  }

  /** Call it while the cluster is stopped, because it checks that the ports are free. */
  ClusterFile file() throws IOException {
    List<NodeEntry> nodes = keepsPorts() ? sameNodes(requireNonNull(before)) : nodes(firstPort());
    SecurityConfig security = before == null ? null : before.security();
    if (security == null && spec.secure) {
      security = new Credentials(dir).create(listed(), nodes);
    }
    String id = before == null ? UUID.randomUUID().toString() : before.id();
    boolean wan = spec.wan != null ? spec.wan : before != null && before.wan();
    return before == null
        ? new ClusterFile(id, cluster, nodes, true, wan, 0, security)
        : new ClusterFile(
            id, cluster, before.joined(), before.removed(), nodes, true, wan, 0, security);
  }

  /**
   * The file with which a cluster that has had those members runs on this machine. It takes only
   * the settings that all nodes share for good. Any other is one node's at one time, and may delete
   * history, or name the files of a cluster that still runs.
   */
  static ClusterFile fileOf(Path dir, String id, Layout layout) {
    Cluster all = layout.cluster();
    int port = Ports.findFree(2 * all.size());
    List<ClockSpec> clocks = ClockSpec.standard(all.size());
    List<NodeEntry> nodes = new ArrayList<>();
    List<ClusterFile.Joined> joined = new ArrayList<>();
    Set<String> removed = new TreeSet<>();
    for (int node = 0; node < all.size(); node++) {
      Member member = all.members().get(node);
      nodes.add(
          new NodeEntry(
              HostPort.loopback(port + all.size() + node),
              HostPort.loopback(port + node),
              null,
              dir.resolve("data").resolve(member.name()),
              clocks.get(node)));
      if (node >= layout.founding().size()) {
        joined.add(
            new ClusterFile.Joined(
                member.name(), all.regions().names().get(member.region()), member.zone()));
      }
      if (!layout.isMember(node)) {
        removed.add(member.name());
      }
    }
    Cluster founding = layout.founding();
    Map<String, String> settings = new HashMap<>(founding.settings().binding());
    settings.put("pace", String.valueOf(LocalSpec.usualPace(layout.members().length)));
    var local = new Cluster(founding.members(), founding.regions(), Settings.of(settings));
    return new ClusterFile(id, local, joined, removed, nodes, true, false, 0, null);
  }

  /** For each node, its process. A process fills up from one region, so its end is survivable. */
  static SortedMap<Integer, Integer> group(
      Cluster cluster, List<Integer> nodes, Set<Integer> alone, int perProcess, int firstProcess) {
    SortedMap<Integer, Integer> processOf = new TreeMap<>();
    nodes.stream()
        .filter(alone::contains)
        .forEach(node -> processOf.put(node, firstProcess + processOf.size()));
    int next = firstProcess + processOf.size();
    List<Integer> sharing =
        nodes.stream()
            .filter(node -> !alone.contains(node))
            .sorted(Comparator.comparingInt(cluster::region))
            .toList();
    for (int i = 0; i < sharing.size(); i++) {
      processOf.put(sharing.get(i), next + i / Math.max(1, perProcess));
    }
    return processOf;
  }

  /** Whether the folder has had no cluster. */
  boolean isNew() {
    return before == null;
  }

  private Cluster listed() {
    return before == null ? cluster : before.listed();
  }

  private Cluster newCluster() {
    if (spec.nodes == 0) {
      throw new SetupException(
          "There is no cluster in " + dir + " yet. Give its size with --nodes.");
    }
    Map<String, String> settings = new HashMap<>(spec.settings);
    settings.putIfAbsent("pace", String.valueOf(LocalSpec.usualPace(spec.nodes)));
    return Cluster.standard(spec.nodes, spec.zones, Settings.of(settings));
  }

  private Cluster sameCluster(ClusterFile before) {
    Cluster old = before.cluster();
    if (!before.simulated()) {
      throw new SetupException(
          dir + " describes a real cluster. Run its nodes with `tidemark node`.");
    }
    if (spec.nodes != 0 && spec.nodes != old.size() && spec.nodes != before.present().size()) {
      throw differs("--nodes", spec.nodes, old.size());
    }
    if (spec.zones != 0
        && !Cluster.standard(old.size(), spec.zones, old.settings())
            .members()
            .equals(old.members())) {
      long zones =
          old.members().stream().filter(Member::hasZone).map(Member::zone).distinct().count();
      throw differs("--zones", spec.zones, zones);
    }
    Settings settings = old.settings().with(spec.settings);
    old.settings()
        .binding()
        .forEach(
            (name, was) -> {
              if (!was.equals(settings.binding().get(name))) {
                throw differs("The setting " + name, settings.binding().get(name), was);
              }
            });
    return new Cluster(old.members(), old.regions(), settings);
  }

  private SetupException differs(String what, @Nullable Object now, Object was) {
    return new SetupException(
        "%s is %s, but the cluster in %s was made with %s. Leave it at %4$s, or use a new --dir.%5$s"
            .formatted(what, now, dir, was, Settings.adviceOn(what)));
  }

  private boolean keepsPorts() {
    return before != null && (spec.port == 0 || spec.port == before.node(0).client().port());
  }

  private List<NodeEntry> sameNodes(ClusterFile before) {
    for (int node : before.present()) {
      Ports.requireFree(before.node(node).client().port(), 1);
      Ports.requireFree(before.node(node).peer().port(), 1);
    }
    return IntStream.range(0, listed().size())
        .mapToObj(node -> entry(node, before.node(node).addresses()))
        .toList();
  }

  private int firstPort() {
    int count = 2 * listed().size();
    if (spec.port == 0) {
      return Ports.findFree(count);
    }
    Ports.requireFree(spec.port, count);
    return spec.port;
  }

  private List<NodeEntry> nodes(int port) {
    int size = listed().size();
    return IntStream.range(0, size)
        .mapToObj(
            node ->
                entry(
                    node,
                    new NodeAddresses(
                        HostPort.loopback(port + size + node), HostPort.loopback(port + node))))
        .toList();
  }

  private NodeEntry entry(int node, NodeAddresses addresses) {
    ClockSpec clock =
        spec.clocks != null
            ? spec.clocks.get(node)
            : before == null
                ? ClockSpec.standard(cluster.size()).get(node)
                : before.node(node).simulatedClock();
    Path data =
        before == null
            ? dir.resolve("data").resolve(listed().name(node))
            : before.node(node).data();
    return new NodeEntry(addresses.peer(), addresses.client(), null, data, clock);
  }
}
