package io.tidemark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.host.Counter;
import io.tidemark.host.SizeLimit;
import io.tidemark.query.Answer;
import io.tidemark.query.Interest;
import io.tidemark.query.Query;
import io.tidemark.simulator.check.SimulatedCluster;
import io.tidemark.simulator.client.EventGenerator;
import io.tidemark.simulator.client.QueryClient;
import io.tidemark.simulator.client.SimulatedProducer;
import io.tidemark.simulator.client.SimulatedSubscriber;
import io.tidemark.simulator.fault.RandomDraws;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Whole nodes under load, while a partition's owners come and go. Every answer is checked. */
@Tag("slow")
class StandInOwnersTest {
  private static final long SECOND = Micros.SECOND;
  private static final int PARTITION = 0;

  private final RandomDraws draws = new RandomDraws(new SplittableRandom(1));
  private final List<SimulatedSubscriber> subscribers = new ArrayList<>();
  private World world;
  private SimulatedCluster simulatedCluster;
  private EventGenerator generator;
  private SimulatedProducer producer;
  private QueryClient queryClient;
  private int[] owners;
  private int bystander;

  @Test
  void finalsAndHistoryOutliveAllThreeOwnersWhoThenTakeTheirWorkBack() {
    boot(12, Map.of());
    world.runFor(12 * SECOND);
    long start = settings().windowOf(world.nowMicros());
    SimulatedSubscriber client = subscribe(start, true);
    SimulatedSubscriber viaNode = subscribe(start, false);
    for (int owner : owners) {
      world.machine(owner).crash();
      world.runFor(5 * SECOND);
    }
    assertThat(simulatedCluster.computing(PARTITION)).hasSize(3).doesNotContain(owners);
    assertThat(count(Counter.ARCHIVE_BYTES_COPIED)).as("copied before anyone asks").isZero();

    SimulatedSubscriber late = subscribe(World.EPOCH_MICROS, true);
    assertThat(world.runUntil(() -> late.completeBeforeMicros() > start, 15 * SECOND)).isTrue();
    assertThat(count(Counter.ARCHIVE_RECOMPUTATIONS)).isPositive();

    IntStream.of(owners).forEach(owner -> world.machine(owner).start());
    world.runFor(12 * SECOND);
    assertThat(simulatedCluster.computing(PARTITION)).containsExactlyInAnyOrder(owners);

    for (long end = start + SECOND; end < world.nowMicros(); end += SECOND) {
      assertThat(Math.max(client.lagMicros(end), viaNode.lagMicros(end)))
          .as("lag at %d", end - start)
          .isLessThan(2 * SECOND);
    }
    checkResults();
  }

  @Test
  void anOldWindowIsComputedThoughItsOwnersWereHalfOfTheCluster() {
    boot(6, Map.of());
    world.runFor(12 * SECOND);
    long start = settings().windowOf(world.nowMicros());
    crashInTurn(owners);

    SimulatedSubscriber late = subscribe(World.EPOCH_MICROS, true);
    assertThat(world.runUntil(() -> late.completeBeforeMicros() > start, 15 * SECOND)).isTrue();

    IntStream.of(owners).forEach(owner -> world.machine(owner).start());
    checkResults();
  }

  @Test
  void anOldWindowIsComputedThoughHalfOfTheClusterDiesUnderAHold() {
    boot(6, Map.of("horizon", "30s"));
    world.runFor(12 * SECOND);
    long start = settings().windowOf(world.nowMicros());
    Runnable hold =
        () ->
            IntStream.range(0, 6)
                .filter(node -> !owns(node))
                .forEach(
                    node ->
                        simulatedCluster.call(
                            node, one -> one.hold("producer", start + 2 * SECOND, "token")));
    hold.run();
    world.loop().every(SECOND, hold);
    world.runFor(3 * SECOND);
    crashInTurn(owners);

    SimulatedSubscriber late = subscribe(World.EPOCH_MICROS, true);
    assertThat(world.runUntil(() -> late.completeBeforeMicros() > start, 15 * SECOND)).isTrue();
  }

  @Test
  void finalsOutliveOwnersThatDieAfterHalfOfTheRegions() {
    boot(12, Map.of());
    world.runFor(12 * SECOND);
    Cluster cluster = world.layout().cluster();
    int[] others =
        IntStream.range(0, 12)
            .filter(
                node ->
                    IntStream.of(owners)
                        .noneMatch(owner -> cluster.region(owner) == cluster.region(node)))
            .toArray();
    assertThat(others).hasSize(6);
    crashInTurn(others);
    crashInTurn(owners);

    bystander =
        IntStream.range(0, 12).filter(node -> world.machine(node).isUp()).max().orElseThrow();
    long start = settings().windowOf(world.nowMicros());
    SimulatedSubscriber client = subscribe(start, true);
    assertThat(world.runUntil(() -> client.completeBeforeMicros() > start, 15 * SECOND)).isTrue();

    world.machines().stream().filter(one -> !one.isUp()).forEach(SimulatedMachine::start);
    checkResults();
  }

  @Test
  void whatTheOtherOwnersHaveRemovedIsStillServedByOneWhoseKeepIsUnset() {
    boot(3, Map.of());
    Query old = new Query.Window(PARTITION, World.EPOCH_MICROS + 10 * SECOND);
    world.runFor(40 * SECOND);
    simulatedCluster.removeOldFinals(1);
    simulatedCluster.removeOldFinals(2);
    world.runFor(3 * SECOND);
    assertThat(ask(1, old)).isInstanceOf(Answer.Removed.class);

    world
        .machines()
        .forEach(
            machine ->
                machine.setTuning(size -> size == SizeLimit.LANE_READ_BYTES ? 200 : size.usual()));
    microsToCatchUpWithoutArchives(0);
    assertThat(world.runUntil(() -> simulatedCluster.archiveFaults(0).isEmpty(), 30 * SECOND))
        .isTrue();
    assertThat(count(Counter.ARCHIVE_BYTES_COPIED)).isPositive();
    assertThat(ask(0, old)).isInstanceOf(Answer.Blocks.class);
    checkResults();
  }

  @Test
  void anEmptiedOwnerComputesOnlyThePresentAndCopiesThePast() {
    boot(3, Map.of());
    // History then takes many reads, and a window is often too large for one message.
    Set<SizeLimit> small =
        Set.of(
            SizeLimit.LANE_READ_BYTES,
            SizeLimit.SNAPSHOT_CHUNK_BYTES,
            SizeLimit.HISTORY_REPLY_BYTES);
    world
        .machines()
        .forEach(machine -> machine.setTuning(size -> small.contains(size) ? 200 : size.usual()));
    world.runFor(70 * SECOND);
    world.machine(0).crash();
    simulatedCluster.allowances().damaged(0);
    world.machine(0).disk().wipe();
    world.machine(0).start();
    assertThat(
            world.runUntil(
                () -> simulatedCluster.starts() > 3 && simulatedCluster.status(0).ownerCaughtUp(),
                10 * SECOND))
        .isTrue();

    assertThat(ask(0, new Query.Window(PARTITION, World.EPOCH_MICROS + 50 * SECOND)))
        .isInstanceOf(Answer.Missing.class);
    assertThat(simulatedCluster.archiveFaults(0))
        .anyMatch(fault -> fault.contains("lacks the windows"));
    checkResults();
    assertThat(count(Counter.ARCHIVE_BYTES_COPIED)).isPositive();
    assertThat(count(Counter.ARCHIVE_RECOMPUTATIONS)).isZero();
  }

  @Test
  void anOwnerWithBrokenLinksToBothOtherOwnersCopiesThePastThroughAnotherNode() {
    boot(6, Map.of());
    // History then takes so many reads that the owner skips it.
    world
        .machines()
        .forEach(
            machine ->
                machine.setTuning(size -> size == SizeLimit.LANE_READ_BYTES ? 200 : size.usual()));
    world.runFor(40 * SECOND);
    world.network().cutOneWay(owners[0], owners[1]);
    world.network().cutOneWay(owners[2], owners[0]);
    microsToCatchUpWithoutArchives(owners[0]);
    assertThat(simulatedCluster.archiveFaults(owners[0]))
        .anyMatch(one -> one.contains("lacks the windows"));

    assertThat(
            world.runUntil(() -> simulatedCluster.archiveFaults(owners[0]).isEmpty(), 30 * SECOND))
        .isTrue();
    assertThat(count(Counter.ARCHIVE_RECOMPUTATIONS)).isZero();
    checkResults();
  }

  @Test
  void aStandInThatStartsInAStallLeavesOutNoWindow() {
    boot(12, Map.of());
    world.runFor(8 * SECOND);
    long start = settings().windowOf(world.nowMicros());
    SimulatedSubscriber client = subscribe(start, true);
    // With most of its holders gone at once, a lane stands still, and so do all finals.
    int most = world.layout().holdersPerLane() / 2 + 1;
    int[] holders =
        IntStream.range(0, 12)
            .mapToObj(lane -> world.layout().holders(lane))
            .map(
                nodes ->
                    IntStream.of(nodes)
                        .filter(node -> node != bystander && !owns(node))
                        .limit(most)
                        .toArray())
            .filter(nodes -> nodes.length == most)
            .findFirst()
            .orElseThrow();
    Cancellable cut = world.network().isolate(holders);
    for (int owner : owners) {
      world.runFor(4 * SECOND);
      world.machine(owner).crash();
    }
    world.runFor(4 * SECOND);
    assertThat(client.completeBeforeMicros()).isLessThanOrEqualTo(start + SECOND);

    cut.cancel();
    assertThat(
            world.runUntil(
                () -> client.completeBeforeMicros() > world.nowMicros() - 2 * SECOND, 15 * SECOND))
        .isTrue();
    assertThat(count(Counter.ARCHIVE_RECOMPUTATIONS)).isZero();
    subscribers.forEach(SimulatedSubscriber::close);
    simulatedCluster.checkResults();
  }

  @Test
  void aStandInCopiesHistoryAfterTheDelayButNotForAWholeRegion() {
    boot(12, Map.of("copy_delay", "8s"));
    world.runFor(12 * SECOND);
    int[] region = world.layout().nodesIn(world.layout().cluster().region(owners[0]));
    IntStream.of(region).forEach(node -> world.machine(node).kill());
    world.runFor(12 * SECOND);
    assertThat(simulatedCluster.computing(PARTITION)).hasSize(3);
    assertThat(count(Counter.ARCHIVE_BYTES_COPIED)).isZero();

    IntStream.of(region).forEach(node -> world.machine(node).start());
    new RecoveryCheck(simulatedCluster).require(generator, queryClient, subscribers);
    long copied = count(Counter.ARCHIVE_BYTES_COPIED);
    world.machine(owners[1]).pause();
    world.runFor(7 * SECOND);
    assertThat(count(Counter.ARCHIVE_BYTES_COPIED)).isEqualTo(copied);
    world.runFor(5 * SECOND);
    Query old = new Query.Window(PARTITION, World.EPOCH_MICROS + 2 * SECOND);
    assertThat(
            IntStream.of(simulatedCluster.computing(PARTITION))
                .filter(node -> node != owners[1])
                .mapToObj(node -> ask(node, old)))
        .hasSize(3)
        .hasOnlyElementsOfType(Answer.Blocks.class);
    world.machine(owners[1]).resume();
    checkResults();
  }

  @Test
  void aCatchUpIsQuickWithAnotherOwnerAndWithout() {
    boot(4, Map.of("horizon", "30s"));
    world
        .machines()
        .forEach(
            machine ->
                machine.setTuning(
                    size -> size == SizeLimit.LANE_READ_BYTES ? 1_000 : size.usual()));
    world.runFor(80 * SECOND);
    assertThat(microsToCatchUpWithoutArchives(owners[0])).isLessThan(4 * SECOND);
    assertThat(microsToCatchUpWithoutArchives(owners)).isLessThan(4 * SECOND);
  }

  @Test
  void noNodeOfARegionThatRestartsComputesAnotherNodesPartition() {
    boot(24, Map.of("away_after", "5s"));
    // By now each node has run for long enough to stand in for others.
    world.runFor(12 * SECOND);
    int[] region = world.layout().nodesIn(world.layout().cluster().region(owners[0]));
    for (int node : region) {
      simulatedCluster.shutDown(world.machine(node));
    }
    assertComputeOnlyTheirOwnPartitions(region, 6 * SECOND);
    assertThat(IntStream.of(region)).noneMatch(node -> world.machine(node).isUp());

    IntStream.of(region).forEach(node -> world.machine(node).start());
    assertComputeOnlyTheirOwnPartitions(region, 14 * SECOND);
    assertThat(simulatedCluster.computing(PARTITION)).containsExactlyInAnyOrder(owners);
    checkResults();
  }

  @Test
  void aStandInThatHasNotCaughtUpStopsAsSoonAsTheOwnerIsBack() {
    // With a long horizon and small chunks, the stand-in's snapshot takes several seconds.
    boot(8, Map.of("horizon", "30s"));
    world
        .machines()
        .forEach(
            machine ->
                machine.setTuning(
                    size -> size == SizeLimit.SNAPSHOT_CHUNK_BYTES ? 200 : size.usual()));
    world.runFor(65 * SECOND);
    world.machine(owners[0]).crash();
    assertThat(world.runUntil(() -> standIns(PARTITION).length > 0, 5 * SECOND)).isTrue();

    // The owner counts as back after half a second. A stand-in that had caught up would go on
    // until the owner had caught up too, and for 3 s more.
    world.machine(owners[0]).start();
    world.runFor(1_500 * Micros.MILLI);
    assertThat(standIns(PARTITION)).isEmpty();
    checkResults();
  }

  /** Leaves the lanes time to replace each. */
  private void crashInTurn(int[] nodes) {
    for (int node : nodes) {
      world.machine(node).crash();
      world.runFor(6 * SECOND);
    }
  }

  /** Runs for that long, and looks every 10 ms. A node decides what to compute every 250 ms. */
  private void assertComputeOnlyTheirOwnPartitions(int[] nodes, long micros) {
    for (long end = world.nowMicros() + micros; world.nowMicros() < end; ) {
      world.runFor(10 * Micros.MILLI);
      for (int partition = 0; partition < world.layout().partitions(); partition++) {
        assertThat(standIns(partition))
            .as(
                "stand-ins for partition %d, %d us before the end",
                partition, end - world.nowMicros())
            .doesNotContain(nodes);
      }
    }
  }

  /** The nodes that compute a partition without being its owners. */
  private int[] standIns(int partition) {
    int[] own = world.layout().owners(partition);
    return IntStream.of(simulatedCluster.computing(partition))
        .filter(node -> IntStream.of(own).noneMatch(owner -> owner == node))
        .toArray();
  }

  private long microsToCatchUpWithoutArchives(int... nodes) {
    long start = world.nowMicros();
    int starts = simulatedCluster.starts() + nodes.length;
    for (int node : nodes) {
      world.machine(node).crash();
      world.machine(node).disk().lose("history/archive-");
      world.machine(node).start();
    }
    assertThat(
            world.runUntil(
                () ->
                    simulatedCluster.starts() == starts
                        && simulatedCluster.status(nodes[0]).ownerCaughtUp(),
                30 * SECOND))
        .isTrue();
    return world.nowMicros() - start;
  }

  private void boot(int nodes, Map<String, String> overrides) {
    Map<String, String> settings = new HashMap<>(Map.of("horizon", "1s", "away_after", "2s"));
    settings.putAll(overrides);
    world = new World(1, Cluster.standard(nodes, Settings.of(settings)));
    simulatedCluster = new SimulatedCluster(world);
    simulatedCluster.boot(Scenario.AMPLE);
    owners = world.layout().owners(PARTITION);
    bystander = IntStream.range(0, nodes).filter(node -> !owns(node)).max().orElse(1);
    generator = new EventGenerator(world, 20, draws.split());
    queryClient = new QueryClient(simulatedCluster, generator, draws.split());
    producer = new SimulatedProducer(simulatedCluster, generator, draws.split());
    producer.start(50 * Micros.MILLI, Micros.NEVER);
  }

  /** A direct subscriber asks each owner itself, as the Java client does. */
  private SimulatedSubscriber subscribe(long from, boolean direct) {
    SimulatedSubscriber subscriber =
        new SimulatedSubscriber(
            simulatedCluster, Interest.ALL_FINALS, from, simulatedCluster.reads(bystander, direct));
    subscribers.add(subscriber);
    return subscriber;
  }

  private Answer ask(int node, Query query) {
    List<Answer> got = new ArrayList<>();
    simulatedCluster.querySender(node).ask(node, query, 0, got::add);
    assertThat(world.runUntil(() -> !got.isEmpty(), SECOND)).isTrue();
    return got.get(0);
  }

  private long count(Counter counter) {
    return world.machines().stream()
        .filter(SimulatedMachine::isUp)
        .mapToLong(machine -> machine.host().counters().get(counter))
        .sum();
  }

  private boolean owns(int node) {
    return IntStream.of(owners).anyMatch(owner -> owner == node);
  }

  private Settings settings() {
    return world.layout().settings();
  }

  private void checkResults() {
    producer.stop();
    new RecoveryCheck(simulatedCluster).require(generator, queryClient, subscribers);
    subscribers.forEach(SimulatedSubscriber::close);
    simulatedCluster.checkResults();
  }
}
