package io.tidemark.liveview;

import io.tidemark.cluster.Cluster;
import io.tidemark.history.Ranges;
import io.tidemark.host.Host;
import io.tidemark.host.SizeLimit;
import io.tidemark.membership.IncompleteWindows;
import io.tidemark.owner.archive.InfluenceBounds;
import io.tidemark.result.ViewOutline;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * What all views on a node share. Jobs may use its fields, and only the node's loop its methods.
 */
final class ViewContext {
  final Host host;
  final KeyOrder order;
  final ViewMemory memory;
  final ViewScratch scratch;
  final ViewJobs jobs;
  final PartialBacklog backlog;
  final ViewFailures failures;

  private final LongSupplier frontier;
  private final SteadyFrontier steady = new SteadyFrontier();
  private final IntFunction<List<Integer>> computing;
  private final Supplier<IncompleteWindows> incomplete;
  private final Map<Integer, List<Integer>> owners = new HashMap<>();

  /** {@code computing} gives the nodes that compute a partition. */
  ViewContext(
      Host host,
      LongSupplier frontier,
      IntFunction<List<Integer>> computing,
      Supplier<IncompleteWindows> incomplete) {
    this.incomplete = incomplete;
    this.host = host;
    this.frontier = frontier;
    this.computing = computing;
    order = new KeyOrder(host.tableHash().of("views"));
    memory = new ViewMemory(host.memory(), order);
    scratch = new ViewScratch(host.disk(), host.random().nextLong());
    jobs = new ViewJobs(host, scratch);
    backlog = new PartialBacklog(memory);
    failures = new ViewFailures(host.loop());
  }

  /** Every lane has passed this time, and this node knows every change to the views up to it. */
  long frontierMicros() {
    return frontier.getAsLong();
  }

  void noteFrontier() {
    steady.note(frontierMicros(), host.loop().nowMicros());
  }

  /** The frontier, as a {@link SteadyFrontier}. */
  long steadyFrontierMicros() {
    return steady.micros(frontierMicros(), host.loop().nowMicros());
  }

  /** For how long after its end a shard can answer for a window. Jobs may call this too. */
  long recentMicros() {
    long keep = host.layout().settings().keepMicros();
    long recent = host.tuning().get(SizeLimit.RECENT_VIEW_SECONDS) * Micros.SECOND;
    return keep == 0 ? recent : Math.min(keep, recent);
  }

  /** The times whose events, or their signals, that share of the view may lack. */
  Ranges incompleteTotals(ViewPlan plan, int partition) {
    IncompleteWindows all = incomplete.get();
    var windows = plan.outline.followsEvents() ? all.of(partition) : all.anywhere();
    return plan.hasSubqueries
        ? windows
            .totals()
            .widenedBy(new InfluenceBounds(plan.settings).marginMicros())
            .with(windows.pairs())
        : windows.totals();
  }

  /** No lost event of the window with that end has a lower {@code earliest}. */
  long lostFromMicros(ViewPlan plan, int partition, long endMicros) {
    ViewOutline view = plan.outline;
    long startMicros = Math.max(view.sinceMicros(), endMicros - view.sizeMicros());
    long first = incompleteTotals(plan, partition).firstFrom(startMicros);
    return first < endMicros
        ? first - (host.layout().settings().maxUncertaintyMicros() + 1) / 2
        : Micros.NEVER;
  }

  /** Whether this node would have heard of the view with that id, if it were a present one. */
  boolean hasPassed(long view) {
    return ViewOwner.hasPassed(view, host.layout().schema(), frontierMicros());
  }

  /** Nearest first, and never empty. */
  List<Integer> ownersOf(int partition) {
    return owners.computeIfAbsent(
        partition,
        unused -> {
          Cluster cluster = host.layout().cluster();
          List<Integer> nodes = new ArrayList<>(computing.apply(partition));
          nodes.sort(
              Comparator.comparingLong(
                  node -> node == host.self() ? -1 : cluster.roundTripMicros(host.self(), node)));
          return nodes.isEmpty() ? List.of(host.self()) : nodes;
        });
  }

  List<Integer> otherOwnersOf(int partition) {
    return ownersOf(partition).stream().filter(node -> node != host.self()).toList();
  }

  void forgetOwners() {
    owners.clear();
  }
}
