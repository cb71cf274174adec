package io.tidemark.simulator;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.simulator.check.SimulatedCluster;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Cancellable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Whole nodes take their work back after an absence. All times are simulated. */
@Tag("slow")
class SlowStartTest {
  private World world;
  private SimulatedCluster simulatedCluster;

  @Test
  void aNodeThatReturnsAloneTakesEventsSoon() {
    boot(6);
    killUntilReplaced(0);
    world.machine(0).start();
    assertThat(world.runUntil(() -> leadsOwnLane(0), 3_500 * MILLI)).isTrue();
  }

  @Test
  void aNodeGetsNothingBackWhileItIsLate() {
    boot(6);
    killUntilReplaced(0);
    Cancellable stalls = startWithStalls(0);
    assertThat(world.runUntil(() -> seats(0) > 0, 8 * SECOND)).isFalse();

    stalls.cancel();
    assertThat(world.runUntil(() -> leadsOwnLane(0), 2_500 * MILLI)).isTrue();
    assertThat(seats(0)).as("its other lanes come later").isEqualTo(1);
  }

  @Test
  void aNodeThatWasNotReplacedLeadsAgainOnlyWhenItIsOnTime() {
    boot(3);
    world.machine(0).kill();
    world.runFor(SECOND);
    startWithStalls(0);
    assertThat(world.runUntil(() -> leadsOwnLane(0), 6 * SECOND)).isFalse();
    assertThat(seats(0)).as("it votes all the same").isEqualTo(3);
  }

  @Test
  void aNodeThatStaysLateGetsItsWorkBackInTheEnd() {
    boot(6);
    killUntilReplaced(0);
    startWithStalls(0);
    assertThat(world.runUntil(() -> hasAllItsLanes(0), 20 * SECOND)).isTrue();
  }

  @Test
  void aLaneThatLosesAHolderDoesNotWaitForTheSlowStart() {
    boot(4);
    killUntilReplaced(0);
    startWithStalls(0);
    world.runFor(3 * SECOND);
    assertThat(seats(0)).isZero();

    simulatedCluster.shutDown(world.machine(1));
    assertThat(world.runUntil(() -> seats(0) == 4, 2 * SECOND)).isTrue();
  }

  @Test
  void nodesThatAllRestartTogetherDoNotTakeTurns() {
    boot(12);
    world.machines().forEach(SimulatedMachine::kill);
    world.machines().forEach(SimulatedMachine::start);
    assertThat(
            world.runUntil(() -> IntStream.range(0, 12).allMatch(this::leadsOwnLane), 4 * SECOND))
        .isTrue();
  }

  @Test
  void aStandInKeepsItsPlaceUntilTheNodeThatItStandsInForIsReady() {
    boot(12, Settings.of(Map.of("replicas", "3")));
    int[] expected = letOneOfTwoHoldersReturn();
    assertThat(simulatedCluster.replication().holders(0)).containsExactly(expected);
  }

  /** The stand-in for the second holder at home is in another region, and so is listed last. */
  @Test
  void andSoItDoesAmongFiveHolders() {
    boot(12);
    int[] expected = letOneOfTwoHoldersReturn();
    assertThat(simulatedCluster.replication().holders(0)).containsExactlyInAnyOrder(expected);
  }

  /** Returns the holders that lane 0 should have by then. */
  private int[] letOneOfTwoHoldersReturn() {
    int[] usual = world.layout().holders(0);
    killUntilReplaced(usual[1]);
    killUntilReplaced(usual[2]);
    int[] replaced = simulatedCluster.replication().holders(0);
    startWithStalls(usual[1]);
    world.machine(usual[2]).start();
    assertThat(
            world.runUntil(
                () -> !Arrays.equals(simulatedCluster.replication().holders(0), replaced),
                8 * SECOND))
        .isTrue();
    world.runFor(SECOND);
    int[] expected = usual.clone();
    expected[1] = replaced[1];
    return expected;
  }

  @Test
  void aRegionTakesItsLanesBackAFewAtATimeAndNoneOfItsNodesStandsInForTheOthers() {
    boot(48);
    int[] region = world.layout().nodesIn(0);
    killUntilReplaced(region);
    world.machine(region[0]).start();
    world.runFor(15 * SECOND);
    assertThat(seats(region[0])).as("the first to return").isEqualTo(usualSeats(region[0]));

    IntStream.of(region).forEach(node -> world.machine(node).start());
    int all = IntStream.of(region).map(this::usualSeats).sum();
    for (int second = 0; second < 20; second++) {
      int before = IntStream.of(region).map(this::seats).sum();
      world.runFor(SECOND);
      assertThat(IntStream.of(region).map(this::seats).sum() - before).isLessThanOrEqualTo(all / 5);
      for (int node : region) {
        assertThat(seats(node)).isLessThanOrEqualTo(usualSeats(node));
      }
    }
    assertThat(IntStream.of(region)).allMatch(this::hasAllItsLanes);
  }

  @Test
  void aRegionTakesItsLanesBackAFewAtATimeThoughItsNodesWereLateAtFirst() {
    boot(48);
    int[] region = world.layout().nodesIn(0);
    killUntilReplaced(region);
    List<Cancellable> stalls = IntStream.of(region).mapToObj(this::startWithStalls).toList();
    world.runFor(6 * SECOND);
    stalls.forEach(Cancellable::cancel);

    List<Integer> gains = new ArrayList<>();
    for (int second = 0; second < 15; second++) {
      int before = IntStream.of(region).map(this::seats).sum();
      world.runFor(SECOND);
      gains.add(IntStream.of(region).map(this::seats).sum() - before);
    }

    int all = IntStream.of(region).map(this::usualSeats).sum();
    assertThat(IntStream.of(region)).allMatch(this::hasAllItsLanes);
    assertThat(gains).allMatch(gain -> gain <= all / 5);
  }

  @Test
  void aLongAwayAfterDelaysNoReturn() {
    boot(4, Settings.of(Map.of("away_after", "36500d")));
    world.machine(0).kill();
    world.runFor(SECOND);
    world.machine(0).start();
    assertThat(world.runUntil(() -> leadsOwnLane(0), 3_500 * MILLI)).as("after a kill").isTrue();

    world.runFor(12 * SECOND);
    int stopped = world.layout().owners(0)[0];
    simulatedCluster.shutDown(world.machine(stopped));
    world.runFor(6 * SECOND);
    assertThat(simulatedCluster.computing(0)).as("a spare stands in").hasSize(3);
    world.machine(stopped).start();
    assertThat(world.runUntil(() -> hasAllItsLanes(stopped), 10 * SECOND))
        .as("after SIGTERM")
        .isTrue();
  }

  private void boot(int nodes) {
    boot(nodes, Settings.DEFAULTS);
  }

  private void boot(int nodes, Settings settings) {
    world = new World(1, Cluster.standard(nodes, settings));
    simulatedCluster = new SimulatedCluster(world);
    simulatedCluster.boot(Scenario.AMPLE);
    new RecoveryCheck(simulatedCluster).awaitReady();
    world.runFor(3 * SECOND);
  }

  /** The stalls are long enough for a slow start to notice, but not for a lane's leader to. */
  private Cancellable startWithStalls(int node) {
    SimulatedMachine machine = world.machine(node);
    machine.start();
    return world
        .loop()
        .every(
            600 * MILLI,
            () -> {
              machine.pause();
              world.loop().schedule(120 * MILLI, machine::resume);
            });
  }

  private void killUntilReplaced(int... nodes) {
    IntStream.of(nodes).forEach(node -> world.machine(node).kill());
    world.runFor(Settings.DEFAULTS.awayAfterMicros() + 5 * SECOND);
  }

  private boolean hasAllItsLanes(int node) {
    return leadsOwnLane(node) && seats(node) == usualSeats(node);
  }

  private int usualSeats(int node) {
    return world.layout().lanesHeldBy(node).length;
  }

  /** In how many lanes the node votes, as their newest configurations have it. */
  private int seats(int node) {
    return (int)
        IntStream.range(0, simulatedCluster.size())
            .filter(
                lane ->
                    IntStream.of(simulatedCluster.replication().holders(lane))
                        .anyMatch(one -> one == node))
            .count();
  }

  private boolean leadsOwnLane(int node) {
    return simulatedCluster.status(node).copies().lanes().stream()
        .anyMatch(lane -> lane.leads() && lane.lane() == node);
  }
}
