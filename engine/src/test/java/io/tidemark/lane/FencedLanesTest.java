package io.tidemark.lane;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.tidemark.host.Counter;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import java.io.IOException;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** All times here are simulated. Lane 0 is held by nodes 0, 1 and 2, at 76 and 80 ms from home. */
class FencedLanesTest {
  private static final int SEEDS = Integer.getInteger("seeds", 6);

  private final LaneFixture fixture = started(1, 3);
  private final World world = fixture.world;

  private static LaneFixture started(long seed, int holders) {
    LaneFixture fixture = new LaneFixture(seed, holders, Math.max(3, holders));
    fixture.assertRecovers();
    return fixture;
  }

  @Test
  void atAColdStartEachHomeLeadsFirst() {
    assertThat(takeovers()).isEqualTo(3);
  }

  @Test
  void anEntryIsConfirmedInOneRoundTripEvenIfTheLeadersDiskIsStuck() {
    world.machine(0).disk().setDelay(60 * SECOND);
    fixture.confirmTimes.clear();
    world.runFor(3 * SECOND);
    assertThat(fixture.confirmTimes).hasSizeGreaterThan(400).allMatch(time -> time < 150 * MILLI);
  }

  @Test
  void aReplicaTakesOverAndTheHomeGetsItsLaneBackOnce() {
    world.machine(0).pause();
    assertThat(confirmsWithin(900 * MILLI)).isTrue();
    world.runFor(3 * SECOND);
    world.machine(0).resume();
    world.runFor(SECOND);
    fixture.assertRecovers();
    assertThat(takeovers()).isEqualTo(3 + 2);
  }

  @Test
  void aLeaderWhoseProcessEndsIsReplacedWithoutWaitingForItsSilence() {
    world.machine(0).kill();
    assertThat(
            world.runUntil(
                () -> fixture.lane(1, 0).leads() || fixture.lane(2, 0).leads(), 300 * MILLI))
        .isTrue();
  }

  @Test
  void oneFollowersLostConnectionDoesNotDisturbTheLeader() {
    world.machine(1).host().loop().every(30 * MILLI, () -> fixture.lanes(1).connectionLost(0));
    assertThat(world.runUntil(() -> !fixture.lane(0, 0).leads(), 2 * SECOND)).isFalse();
  }

  @Test
  void aFollowerThatWasCutOffDoesNotDisturbTheLeader() {
    world.network().cutOneWay(0, 2);
    world.runFor(5 * SECOND);
    world.network().heal();
    assertThat(world.runUntil(() -> !fixture.lane(0, 0).leads(), 5 * SECOND)).isFalse();
  }

  @Test
  void aLeaderThatHearsNobodyStepsDownAndIsNotChosenAgain() {
    world.network().cutOneWay(1, 0);
    world.network().cutOneWay(2, 0);
    world.runFor(100 * MILLI);
    assertThat(confirmsWithin(1100 * MILLI)).isTrue();
    assertThat(world.runUntil(fixture.lane(0, 0)::leads, 5 * SECOND)).isFalse();
  }

  @Test
  void aLeaderOutwaitsTheStallOfItsOnlyFollower() {
    world.machine(2).crash();
    world.runFor(2 * SECOND);
    world.machine(1).pause();
    assertThat(world.runUntil(() -> !fixture.lane(0, 0).leads(), 1_500 * MILLI)).isFalse();
    assertThat(world.runUntil(() -> !fixture.lane(0, 0).leads(), 2 * SECOND)).isTrue();
  }

  @Test
  void aLaggingHomeGetsItsLaneBackOnlyWhenItIsWell() {
    world.network().slow(0, SECOND);
    world.runFor(2 * SECOND);
    assertThat(world.runUntil(fixture.lane(0, 0)::leads, 10 * SECOND)).isFalse();
    world.network().heal();
    fixture.assertRecovers();
  }

  @Test
  void whenAllStallTogetherNobodyIsAccused() {
    world.machines().forEach(SimulatedMachine::pause);
    world.runFor(3 * SECOND);
    world.machines().forEach(SimulatedMachine::resume);
    assertThat(world.runUntil(() -> !fixture.atRest(), 3 * SECOND)).isFalse();
  }

  @Test
  void slowDisksCostTimeButNotTheLeader() {
    world.machines().forEach(machine -> machine.disk().setDelay(700 * MILLI));
    assertThat(world.runUntil(() -> !fixture.atRest(), 20 * SECOND)).isFalse();
  }

  @Test
  void aLeaderThatComesToLagStepsDown() {
    slowDownByDegrees(0);
    assertThat(fixture.lane(0, 0).leads()).isFalse();
  }

  @Test
  void whenAllComeToLagNobodyStepsDown() {
    slowDownByDegrees(0, 1, 2);
    assertThat(takeovers()).isEqualTo(3);
    assertThat(fixture.atRest()).isTrue();
  }

  @Test
  void limitsStretchUntilAnOverloadedClusterGetsOn() {
    for (SimulatedMachine machine : world.machines()) {
      machine.setLateness(300 * MILLI);
      machine.disk().setDelay(SECOND);
      world.network().slow(machine.node(), 400 * MILLI);
    }
    world.runFor(20 * SECOND);
    int before = fixture.confirmed(0);
    world.runFor(30 * SECOND);
    assertThat(fixture.confirmed(0) - before).isGreaterThan(100);
  }

  @Test
  void aReplicasFullDiskStopsEventsOnceTheQuorumNeedsItButNeverFrontiers() {
    world.machine(2).disk().fill(100 << 20);
    world.runFor(SECOND);
    assertThat(fixture.lanes(2).diskFull()).isTrue();
    assertThat(fixture.lanes(0).diskFull()).isFalse();

    world.machine(1).kill();
    world.runFor(SECOND);
    assertThat(fixture.lanes(0).diskFull()).isTrue();
    assertThat(confirmsWithin(200 * MILLI)).isTrue();
  }

  @Test
  void aWipedNodeDoesNotElectALogThatLacksWhatItOnceAcknowledged() {
    world.network().isolate(2);
    world.runFor(2 * SECOND);

    // Node 0 alone has the last entries. It greets the others, but none of its entries get through.
    world.network().heal();
    world.network().drop((from, to, message) -> from == 0 && to == 2);
    wipeAndStart(1);
    world.runFor(90 * MILLI);
    world.machine(0).pause();
    world.runFor(5 * SECOND);
    assertThat(fixture.lane(1, 0).leads() || fixture.lane(2, 0).leads()).isFalse();

    world.network().heal();
    world.machine(0).resume();
    fixture.assertRecovers();
  }

  @Test
  void norDoesItOnceItHasHeardFromBothOthers() {
    world.network().drop((from, to, message) -> to == 2 && LaneFixture.isAppend(message));
    world.runFor(2 * SECOND);
    world.network().drop((from, to, message) -> to == 1 && LaneFixture.isAppend(message));
    wipeAndStart(1);
    world.runFor(2 * SECOND);

    world.machine(0).pause();
    world.network().heal();

    assertThat(world.runUntil(() -> fixture.lane(2, 0).leads(), 10 * SECOND)).isFalse();
    world.machine(0).resume();
    fixture.assertRecovers();
  }

  /** Why three of four are not enough: the fourth may still count what the lost disk had. */
  @Test
  void withFiveHoldersAWipedNodeWaitsEvenForASilentLeader() {
    LaneFixture five = started(1, 5);
    World world = five.world;
    world.network().drop((from, to, message) -> from == 0 && to > 1);
    world.runFor(120 * MILLI);

    // Only node 1 has acknowledged the last entries. It forgets them, and hears from all but node
    // 0.
    world.network().heal();
    world.network().drop((from, to, message) -> from == 0 || from == 1 && to == 0);
    wipeAndStart(world.machine(1));
    world.runFor(150 * MILLI);

    // With node 2's acknowledgement they are confirmed. Then both who have them are gone.
    int confirmed = five.confirmed(0);
    world.network().heal();
    world.network().drop((from, to, message) -> from == 0 && to != 2 || to == 0 && from != 2);
    world.runFor(350 * MILLI);
    assertThat(five.confirmed(0)).isGreaterThan(confirmed);
    world.machine(0).pause();
    world.machine(2).pause();
    world.runFor(5 * SECOND);

    world.network().heal();
    world.machines().forEach(SimulatedMachine::resume);
    five.assertRecovers();
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "0, 2", "1, 0", "1, 2", "2, 0", "2, 1"})
  void halfASecondAfterItsStartAHolderStandsInForAnother(int restarted, int paused) {
    for (boolean wiped : new boolean[] {false, true}) {
      world.machine(restarted).kill();
      if (wiped) {
        world.machine(restarted).disk().wipe();
      }
      world.runFor(4 * SECOND);
      world.machine(restarted).start();
      world.runFor(500 * MILLI);
      world.machine(paused).pause();
      world.runFor(200 * MILLI);
      assertThat(confirmsWithin(1300 * MILLI)).as("wiped: %s", wiped).isTrue();
      world.machine(paused).resume();
      fixture.assertRecovers();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void theWholeClusterRestartsWithOneDiskLost(int lost) {
    world.network().isolate((lost + 1) % 3);
    world.runFor(2 * SECOND);
    world.machines().forEach(SimulatedMachine::crash);
    world.network().heal();
    wipeAndStart(lost);
    world.machines().forEach(SimulatedMachine::start);
    fixture.assertRecovers();
  }

  @Test
  void aWipedNodeGoesOnFromWhereKeepHasCutTheOthers() {
    world.runFor(10 * SECOND);
    fixture.removeAllSoFar();
    world.runFor(SECOND);
    wipeAndStart(1);
    assertThat(
            world.runUntil(
                () -> fixture.atRest() && fixture.lanes(1).missingHistory().isEmpty(), 5 * SECOND))
        .isTrue();
    assertThat(fixture.lane(1, 0).oldest().after()).isPositive();
  }

  /** A lane that began without one holder would take it for a second lost disk. */
  @Test
  void aHolderThatMissesALanesBirthDoesNotCountAsALostDisk() {
    LaneFixture young = new LaneFixture(1, 3, 3);
    young
        .world
        .network()
        .drop((from, to, message) -> to == 1 && LaneFixture.isReport(message) && from == 2);
    young.world.runFor(3 * SECOND);
    young.world.machine(1).kill();
    young.world.network().heal();
    wipeAndStart(young.world.machine(0));
    young.world.machine(1).start();
    young.assertRecovers();
  }

  /**
   * The two that were left once went on without the first, and one lost disk then stranded them.
   */
  @Test
  void aHolderDiesAtALanesBirthAndAnotherIsEmptiedTwice() {
    LaneFixture young = new LaneFixture(1, 3, 3);
    young.world.runFor(111 * MILLI);
    young.world.machine(1).kill();
    young.world.runFor(3 * SECOND);
    wipeAndStart(young.world.machine(0));
    young.world.runFor(3 * SECOND);
    young.world.machine(0).crash();
    young.world.machine(0).disk().wipe();
    young.world.machine(1).start();
    young.world.runFor(2 * SECOND);
    young.world.machine(0).start();
    young.assertRecovers();
  }

  @Test
  void aLaneThatLostTwoDisksWaitsForTheOperator() throws IOException {
    wipeAndStart(0);
    wipeAndStart(1);
    assertThat(confirmsWithin(20 * SECOND)).isFalse();
    world.machines().forEach(SimulatedMachine::crash);
    world.machines().forEach(SimulatedMachine::start);
    assertThat(confirmsWithin(20 * SECOND)).isFalse();

    fixture.lanes(2).declareGone(Set.of(0, 1));
    assertThat(confirmsWithin(5 * SECOND)).isFalse();
  }

  @Test
  void oneOfTwoLostDisksComingBackIsEnough() {
    world.machine(1).crash();
    SimulatedDisk found = world.machine(1).disk().snapshot();
    wipeAndStart(0);
    wipeAndStart(1);
    world.runFor(5 * SECOND);
    world.machine(1).kill();
    world.machine(1).disk().rollBackTo(found);
    world.machine(1).start();
    fixture.assertRecovers();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
  @Tag("slow")
  void nothingConfirmedIsLostUnderRandomFaults(int holders) {
    for (long seed = 0; seed < SEEDS * 3 / Math.max(3, holders * holders / 3); seed++) {
      RandomLaneFaults faults = new RandomLaneFaults(started(seed, holders));
      assertThatCode(faults::run).as("seed %d", seed).doesNotThrowAnyException();
    }
  }

  @Test
  @Tag("slow")
  void oneSeedGivesOneTrace() throws IOException {
    assertThat(new RandomLaneFaults(started(7, 3)).run())
        .isEqualTo(new RandomLaneFaults(started(7, 3)).run());
  }

  /** Up to a second, in steps that are too small to be taken for silence. */
  private void slowDownByDegrees(int... nodes) {
    for (long delay = 0; delay <= SECOND; delay += 50 * MILLI) {
      for (int node : nodes) {
        world.network().slow(node, delay);
      }
      world.runFor(200 * MILLI);
    }
  }

  private void wipeAndStart(int node) {
    wipeAndStart(world.machine(node));
  }

  private static void wipeAndStart(SimulatedMachine machine) {
    machine.crash();
    machine.disk().wipe();
    machine.start();
  }

  private boolean confirmsWithin(long micros) {
    int before = fixture.confirmed(0);
    return world.runUntil(() -> fixture.confirmed(0) > before, micros);
  }

  private long takeovers() {
    return world.machines().stream()
        .mapToLong(machine -> machine.host().counters().get(Counter.LANE_TAKEOVERS))
        .sum();
  }
}
