package io.tidemark.simulator;

import io.tidemark.event.Refusal;
import io.tidemark.host.Counter;
import io.tidemark.simulator.check.SimulatedCluster;
import io.tidemark.simulator.client.SimulatedSubscriber;
import io.tidemark.testkit.world.MachineUsage;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** A stretch of a run with strikes: the windows that ended in it, and what the cluster used. */
final class MeasuredPhase {
  private static final double MEGABYTE = 1e6;
  private static final List<MachineUsage> TRAFFIC =
      List.of(MachineUsage.LANE_BYTES_READ, MachineUsage.DISK_BYTES_READ, MachineUsage.BYTES_SENT);

  private final String name;
  private final List<SimulatedSubscriber> totals;
  private final List<SimulatedSubscriber> pairs;
  private final long[] windowEnds;
  private final Reading before;
  private final Reading after;
  private final int mostPeers;
  private final int eventWeight;
  private final StampQuality stamps;

  /** What has been counted and used since the run began. */
  private record Reading(
      long timeMicros,
      long takeovers,
      long holderChanges,
      long detours,
      long overloaded,
      long unavailable,
      long impairments,
      long messages,
      long throughGateways,
      long restamped,
      long[][] byNode) {
    static Reading of(SimulatedCluster nodes) {
      World world = nodes.world();
      return new Reading(
          world.nowMicros(),
          nodes.count(counters -> counters.get(Counter.LANE_TAKEOVERS)),
          nodes.count(counters -> counters.get(Counter.LANE_HOLDER_CHANGES)),
          nodes.count(counters -> counters.get(Counter.FEED_FAILOVERS)),
          nodes.count(counters -> counters.get(Refusal.OVERLOADED)),
          nodes.count(counters -> counters.get(Refusal.UNAVAILABLE)),
          nodes.count(counters -> counters.get(Counter.IMPAIRMENTS)),
          IntStream.range(0, nodes.size())
              .mapToLong(node -> world.network().traffic(node).messages())
              .sum(),
          nodes.count(counters -> counters.get(Counter.GATEWAY_EVENTS)),
          nodes.count(counters -> counters.get(Counter.GATEWAY_EVENTS_RESTAMPED)),
          world.machines().stream().map(Reading::usage).toArray(long[][]::new));
    }

    private static long[] usage(SimulatedMachine machine) {
      return Arrays.stream(MachineUsage.values()).mapToLong(machine::used).toArray();
    }

    long used(int node, MachineUsage usage) {
      return node < byNode.length ? byNode[node][usage.ordinal()] : 0;
    }
  }

  /**
   * Plays the story, which must last a whole number of windows.
   *
   * @param firstEndMicros the end of the first window that the story can delay
   */
  MeasuredPhase(
      String name,
      SimulatedCluster nodes,
      List<SimulatedSubscriber> totals,
      List<SimulatedSubscriber> pairs,
      StampQuality stamps,
      long firstEndMicros,
      Runnable story) {
    World world = nodes.world();
    this.name = name;
    this.totals = totals;
    this.pairs = pairs;
    this.stamps = stamps;
    eventWeight = world.costs() == null ? 1 : world.costs().eventWeight();
    world.network().resetTraffic();
    before = Reading.of(nodes);
    story.run();
    after = Reading.of(nodes);
    mostPeers = IntStream.range(0, nodes.size()).map(world.network()::peers).max().orElseThrow();
    long window = world.layout().settings().windowMicros();
    windowEnds =
        LongStream.range(0, (after.timeMicros - before.timeMicros) / window)
            .map(i -> firstEndMicros + i * window)
            .toArray();
  }

  String name() {
    return name;
  }

  long[] windowEnds() {
    return windowEnds;
  }

  List<SimulatedSubscriber> totalsSubscribers() {
    return totals;
  }

  List<SimulatedSubscriber> pairsSubscribers() {
    return pairs;
  }

  /** For each window, how long after its end the last subscriber had all its finals. */
  long[] lags(List<SimulatedSubscriber> subscribers) {
    return LongStream.of(windowEnds)
        .map(end -> subscribers.stream().mapToLong(one -> one.lagMicros(end)).max().orElseThrow())
        .toArray();
  }

  /** Bytes are those beyond what the calm phase would have used in the same time. */
  Map<String, Double> figures(MeasuredPhase calm) {
    Map<String, Double> figures = new LinkedHashMap<>();
    putLags(figures, "totals", totals);
    putLags(figures, "pairs", pairs);
    figures.put(
        "over_1s", (double) LongStream.of(lags(totals)).filter(lag -> lag > Micros.SECOND).count());
    figures.put("takeovers", (double) after.takeovers - before.takeovers);
    figures.put("holder_changes", (double) after.holderChanges - before.holderChanges);
    figures.put("detours", (double) after.detours - before.detours);
    figures.put("overloaded", (double) eventWeight * (after.overloaded - before.overloaded));
    figures.put("unavailable", (double) eventWeight * (after.unavailable - before.unavailable));
    figures.put("impairments", (double) after.impairments - before.impairments);
    figures.put("messages_s", (after.messages - before.messages) / seconds() / after.byNode.length);
    figures.put("peers_max", (double) mostPeers);
    figures.putAll(stamps.figures(before.timeMicros, after.timeMicros));
    if (after.throughGateways > 0) {
      long saved = Math.max(1, after.throughGateways - before.throughGateways);
      figures.put("restamped_ppm", 1e6 * (after.restamped - before.restamped) / saved);
    }
    if (used(MachineUsage.CPU_NANOS).sum() > 0) {
      double nanos = seconds() * 1e9;
      figures.put("cpu_pct", 100 * used(MachineUsage.CPU_NANOS).average().orElseThrow() / nanos);
      figures.put("cpu_pct_max", 100 * used(MachineUsage.CPU_NANOS).max().orElseThrow() / nanos);
      figures.put(
          "network_cpu_pct",
          100 * used(MachineUsage.NETWORK_CPU_NANOS).average().orElseThrow() / nanos);
      figures.put(
          "network_cpu_pct_max",
          100 * used(MachineUsage.NETWORK_CPU_NANOS).max().orElseThrow() / nanos);
      List<String> names = List.of("lanes_read_mb", "disk_read_mb", "sent_mb");
      for (int i = 0; i < TRAFFIC.size(); i++) {
        MachineUsage usage = TRAFFIC.get(i);
        double usual = this == calm ? 0 : calm.used(usage).sum() * seconds() / calm.seconds();
        figures.put(names.get(i), (used(usage).sum() - usual) / MEGABYTE);
      }
      // The calm phase is shorter than a scrubber's pause, so it shows no usual rate of this.
      figures.put(
          "scrubbed_mb_per_node",
          used(MachineUsage.BYTES_SCRUBBED).average().orElseThrow() / MEGABYTE);
    }
    return figures;
  }

  private void putLags(
      Map<String, Double> figures, String what, List<SimulatedSubscriber> subscribers) {
    long[] lags = LongStream.of(lags(subscribers)).sorted().toArray();
    figures.put(what + "_ms", lags[lags.length / 2] / 1e3);
    figures.put(what + "_ms_max", lags[lags.length - 1] / 1e3);
  }

  private LongStream used(MachineUsage usage) {
    return IntStream.range(0, after.byNode.length)
        .mapToLong(node -> after.used(node, usage) - before.used(node, usage));
  }

  private double seconds() {
    return (double) (after.timeMicros - before.timeMicros) / Micros.SECOND;
  }
}
