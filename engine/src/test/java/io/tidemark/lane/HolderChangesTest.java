package io.tidemark.lane;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.tidemark.host.Counter;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Lanes that move. There are six nodes in six regions. A holder counts as away after a second. All
 * times are simulated.
 */
@Tag("slow")
class HolderChangesTest {
  private static final int SEEDS = Integer.getInteger("seeds", 2);
  private static final Map<String, String> SETTINGS = Map.of("away_after", "1s");

  private final LaneFixture fixture = new LaneFixture(1, 6, SETTINGS);
  private final World world = fixture.world;
  private final int[] usual = world.layout().holders(0);
  private final int[] spares =
      IntStream.range(0, 6).filter(node -> IntStream.of(usual).noneMatch(n -> n == node)).toArray();

  HolderChangesTest() {
    fixture.assertRecovers();
  }

  @Test
  void allOfALanesHoldersFailInTurnAndComeBackWithoutAStall() {
    moveLaneZeroToTheSpares();
    fixture.away.clear();
    world.machines().forEach(SimulatedMachine::start);
    for (long until = world.nowMicros() + 5 * SECOND; world.nowMicros() < until; ) {
      assertThat(fixture.confirmsWithin(0, 600 * MILLI)).isTrue();
    }
    fixture.assertRecovers();
    for (int spare : spares) {
      assertThat(fixture.lanes(spare).all()).noneMatch(lane -> lane.id() == 0);
    }
  }

  @Test
  void standInsGoOnAfterAPowerCutOfAll() {
    moveLaneZeroToTheSpares();
    IntStream.of(spares).mapToObj(world::machine).forEach(SimulatedMachine::crash);
    IntStream.of(spares).mapToObj(world::machine).forEach(SimulatedMachine::start);
    assertThat(fixture.confirmsWithin(0, 3 * SECOND)).isTrue();
  }

  @Test
  void aNodeThatNeverAnswersIsPassedOverThoughItIsNotKnownToBeAway() {
    int first = world.layout().holders(0, node -> node != usual[1])[1];
    world.machine(first).crash();
    world.machine(usual[1]).crash();
    world.runFor(7 * SECOND);
    assertThat(fixture.lane(0, 0).holders()).hasSize(3).doesNotContain(usual[1], first);
  }

  @Test
  void aNodeThatFlapsIsNotTakenBackWhileTheFailureDetectorDistrustsIt() {
    fail(usual[1]);
    long changes = world.machine(0).host().counters().get(Counter.LANE_HOLDER_CHANGES);
    for (int turn = 0; turn < 3; turn++) {
      world.machine(usual[1]).start();
      world.runFor(2 * SECOND);
      world.machine(usual[1]).crash();
      world.runFor(2 * SECOND);
    }
    assertThat(world.machine(0).host().counters().get(Counter.LANE_HOLDER_CHANGES))
        .isEqualTo(changes);
  }

  @Test
  void emptiedUsualHoldersDoNotFoundALaneThatLivesElsewhere() {
    moveLaneZeroToTheSpares();
    for (int node : usual) {
      world.machine(node).disk().wipe();
    }
    // The lane's present holders answer, but send nothing unasked.
    world
        .network()
        .drop(
            (from, to, message) ->
                isSpare(from) && !isSpare(to) && !LaneFixture.isHelloReply(message));
    fixture.away.clear();
    world.machines().forEach(SimulatedMachine::start);
    assertThat(world.runUntil(fixture.lane(0, 0)::leads, 3 * SECOND)).isFalse();
    assertThat(fixture.lane(0, 0).holders()).containsExactlyInAnyOrder(spares);
  }

  @Test
  void aHolderWithAnOldDiskDoesNotGoOnWithOneThatWasSwappedOut() {
    int dropped = usual[2];
    int rolledBack = usual[1];
    SimulatedDisk backup = world.machine(rolledBack).disk().snapshot();
    world.machine(dropped).pause();
    fixture.away.add(dropped);
    world.runFor(3 * SECOND);
    assertThat(fixture.lane(0, 0).holders()).doesNotContain(dropped);

    world.machine(rolledBack).crash();
    world.machine(rolledBack).disk().rollBackTo(backup);
    world.network().isolate(rolledBack, dropped);
    world.machine(dropped).resume();
    world.machine(rolledBack).start();
    assertThat(
            world.runUntil(
                () -> fixture.lane(dropped, 0).leads() || fixture.lane(rolledBack, 0).leads(),
                4 * SECOND))
        .isFalse();
    world.network().heal();
    fixture.away.clear();
    fixture.assertRecovers();
  }

  @Test
  void theOthersSaySoWhileAnEmptiedStandInHasNotCaughtUp() {
    fail(usual[1]);
    int standIn = fixture.lane(0, 0).holders()[1];
    assertThat(fixture.lane(0, 0).laggingHolders()).isEmpty();
    world.network().drop((from, to, message) -> to == standIn && LaneFixture.isAppend(message));
    world.machine(standIn).crash();
    world.machine(standIn).disk().wipe();
    world.machine(standIn).start();
    world.runFor(SECOND);
    assertThat(fixture.lane(0, 0).laggingHolders()).containsExactly(standIn);
    world.network().heal();
    assertThat(world.runUntil(() -> fixture.lane(0, 0).laggingHolders().length == 0, SECOND))
        .isTrue();
  }

  /** The leader has not finished the change, so those two have never been a quorum. */
  @Test
  void aHolderAndTheNodeThatIsBeingAddedAreEmptiedAndNothingIsLost() {
    world.machine(usual[1]).crash();
    fixture.away.add(usual[1]);
    awaitJointConfiguration();
    for (int node : fixture.lane(0, 0).holders()) {
      if (node != 0 && node != usual[1]) {
        world.machine(node).crash();
        world.machine(node).disk().wipe();
        world.machine(node).start();
      }
    }
    world.runFor(200 * MILLI);
    assertThat(fixture.confirmsWithin(0, 3 * SECOND)).as("while a voter is away").isFalse();
    world.machine(usual[1]).start();
    fixture.away.clear();
    assertThat(fixture.confirmsWithin(0, 3 * SECOND)).isTrue();
    // Other lanes may have both emptied nodes as holders, and are then rightly stranded.
    fixture.assertComplete(0);
  }

  /** If the leader and the new holder were a quorum at once, the third would never hear of it. */
  @Test
  void aLeaderThatIsEmptiedDuringAChangeLosesNothing() {
    world.machine(usual[1]).crash();
    fixture.away.add(usual[1]);
    awaitJointConfiguration();
    int added =
        IntStream.of(fixture.lane(0, 0).holders()).filter(this::isSpare).findAny().orElseThrow();
    world.network().isolate(usual[2]);
    world.runFor(500 * MILLI);

    world.machine(0).crash();
    world.machine(0).disk().wipe();
    world.machine(added).pause();
    world.runFor(200 * MILLI);
    world.network().heal();
    world.network().isolate(0, usual[2]);
    world.machine(0).start();
    world.runFor(3 * SECOND);

    world.network().heal();
    world.machine(added).resume();
    world.machine(usual[1]).start();
    fixture.away.clear();
    fixture.assertRecovers();
  }

  @Test
  void aSwapDoesNotEndUntilMostOfTheNextHoldersHaveTheEarlierEntries() {
    fail(usual[2]);
    world.network().drop((from, to, message) -> to == usual[1] && LaneFixture.isAppend(message));
    world.network().slow(usual[2], 100 * MILLI);
    fixture.away.clear();
    world.machine(usual[2]).start();
    assertThat(world.runUntil(() -> fixture.lane(0, 0).holders().length == 4, 10 * SECOND))
        .isTrue();

    // The last entries were on their way to it, so only the leader and the stand-in have them.
    world.network().drop((from, to, message) -> to == usual[2] && LaneFixture.isAppend(message));
    world.runFor(2 * SECOND);

    assertThat(fixture.lane(0, 0).holders()).hasSize(4);
    world.network().heal();
    fixture.assertRecovers();
  }

  @Test
  void aClosedLaneStillChangesItsHolders() {
    fixture.closing.add(0);
    world.runFor(SECOND);
    long closedAt = fixture.lane(0, 0).committed();
    fail(0);
    Lane lane = fixture.lane(usual[1], 0);
    assertThat(lane.holders()).hasSize(3).doesNotContain(0);
    assertThat(lane.committed()).as("one entry for the new leader").isEqualTo(closedAt + 1);
  }

  @Test
  void aNodeThatStopsHandsOverItsLanesAndConfirmsAllThatItAppended() {
    fail(0);
    int standIn =
        IntStream.range(1, 6)
            .filter(n -> fixture.lane(n, 0) != null && fixture.lane(n, 0).leads())
            .findAny()
            .orElseThrow();
    int unconfirmed = fixture.unconfirmed;
    boolean[] done = {false};
    world
        .machine(standIn)
        .host()
        .loop()
        .execute(() -> fixture.lanes(standIn).handOver(() -> done[0] = true));
    assertThat(world.runUntil(() -> done[0], 500 * MILLI)).isTrue();
    world.runFor(SECOND);
    assertThat(fixture.lanes(standIn).all()).noneMatch(Lane::leads);
    assertThat(fixture.unconfirmed).isEqualTo(unconfirmed);
    world.machine(standIn).kill();
    assertThat(fixture.confirmsWithin(0, 200 * MILLI)).isTrue();
    assertThat(fixture.confirmsWithin(standIn, 200 * MILLI)).isTrue();
  }

  @Test
  void afterAPowerCutTheOperatorsWordLetsTheOthersStart() {
    world.machines().forEach(SimulatedMachine::crash);
    world.machines().stream()
        .filter(machine -> machine.node() != 0)
        .forEach(SimulatedMachine::start);
    fixture.away.add(0);
    assertThat(fixture.confirmsWithin(0, 3 * SECOND)).isFalse();
    declareGone(Set.of(0));
    assertThat(fixture.confirmsWithin(0, 2 * SECOND)).isTrue();
    world.runFor(2 * SECOND);
    assertThat(fixture.lane(usual[1], 0).holders()).hasSize(3).doesNotContain(0);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void aLaneThatHasLostItsMajorityDoesNotGoOnForMarksAlone(int lost) {
    Set<Integer> gone = Set.copyOf(IntStream.of(usual).limit(lost).boxed().toList());
    gone.forEach(node -> world.machine(node).crash());
    fixture.away.addAll(gone);
    world.runFor(3 * SECOND);
    declareGone(gone);
    assertThat(fixture.confirmsWithin(0, 3 * SECOND)).isFalse();
  }

  @Test
  void nothingConfirmedIsLostUnderRandomFaultsWhileLanesMove() {
    for (long seed = 0; seed < SEEDS; seed++) {
      LaneFixture hasty = new LaneFixture(seed, 4 + (int) (seed % 2), SETTINGS);
      hasty.assertRecovers();
      assertThatCode(new RandomLaneFaults(hasty)::run)
          .as("seed %d", seed)
          .doesNotThrowAnyException();
    }
  }

  private void moveLaneZeroToTheSpares() {
    for (int node : usual) {
      fail(node);
      assertThat(fixture.confirmsWithin(0, 300 * MILLI)).isTrue();
    }
    assertThat(fixture.lane(spares[0], 0).holders()).containsExactlyInAnyOrder(spares);
  }

  private void awaitJointConfiguration() {
    assertThat(world.runUntil(() -> fixture.lane(0, 0).holders().length == 4, 3 * SECOND)).isTrue();
  }

  private void fail(int node) {
    world.machine(node).crash();
    fixture.away.add(node);
    world.runFor(4 * SECOND);
  }

  private void declareGone(Set<Integer> nodes) {
    world.machines().stream()
        .filter(SimulatedMachine::isUp)
        .forEach(machine -> fixture.lanes(machine.node()).declareGone(nodes));
  }

  private boolean isSpare(int node) {
    return IntStream.of(spares).anyMatch(spare -> spare == node);
  }
}
