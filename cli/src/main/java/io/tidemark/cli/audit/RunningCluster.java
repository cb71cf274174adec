package io.tidemark.cli.audit;

import io.tidemark.cli.use.NodeHttp;
import io.tidemark.cluster.Layout;
import io.tidemark.history.Catalogs;
import io.tidemark.history.Ranges;
import io.tidemark.history.SeriesId;
import io.tidemark.node.HistorySummary;
import io.tidemark.owner.archive.ArchiveReader;
import io.tidemark.recovery.identity.ClusterDescription;
import io.tidemark.recovery.loss.LossRecords;
import io.tidemark.server.runtime.SetupException;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** One cluster's history, as each of its running nodes gives its own over HTTP. */
public final class RunningCluster extends AuditSource {
  private static final String MENDING = " The node replaces it by itself.";

  private static final int MOST_LANE_ENDS = 128;

  private final NodeHttp http;
  private final HistorySummary first;

  /**
   * Why each node that has not answered did not, by its name. All looks at the cluster share it.
   */
  private final Map<String, String> silences;

  /** The nodes that have answered at any look, by name. */
  private final Set<String> heard;

  private volatile Survey survey;

  /** {@code newest} is the summary with the newest description, and {@code nodes} are by number. */
  private record Survey(
      HistorySummary newest, ClusterDescription cluster, Map<Integer, Answering> nodes) {}

  private record Answering(ServingNode node, HistorySummary summary) {}

  private RunningCluster(
      NodeHttp http,
      HistorySummary first,
      Map<String, String> silences,
      Set<String> heard,
      Survey survey) {
    this.heard = heard;
    this.http = http;
    this.first = first;
    this.silences = silences;
    this.survey = survey;
  }

  /**
   * Asks one node who the members are, and then each of those.
   *
   * @throws SetupException if none answers, or the token is refused
   */
  public static RunningCluster find(NodeHttp http) throws IOException {
    HistorySummary first;
    try {
      first = HistorySummary.read(new WireReader(http.bytes(ServingNode.PATH, 0)));
    } catch (MalformedException | IllegalArgumentException e) {
      throw new SetupException("Can't read that cluster's history. " + e.getMessage(), e);
    }
    var cluster =
        new RunningCluster(
            http,
            first,
            new ConcurrentHashMap<>(),
            ConcurrentHashMap.newKeySet(),
            new Survey(first, first.description(), Map.of()));
    cluster.readChanges();
    if (cluster.survey.nodes.isEmpty()) {
      throw new SetupException(
          "No node answers at the address that the cluster has for it. "
              + cluster.silences.values().iterator().next());
    }
    return cluster;
  }

  @Override
  public Layout layout() {
    return survey.cluster.layout();
  }

  @Override
  String clusterId() {
    return survey.cluster.clusterId();
  }

  @Override
  LossRecords losses() {
    return survey.cluster.losses();
  }

  @Override
  long lagMicros() {
    return 0;
  }

  /** Each takes some tens of round trips, and little else. */
  @Override
  int laneEndsAtOnce() {
    return MOST_LANE_ENDS;
  }

  @Override
  String lacks() {
    return "no node that answers has";
  }

  @Override
  String remedy() {
    return "Start the nodes that are down, or let its owners catch up";
  }

  @Override
  void reportTo(AuditFindings findings) {
    silences.forEach(
        (node, why) ->
            findings.note("Not all copies on %s were compared: %s".formatted(node, why)));
  }

  @Override
  void finish(AuditFindings findings, boolean hasComparedFinals) {
    reportTo(findings);
    if (silences.keySet().containsAll(heard)) {
      requireStillReachable();
    }
    if (!findings.isEmpty() && again().survey.newest.epoch() != survey.newest.epoch()) {
      throw new SetupException(
          "A loss was accepted while the history was being read. Run this again.");
    }
  }

  @Override
  void requireStillReachable() {
    for (var silence : new TreeMap<>(silences).entrySet()) {
      if (heard.contains(silence.getKey())) {
        throw new SetupException(
            "Could not finish, so nothing is known to be wrong or right. Part way through, %s failed: %s Run this again once that is mended."
                .formatted(silence.getKey(), silence.getValue()));
      }
    }
  }

  /** Any node may know of members that the others have not heard of. */
  @Override
  void readChanges() {
    HistorySummary newest = survey.newest;
    ClusterDescription cluster = survey.cluster;
    while (true) {
      Map<Integer, Answering> nodes = askAll(newest.addresses(), cluster.layout());
      long rank = newest.rank();
      Optional<HistorySummary> newer =
          nodes.values().stream()
              .map(Answering::summary)
              .filter(one -> one.rank() > rank)
              .findAny();
      if (newer.isEmpty()) {
        survey = new Survey(newest, cluster, ofEpoch(newest.epoch(), nodes, cluster.layout()));
        survey.nodes.keySet().forEach(node -> heard.add(name(node)));
        return;
      }
      newest = newer.get();
      cluster = newest.description();
    }
  }

  private Map<Integer, Answering> askAll(List<String> addresses, Layout layout) {
    Map<Integer, CompletableFuture<Optional<Answering>>> asked = new TreeMap<>();
    for (int member : layout.members()) {
      String name = layout.cluster().name(member);
      ServingNode node =
          new ServingNode(http, addresses.get(member), why -> silences.put(name, why));
      asked.put(
          member,
          node.summarize(first.identity(), member)
              .thenApply(found -> found.map(summary -> new Answering(node, summary))));
    }
    Map<Integer, Answering> nodes = new TreeMap<>();
    asked.forEach((member, answer) -> answer.join().ifPresent(node -> nodes.put(member, node)));
    return nodes;
  }

  /** A node that has missed an accepted loss has other entries under the same numbers. */
  private Map<Integer, Answering> ofEpoch(int epoch, Map<Integer, Answering> nodes, Layout layout) {
    Map<Integer, Answering> current = new TreeMap<>(nodes);
    nodes.forEach(
        (member, node) -> {
          if (node.summary.epoch() != epoch) {
            current.remove(member);
            silences.put(
                layout.cluster().name(member), "it has not installed the last accepted loss.");
          }
        });
    return current;
  }

  @Override
  RunningCluster again() {
    RunningCluster now = new RunningCluster(http, first, silences, heard, survey);
    now.readChanges();
    return now;
  }

  @Override
  List<StoredFinals> openFinals(int partition, AuditFindings findings) throws IOException {
    List<StoredFinals> all = new ArrayList<>();
    Ranges cold = Ranges.NONE;
    for (Answering owner : nodesWith(SeriesId.archive(partition))) {
      ArchiveReader archive = new ArchiveReader(catalogs(owner), layout().settings(), partition);
      // All nodes would give the cold store's one copy.
      archive.leaveOut(archive.cold().within(cold));
      cold = cold.with(archive.cold());
      all.add(
          new StoredFinals(
              name(owner.summary.node()),
              new RemovalLimit(owner.summary.removedBeforeMicros(), owner.summary.keepMicros()),
              archive,
              MENDING,
              findings));
    }
    return all;
  }

  @Override
  LaneEntries openLane(int lane, AuditFindings findings) throws IOException {
    return new ChainedLane(this, lane, afresh -> (afresh ? again() : this).holders(lane), findings);
  }

  private Map<String, Catalogs> holders(int lane) {
    Map<String, Catalogs> holders = new LinkedHashMap<>();
    nodesWith(SeriesId.lane(lane))
        .forEach(node -> holders.put(name(node.summary.node()), catalogs(node)));
    return holders;
  }

  /**
   * The first is the one that reads from the cold store, so the series begin with different ones.
   */
  private List<Answering> nodesWith(SeriesId series) {
    List<Answering> nodes = new ArrayList<>(survey.nodes.values());
    nodes.removeIf(node -> !node.summary.series().contains(series));
    Collections.rotate(nodes, series.number());
    return nodes;
  }

  /** All copies of all lanes are read at once, and together hold a quarter of the heap at most. */
  private Catalogs catalogs(Answering owner) {
    long copies = (long) layout().cluster().size() * layout().holdersPerLane();
    long answerBytes = Runtime.getRuntime().maxMemory() / 8 / copies;
    return Catalogs.servedBy(owner.node, (int) Math.min(answerBytes, Integer.MAX_VALUE));
  }
}
