package io.tidemark.lane;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Attempts to revive a configuration that lane 0 has left, or a process that has been replaced. One
 * disk is lost at a time, and every node is whole in between. The fixture fails a test as soon as
 * two nodes commit different entries. There are six nodes, and all times are simulated.
 */
@Tag("slow")
class OldConfigurationTest {
  private final LaneFixture fixture = new LaneFixture(1, 6, Map.of("away_after", "1s"));
  private final World world = fixture.world;
  private final int second = world.layout().holders(0)[1];
  private final int third = world.layout().holders(0)[2];
  private final int standIn = world.layout().holders(0, node -> node != third)[2];

  OldConfigurationTest() {
    fixture.awaitWhole();
  }

  @Test
  void aLaneNeverHasFewerThanThreeVoters() {
    world.machine(third).crash();
    fixture.away.add(third);
    assertThat(world.runUntil(() -> fixture.lane(0, 0).holders().length < 3, 5 * SECOND)).isFalse();
    assertThat(fixture.lane(0, 0).holders()).containsExactly(0, second, standIn);
  }

  @Test
  void aNodeIsNotWholeUntilAQuorumHasToldItWhoHoldsEachLane() {
    assertThat(world.layout().lanesHeldBy(standIn)).doesNotContain(0);
    world
        .network()
        .drop(
            (from, to, message) ->
                to == standIn && LaneFixture.isAbout(0, message) && from != third);
    wipeAndStart(standIn);
    world.runFor(10 * SECOND);
    assertThat(fixture.lanes(standIn).all()).allMatch(Lane::caughtUp);
    assertThat(fixture.lanes(standIn).missingMemberships()).isPresent();
    world.network().heal();
    fixture.awaitWhole();
  }

  @Test
  void anAbsentNodeDoesNotKeepOthersFromLearning() {
    leave(third);
    wipeAndStart(second);
    assertThat(
            world.runUntil(() -> fixture.lanes(second).missingMemberships().isEmpty(), 3 * SECOND))
        .isTrue();
  }

  /** The former holder is restarted too, so what it has learnt again must be on its disk. */
  @Test
  void aReplacedProcessARestoredHolderAndAnEmptiedFormerHolderAreNoQuorum() {
    leave(third);
    SimulatedDisk backup = world.machine(second).disk().snapshot();
    world.machine(0).replace();
    world.machine(0).start();
    world.runFor(3 * SECOND);
    comeBack(third);
    wipeAndStart(standIn);
    fixture.awaitWhole();

    world.machine(second).crash();
    world.machine(standIn).crash();
    world.machine(second).disk().rollBackTo(backup);
    world.machine(0).pause();
    world.network().isolate(0, second, standIn);
    world.network().drop((from, to, message) -> !LaneFixture.isAbout(0, message));
    world.runFor(SECOND);
    world.machine(0).wakeReplaced(node -> node == second || node == standIn);
    world.machine(second).start();
    world.machine(standIn).start();
    assertThat(world.runUntil(() -> !world.machine(0).isReplacedProcessAlive(), 3 * SECOND))
        .as("the former holder tells the old process that it was replaced")
        .isTrue();
    world.network().heal();
    world.machine(0).resume();
    fixture.assertRecovers();
  }

  /** The replacement takes no part in lane 0, so only its fence can silence the old process. */
  @Test
  void aFormerHolderThatWasReplacedIsNotTakenBack() {
    leave(third);
    comeBack(third);
    SimulatedMachine replaced = world.machine(standIn);
    replaced.replace();
    replaced.start();
    fixture.awaitWhole();

    // The old process hears only of lane 0, so no other lane can tell it that it was replaced.
    replaced.pause();
    world.runFor(SECOND);
    world.network().drop((from, to, message) -> to == standIn && !LaneFixture.isAbout(0, message));
    replaced.wakeReplaced(node -> true);
    world.machine(third).crash();
    fixture.away.add(third);
    assertThat(world.runUntil(() -> isVoter(standIn), 8 * SECOND)).isFalse();
  }

  @Test
  void anEmptiedNodeIsNotMadeAVoterOnWhatItReportedBefore() {
    leave(third);
    comeBack(third);
    wipeAndStart(standIn);
    fixture.awaitWhole();
    world.network().drop((from, to, message) -> from == standIn && LaneFixture.isReport(message));
    world.machine(third).host().loop().execute(() -> fixture.lanes(third).handOver(() -> {}));
    assertThat(world.runUntil(() -> isVoter(standIn), 3 * SECOND)).isFalse();
  }

  @Test
  void norIsAFormerHolderThatGetsNoEntries() {
    leave(third);
    comeBack(third);
    world
        .network()
        .drop(
            (from, to, message) ->
                to == standIn && LaneFixture.isAppend(message)
                    || from == standIn && LaneFixture.isReport(message));
    world.machine(third).host().loop().execute(() -> fixture.lanes(third).handOver(() -> {}));
    assertThat(world.runUntil(() -> isVoter(standIn), 3 * SECOND)).isFalse();
  }

  private boolean isVoter(int node) {
    return IntStream.of(fixture.lane(0, 0).holders()).anyMatch(holder -> holder == node);
  }

  private void leave(int node) {
    world.machine(node).crash();
    fixture.away.add(node);
    world.runFor(4 * SECOND);
  }

  private void comeBack(int node) {
    world.machine(node).start();
    fixture.away.remove(node);
    fixture.awaitWhole();
    world.runFor(3 * SECOND);
  }

  private void wipeAndStart(int node) {
    world.machine(node).crash();
    world.machine(node).disk().wipe();
    world.machine(node).start();
  }
}
