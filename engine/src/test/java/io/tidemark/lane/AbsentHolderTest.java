package io.tidemark.lane;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.tidemark.host.Counter;
import io.tidemark.host.Counters;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Restarts while a holder is away and there is no spare. Lane 0 is held by nodes 0, 1 and 2. All
 * times are simulated.
 */
@Tag("slow")
class AbsentHolderTest {
  private static final int SEEDS = Integer.getInteger("seeds", 6);
  private static final Map<String, String> HASTY = Map.of("away_after", "1s");

  /** Several times {@code away_after}. */
  private static final long LONG_ABSENCE = 4 * SECOND;

  private final LaneFixture fixture = new LaneFixture(1, 3, HASTY);
  private final World world = fixture.world;

  AbsentHolderTest() {
    fixture.assertRecovers();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aHolderThatIsAwayKeepsItsSeat(int away) {
    world.machine(away).crash();
    world.runFor(60 * SECOND);
    assertThat(confirmsWithin(SECOND)).isTrue();
    assertThat(fixture.lane((away + 1) % 3, 0).holders()).containsExactlyInAnyOrder(0, 1, 2);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aSecondRestartWithAnyDiskWaitsForTheHolderThatIsAway(int away) {
    SimulatedDisk[] backups =
        world.machines().stream().map(one -> one.disk().snapshot()).toArray(SimulatedDisk[]::new);
    for (int turn = 0; turn < 6; turn++) {
      world.machine(away).crash();
      world.runFor(LONG_ABSENCE + SECOND);
      SimulatedMachine machine = world.machine((away + 1 + turn % 2) % 3);
      machine.crash();
      if (turn >= 4) {
        machine.disk().wipe();
      } else if (turn >= 2) {
        machine.disk().rollBackTo(backups[machine.node()]);
      }
      world.runFor(SECOND);
      machine.start();
      assertThat(confirmsWithin(3 * SECOND)).as("turn %d, while one is away", turn).isFalse();
      world.machine(away).start();
      assertThat(confirmsWithin(3 * SECOND)).as("turn %d", turn).isTrue();
      fixture.assertRecovers();
    }
  }

  @Test
  void onTheOperatorsWordTheOthersGoOnAfterStartsThatFail() {
    world.machine(2).crash();
    world.runFor(LONG_ABSENCE + SECOND);
    fixture.lanes(0).declareGone(Set.of(2));
    for (long life = 0; life < 600 * MILLI; life += 50 * MILLI) {
      world.machine(1).crash();
      world.machine(1).start();
      world.runFor(life);
    }
    assertThat(confirmsWithin(2 * SECOND)).isTrue();
    assertThat(fixture.lane(0, 0).holders()).containsExactlyInAnyOrder(0, 1, 2);
    assertThat(fixture.lane(0, 0).laggingHolders()).as("so it is not whole").containsExactly(2);
  }

  /** With node 2 dropped, the old process and the restored node 1 were once all of the holders. */
  @Test
  void aReplacedProcessAndARestoredHolderAreNoQuorum() {
    world.machine(2).crash();
    world.runFor(40 * SECOND);
    SimulatedDisk backup = world.machine(1).disk().snapshot();
    world.machine(0).replace();
    world.machine(0).start();
    world.runFor(3 * SECOND);
    world.machine(2).start();
    fixture.awaitWhole();

    world.machine(1).crash();
    world.machine(1).disk().rollBackTo(backup);
    world.network().isolate(2);
    world.machine(0).pause();
    world.runFor(SECOND);
    world.machine(0).wakeReplaced(node -> node == 1);
    world.machine(1).start();
    assertThat(confirmsWithin(5 * SECOND)).isFalse();
    world.machine(0).endReplaced();
    world.machine(0).resume();
    world.network().heal();
    fixture.assertRecovers();
  }

  /**
   * Why a start waits for every holder: to nodes 0 and 1, this looks just like a plain restart of
   * node 1.
   */
  @Test
  void aLeaderThatWasNeverDeposedMayStillLackWhatWasConfirmed() {
    SimulatedDisk backup = world.machine(1).disk().snapshot();
    world.machine(0).pause();
    world.network().isolate(0);
    world.runFor(200 * MILLI);
    assertThat(confirmsWithin(2 * SECOND)).isTrue();
    world.machine(0).resume();
    world.machine(1).crash();
    world.machine(1).disk().rollBackTo(backup);
    assertThat(fixture.lane(0, 0).leads()).isTrue();
    goOnWithoutNodeTwo();
  }

  @Test
  void theThirdMakesAQuorumAsSoonAsItIsBack() {
    world.network().isolate(2);
    world.runFor(LONG_ABSENCE + SECOND);
    world.network().heal();
    world.network().isolate(0);
    world.runFor(200 * MILLI);
    assertThat(confirmsWithin(3 * SECOND)).isTrue();
    world.network().heal();
    fixture.assertRecovers();
  }

  @Test
  void aRestartThatHearsFromOnlyOneOfTheOthersDoesNotVote() {
    world.network().isolate(2);
    world.runFor(LONG_ABSENCE + SECOND);
    world.machine(0).kill();
    world.network().heal();
    world.network().isolate(1);
    world.machine(0).start();
    world.runFor(200 * MILLI);
    assertThat(confirmsWithin(3 * SECOND)).isFalse();
    world.network().heal();
    fixture.assertRecovers();
  }

  @Test
  void halfASecondAfterTheThirdIsBackItIsAHolderAgain() {
    world.network().isolate(2);
    world.runFor(LONG_ABSENCE + SECOND);
    world.network().heal();
    world.runFor(500 * MILLI);
    world.network().isolate(0);
    world.runFor(200 * MILLI);
    assertThat(confirmsWithin(2 * SECOND)).isTrue();
    world.machine(1).crash();
    world.machine(1).disk().wipe();
    goOnWithoutNodeTwo();
  }

  @Test
  void aHolderThatLacksEntriesDoesNotGoOnWithoutOneThatHasThem() {
    // Node 2 gets reports and no entries, so the last ones are only on nodes 0 and 1.
    world.network().drop((from, to, message) -> to == 2 && LaneFixture.isAppend(message));
    world.runFor(SECOND);
    world.machine(0).pause();
    world.runFor(LONG_ABSENCE + SECOND);
    world.machine(1).crash();
    world.machine(1).disk().wipe();
    world.runFor(SECOND);
    world.network().heal();
    world.machine(1).start();
    assertThat(confirmsWithin(5 * SECOND)).isFalse();
    world.machine(0).resume();
    fixture.assertRecovers();
  }

  /** Its followers fall silent at nearly the same time, which says nothing against either. */
  @Test
  void aLeaderThatIsItselfCutOffSwapsNoHolder() {
    LaneFixture hasty = new LaneFixture(1, 4, HASTY);
    for (int phase = 0; phase < 6; phase++) {
      hasty.assertRecovers();
      hasty.world.runFor(5 * SECOND + phase * 10 * MILLI);
      Counters counters = hasty.world.machine(2).host().counters();
      long changes = counters.get(Counter.LANE_HOLDER_CHANGES);
      hasty.world.network().cutOneWay(2, 0);
      hasty.world.network().cutOneWay(2, 1);
      hasty.world.network().cutOneWay(2, 3);
      hasty.world.runFor(2 * SECOND);
      assertThat(counters.get(Counter.LANE_HOLDER_CHANGES))
          .as("phase %d", phase)
          .isEqualTo(changes);
      hasty.world.network().heal();
    }
  }

  @Test
  void nothingConfirmedIsLostUnderRandomFaultsWhenHoldersCountAsAwaySoon() {
    for (long seed = 0; seed < SEEDS; seed++) {
      LaneFixture hasty = new LaneFixture(seed, 3, HASTY);
      hasty.assertRecovers();
      assertThatCode(new RandomLaneFaults(hasty)::run)
          .as("seed %d", seed)
          .doesNotThrowAnyException();
    }
  }

  /** Node 2 alone has the last confirmed entries, so the others must wait for it. */
  private void goOnWithoutNodeTwo() {
    world.network().isolate(2);
    world.runFor(200 * MILLI);
    world.network().heal();
    world.network().isolate(2);
    world.machine(1).start();
    assertThat(confirmsWithin(3 * LONG_ABSENCE)).isFalse();
    world.network().heal();
    fixture.assertRecovers();
  }

  private boolean confirmsWithin(long micros) {
    int before = fixture.confirmed(0);
    return world.runUntil(() -> fixture.confirmed(0) > before, micros);
  }
}
