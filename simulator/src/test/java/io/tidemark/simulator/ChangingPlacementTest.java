package io.tidemark.simulator;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.ChangeOutcome;
import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.Settings;
import io.tidemark.cluster.Survival;
import io.tidemark.cluster.Survive;
import io.tidemark.host.Counter;
import io.tidemark.query.Interest;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.Stage;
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
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator changes the placement of twelve nodes under load. */
@Tag("slow")
class ChangingPlacementTest {
  private static final Map<String, String> OLD = Map.of("survive", "one", "owner_regions", "all");
  private static final Map<String, String> NEW = Map.of("survive", "auto", "owner_regions", "auto");
  private static final int READER = 1;

  private World world;
  private SimulatedCluster nodes;
  private EventGenerator generator;
  private SimulatedProducer producer;
  private SimulatedSubscriber subscriber;
  private long start;

  @ParameterizedTest
  @CsvSource({
    "one, all, two-nodes, auto",
    "one, all, two-regions, all",
    "two-nodes, auto, one, all",
    "two-nodes, auto, two-regions, 'virginia,frankfurt,tokyo'"
  })
  void noWindowIsLateAllStayReadyAndStatusNeverPromisesTooMuch(
      String survive, String owners, String nextSurvive, String nextOwners) {
    boot(Map.of("survive", survive, "owner_regions", owners));
    Layout old = world.layout();
    long snapshots = snapshotsInstalled();
    Survival before = nodes.status(0).survival();
    world.loop().every(20 * MILLI, this::assertLanesSurviveWhatIsSaid);
    world.loop().every(20 * MILLI, this::assertAllAreReady);

    configure(Map.of("survive", nextSurvive, "owner_regions", nextOwners));
    assertThat(world.layout().movingFrom()).isPresent();
    assertThat(nodes.status(READER).survival().min(before))
        .isEqualTo(nodes.status(READER).survival());
    awaitMoved();

    assertThat(nodes.status(0).survival().level().map(Survive::text)).contains(nextSurvive);
    assertNoWindowLaterThan(700 * MILLI);
    assertThat(snapshotsInstalled() - snapshots)
        .as("new owners that did not replay the lanes")
        .isEqualTo(newOwnersSince(old));
    checkResults();
  }

  /** The second holder at home is ready first. With it alone, a lane would need its home region. */
  @ParameterizedTest
  @ValueSource(ints = {0, 300, 700, 1_500})
  void aRegionMayFailAtAnyMomentOfTheMove(int afterMs) {
    boot(OLD);
    configure(NEW);
    world.runFor(afterMs * MILLI);

    Cancellable cut = world.network().isolate(world.layout().nodesIn(4));
    awaitMoved();
    assertNoWindowLaterThan(2 * SECOND);
    cut.cancel();
    checkResults();
  }

  @Test
  void twoHoldersOfALaneMayFailTogetherOnceStatusSaysSo() {
    boot(OLD);
    configure(NEW);
    world.runUntil(() -> nodes.status(0).survival().meets(Survive.TWO_NODES), 30 * SECOND);
    int[] pair = IntStream.of(world.layout().holders(0)).limit(2).toArray();

    IntStream.of(pair).forEach(node -> world.machine(node).crash());
    world.runFor(5 * SECOND);

    assertNoWindowLaterThan(SECOND);
    IntStream.of(pair).forEach(node -> world.machine(node).start());
    checkResults();
  }

  /** There are spares, but a lane without a majority can't take them in. */
  @Test
  void statusPromisesNothingWhileALaneHasNoMajority() {
    boot(NEW);
    int[] most = IntStream.of(world.layout().holders(0)).limit(3).toArray();
    IntStream.of(most).forEach(node -> world.machine(node).crash());
    world.runFor(8 * SECOND);
    assertThat(IntStream.of(world.layout().members()).filter(node -> world.machine(node).isUp()))
        .allSatisfy(
            node -> assertThat(nodes.status(node).survival()).isEqualTo(new Survival(0, 0)));

    world.machine(most[2]).start();
    world.machine(most[1]).start();
    assertThat(
            world.runUntil(() -> nodes.status(5).survival().meets(Survive.TWO_NODES), 30 * SECOND))
        .isTrue();
    world.machine(most[0]).start();
    checkResults();
  }

  @Test
  void aMoveThatIsTakenBackAndThenLosesPowerStillEnds() {
    boot(OLD);
    configure(NEW);
    configure(OLD);
    world.machines().forEach(SimulatedMachine::crash);
    world.runFor(SECOND);
    world.machines().forEach(SimulatedMachine::start);

    awaitMoved();
    assertThat(world.layout().holdersPerLane()).isEqualTo(3);
    checkResults();
  }

  @Test
  void aRegionThatWasAddedGetsNodesAndThenComputesKeys() {
    boot(NEW);
    configure(
        Map.of(
            "region.sydney",
            "virginia:200,us-west:140,london:270,frankfurt:280,singapore:92,tokyo:105"));
    accept(
        new MemberChange.Join(
            List.of(
                new MemberChange.Joiner("sydney-0", 6, Map.of()),
                new MemberChange.Joiner("sydney-1", 6, Map.of()))));
    List.of(12, 13).forEach(node -> world.machine(node).start());
    world.runUntil(() -> world.machine(READER).host().layout().nodesIn(6).length == 2, 30 * SECOND);
    configure(Map.of("owner_regions", "sydney,london,us-west", "region.sydney", "tokyo:110"));
    awaitMoved();
    assertThat(world.layout().partitionsOf(12)).isNotEmpty();
    assertNoWindowLaterThan(SECOND);

    world.machine(12).crash();
    world.machine(12).start();
    checkResults();
  }

  private void assertLanesSurviveWhatIsSaid() {
    Layout layout = world.layout();
    Survival said = Survival.of(layout, node -> true);
    for (int lane : layout.members()) {
      int[] holders = nodes.replication().holders(lane);
      // More than that are both halves of a joint configuration, each of which is seen by itself.
      if (holders.length <= layout.holdersPerLane()) {
        Survival actual = Survival.of(layout.cluster(), holders, holders.length / 2 + 1);
        assertThat(actual.min(said))
            .as("lane %d on %s", lane, Arrays.toString(holders))
            .isEqualTo(said);
      }
    }
  }

  private long snapshotsInstalled() {
    return nodes.count(counters -> counters.get(Counter.SNAPSHOTS_INSTALLED));
  }

  private long newOwnersSince(Layout old) {
    return IntStream.range(0, old.partitions())
        .flatMap(
            partition ->
                IntStream.of(world.layout().owners(partition))
                    .filter(
                        node -> IntStream.of(old.owners(partition)).noneMatch(was -> was == node)))
        .count();
  }

  private void assertAllAreReady() {
    for (int node : world.layout().members()) {
      assertThat(nodes.notReady(node)).as("node %d", node).isEmpty();
    }
  }

  private void assertNoWindowLaterThan(long limitMicros) {
    for (long end = start + SECOND; end <= world.nowMicros(); end += SECOND) {
      assertThat(subscriber.lagMicros(end))
          .as("second %d", (end - start) / SECOND)
          .isLessThan(limitMicros);
    }
  }

  private void boot(Map<String, String> placement) {
    world =
        new World(7, Cluster.standard(12, Settings.of(placement).with(Map.of("horizon", "2s"))));
    RandomDraws draws = new RandomDraws(world.random());
    nodes = new SimulatedCluster(world);
    nodes.allowances().changeAskedFor();
    nodes.boot(Scenario.AMPLE);
    new RecoveryCheck(nodes).awaitReady();
    world.runFor(8 * SECOND);
    generator = new EventGenerator(world, 40, draws.split());
    producer = new SimulatedProducer(nodes, generator, draws.split());
    producer.start(50 * MILLI, Micros.NEVER);
    start = world.layout().settings().windowOf(world.nowMicros());
    Interest totals = new Interest(Stage.TOTALS_FINAL, KeyFilter.ALL, false);
    subscriber = new SimulatedSubscriber(nodes, totals, start, nodes.reads(READER, true));
    world.runFor(3 * SECOND);
  }

  private void configure(Map<String, String> values) {
    accept(new MemberChange.Configure(values));
  }

  private void accept(MemberChange change) {
    List<ChangeOutcome> outcome = new ArrayList<>();
    nodes.call(READER, node -> node.propose(change, outcome::add));
    world.runUntil(() -> !outcome.isEmpty(), 15 * SECOND);
    assertThat(outcome).singleElement().isInstanceOf(ChangeOutcome.Accepted.class);
  }

  private void awaitMoved() {
    assertThat(world.runUntil(() -> world.layout().movingFrom().isEmpty(), 40 * SECOND)).isTrue();
    world.runFor(4 * SECOND);
  }

  private void checkResults() {
    producer.stop();
    QueryClient queryClient = new QueryClient(nodes, generator, new RandomDraws(world.random()));
    new RecoveryCheck(nodes).require(generator, queryClient, List.of(subscriber));
    subscriber.close();
    nodes.checkResults();
  }
}
