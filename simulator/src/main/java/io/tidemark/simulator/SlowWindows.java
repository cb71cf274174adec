package io.tidemark.simulator;

import io.tidemark.cluster.Layout;
import io.tidemark.cluster.PartitionSet;
import io.tidemark.host.Milestone;
import io.tidemark.simulator.check.SimulatedCluster;
import io.tidemark.simulator.client.SimulatedSubscriber;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Says what a slow window waited for. It follows the window's end backwards from the subscriber
 * that had it last: to the owner that sent it, that owner's relays, and the lanes.
 */
final class SlowWindows {
  private record Point(int node, Milestone milestone) {}

  /** The longest that a task waited for its thread, on any node, during one window. */
  private record Queue(int node, long waitMicros) {}

  private final SimulatedCluster nodes;
  private final World world;
  private final long window;

  /** For each point, when it first passed each window's end. */
  private final Map<Point, NavigableMap<Long, Long>> passed = new HashMap<>();

  private final NavigableMap<Long, Queue> queues = new TreeMap<>();

  SlowWindows(SimulatedCluster nodes) {
    this.nodes = nodes;
    world = nodes.world();
    window = world.layout().settings().windowMicros();
    world.onMilestone(
        (node, milestone, end) ->
            passed
                .computeIfAbsent(new Point(node, milestone), first -> new TreeMap<>())
                .putIfAbsent(end, world.nowMicros()));
    world.loop().every(window, this::noteLongestQueue);
  }

  /** One line for each of the phase's windows whose totals or pairs took longer than that. */
  List<String> explain(MeasuredPhase phase, long limitMicros) {
    List<String> lines = new ArrayList<>();
    long[] ends = phase.windowEnds();
    long[] totals = phase.lags(phase.totalsSubscribers());
    long[] pairs = phase.lags(phase.pairsSubscribers());
    for (int i = 0; i < ends.length; i++) {
      if (Math.max(totals[i], pairs[i]) > limitMicros) {
        lines.add(
            "%s, window %d (ends at %d ms): totals %d, pairs %d. %s"
                .formatted(
                    phase.name(),
                    i,
                    (ends[i] - World.EPOCH_MICROS) / Micros.MILLI,
                    totals[i] / Micros.MILLI,
                    pairs[i] / Micros.MILLI,
                    trace(phase, ends[i], ends[i] + totals[i])));
      }
    }
    return lines;
  }

  private String trace(MeasuredPhase phase, long endMicros, long deliveredAtMicros) {
    StringJoiner steps = new StringJoiner("; ");
    List<Long> lanes = nodes.replication().passedAt(endMicros);
    int lane =
        IntStream.range(0, lanes.size())
            .filter(one -> world.layout().countedFrom(one) < endMicros)
            .boxed()
            .max(Comparator.comparing(lanes::get))
            .orElseThrow();
    steps.add(
        "Last lane %s committed %s"
            .formatted(name(lane), after(endMicros, lanes.get(lane) + World.EPOCH_MICROS)));
    slowest(phase.totalsSubscribers(), endMicros)
        .lastDelivery(endMicros - window)
        .ifPresent(last -> steps.add(traceOwner(last, endMicros, deliveredAtMicros)));
    slowest(phase.pairsSubscribers(), endMicros)
        .lastDelivery(endMicros - window)
        .ifPresent(last -> steps.add("last pairs from " + name(last.owner())));
    queues.subMap(endMicros, deliveredAtMicros + window).values().stream()
        .max(Comparator.comparingLong(Queue::waitMicros))
        .ifPresent(
            queue ->
                steps.add(
                    "longest queue %d on %s"
                        .formatted(queue.waitMicros / Micros.MILLI, name(queue.node))));
    return steps.toString();
  }

  private String traceOwner(
      SimulatedSubscriber.Delivery last, long endMicros, long deliveredAtMicros) {
    Layout layout = world.layout();
    PartitionSet wanted = PartitionSet.of(IntStream.of(last.partition()));
    int relay =
        IntStream.range(0, layout.rows())
            .mapToObj(
                row ->
                    relayInUse(
                        layout.relays(last.owner(), row, wanted), endMicros, deliveredAtMicros))
            .max(Comparator.comparingLong(node -> passedAt(node, Milestone.RELAYED, endMicros)))
            .orElseThrow();
    return "last relay %s %s; owner %s of partition %d fed %s, computed %s; delivered %s"
        .formatted(
            name(relay),
            after(endMicros, passedAt(relay, Milestone.RELAYED, endMicros)),
            name(last.owner()),
            last.partition(),
            after(endMicros, passedAt(last.owner(), Milestone.FED, endMicros)),
            after(endMicros, passedAt(last.owner(), Milestone.COMPUTED, endMicros)),
            after(endMicros, deliveredAtMicros));
  }

  /** The first that was in time. A stand-in's time may be that of its work for another column. */
  private int relayInUse(int[] relays, long endMicros, long deliveredAtMicros) {
    return IntStream.of(relays)
        .filter(node -> passedAt(node, Milestone.RELAYED, endMicros) <= deliveredAtMicros)
        .findFirst()
        .orElse(relays[0]);
  }

  private long passedAt(int node, Milestone milestone, long endMicros) {
    return passed
        .getOrDefault(new Point(node, milestone), new TreeMap<>())
        .tailMap(endMicros)
        .values()
        .stream()
        .mapToLong(time -> time)
        .min()
        .orElse(Micros.NEVER);
  }

  private static SimulatedSubscriber slowest(
      List<SimulatedSubscriber> subscribers, long endMicros) {
    return subscribers.stream()
        .max(Comparator.comparingLong(one -> one.lagMicros(endMicros)))
        .orElseThrow();
  }

  private static String after(long endMicros, long timeMicros) {
    return timeMicros >= Micros.NEVER ? "never" : "at " + (timeMicros - endMicros) / Micros.MILLI;
  }

  private String name(int node) {
    return node + " (" + world.layout().cluster().name(node) + ")";
  }

  private void noteLongestQueue() {
    world.machines().stream()
        .map(machine -> new Queue(machine.node(), machine.takeLongestWaitMicros()))
        .max(Comparator.comparingLong(Queue::waitMicros))
        .ifPresent(queue -> queues.put(world.nowMicros(), queue));
  }
}
