package io.tidemark.simulator.check;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.MemberState;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Notices when a cluster may take wrong clocks for right ones without any fault of its own: they
 * lie while a node starts, and in most regions some node has no memory of the time to offer it.
 *
 * <p>It never asks a node what it knows, or a node that was slow to learn the time would excuse
 * itself. A process is taken to know the time once the simulated machines, links and clocks have
 * given it the chance to, for as long as the guarantees allow a start to take.
 */
final class ClockTrustMonitor {
  private static final long PERIOD_MICROS = 100 * Micros.MILLI;

  /** Peers keep their samples of a node for less than this. */
  private static final long REMEMBERED_MICROS = 7 * Micros.SECOND;

  /** Enough to ask every region for the time, and to ask again after a lost message. */
  private static final long ASKING_MICROS = 1_500 * Micros.MILLI;

  /** How much longer a starting node may wait for regions that do not answer. */
  private static final long WAITING_MICROS = 3 * Micros.SECOND;

  /** What a process has had of a chance to learn the time. */
  private static final class Start {
    long hearsAllSinceMicros = Micros.NEVER;
    long hearsMostSinceMicros = Micros.NEVER;
    boolean mustKnowTheTime;
  }

  private final World world;
  private final FaultAllowances allowances;
  private final Map<Integer, Start> starts = new HashMap<>();
  private final Map<Integer, Long> ignorantAtByRegion = new HashMap<>();

  ClockTrustMonitor(World world, FaultAllowances allowances) {
    this.world = world;
    this.allowances = allowances;
    world.loop().every(PERIOD_MICROS, this::look);
  }

  /** To be called when a node is about to start. */
  void starting(int node) {
    starts.put(node, new Start());
    judge();
  }

  /** To be called when a lie has begun. */
  void look() {
    starts.forEach(
        (node, start) -> {
          if (!start.mustKnowTheTime) {
            follow(node, start);
          }
        });
    judge();
  }

  private void judge() {
    if (allowances.mostClocksLieNow() && world.skippedMicros() > 0) {
      // To a node that has heard nothing for days, a lie looks like the drift of so long a time.
      allowances.lieMayPassForDrift();
    }
    Cluster cluster = world.layout().cluster();
    long now = nowMicros();
    voters()
        .filter(node -> !mustKnowTheTime(node))
        .forEach(node -> ignorantAtByRegion.put(cluster.region(node), now));
    if (IntStream.of(world.layout().members()).allMatch(this::mustKnowTheTime)) {
      return;
    }
    long regions = voters().map(cluster::region).distinct().count();
    long lately =
        ignorantAtByRegion.values().stream().filter(at -> now - at < REMEMBERED_MICROS).count();
    if ((allowances.mostClocksLieNow() || allowances.wasAnySuspended()) && 2 * lately > regions) {
      allowances.timeMayBeLost();
    }
  }

  private boolean mustKnowTheTime(int node) {
    return world.machine(node).isUp()
        && starts.containsKey(node)
        && starts.get(node).mustKnowTheTime;
  }

  private void follow(int node, Start start) {
    Collection<List<Integer>> regions =
        voters().boxed().collect(Collectors.groupingBy(world.layout().cluster()::region)).values();
    long agreeing = runs(node) ? mostRegionsThatAgree(node, regions) : 0;
    long now = nowMicros();
    start.hearsAllSinceMicros =
        agreeing == regions.size() ? Math.min(start.hearsAllSinceMicros, now) : Micros.NEVER;
    start.hearsMostSinceMicros =
        2 * agreeing > regions.size() ? Math.min(start.hearsMostSinceMicros, now) : Micros.NEVER;
    start.mustKnowTheTime =
        now - start.hearsAllSinceMicros >= ASKING_MICROS
            || now - start.hearsMostSinceMicros >= ASKING_MICROS + WAITING_MICROS;
  }

  /** The most regions that can tell the node one time: the true one, or a lie that they share. */
  private long mostRegionsThatAgree(int node, Collection<List<Integer>> regions) {
    List<List<Stamp>> readings =
        regions.stream()
            .filter(region -> region.stream().allMatch(peer -> canAnswer(peer, node)))
            .map(region -> region.stream().map(peer -> world.machine(peer).clock().read()).toList())
            .toList();
    return readings.stream()
        .mapToLong(region -> region.stream().mapToLong(Stamp::earliest).max().orElseThrow())
        .map(time -> readings.stream().filter(region -> allHold(region, time)).count())
        .max()
        .orElse(0);
  }

  private boolean allHold(List<Stamp> readings, long timeMicros) {
    long widest = world.layout().settings().maxUncertaintyMicros();
    return readings.stream()
        .allMatch(
            one ->
                one.uncertainty() <= widest
                    && one.earliest() <= timeMicros
                    && timeMicros <= one.latest());
  }

  private boolean canAnswer(int peer, int node) {
    return runs(peer) && (peer == node || world.network().isUndisturbed(node, peer));
  }

  private boolean runs(int node) {
    SimulatedMachine machine = world.machine(node);
    return machine.isUp() && !machine.isPaused();
  }

  /** A node that is still joining has no say about the time. */
  private IntStream voters() {
    return IntStream.of(world.layout().members())
        .filter(node -> world.layout().state(node) != MemberState.JOINING);
  }

  private long nowMicros() {
    return world.nowMicros() - world.skippedMicros();
  }
}
