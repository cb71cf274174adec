package io.tidemark.simulator.lane;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.simulator.world.Machine;
import io.tidemark.simulator.world.SimulatedDisk;
import io.tidemark.simulator.world.World;
import io.tidemark.time.Cancellable;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What an operator's word may and may not do to lane 0. All times are simulated. */
class ForcedChangeTest {
  private LaneRig rig;
  private World world;
  private int second;
  private int third;

  private void start(int nodes) {
    rig = new LaneRig(1, nodes, Map.of("away_after", "1s"));
    world = rig.world;
    second = world.layout().holders(0)[1];
    third = world.layout().holders(0)[2];
    rig.awaitWhole();
  }

  /**
   * The home is cut off and swapped out. Both holders that it knows then leave the lane, and die.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeThatMissedChangesDoesNotForceALaneThatIsWell(boolean acceptLoss) {
    start(9);
    world.network().isolate(0);
    for (int node : new int[] {0, second, third}) {
      if (node != 0) {
        world.machine(node).crash();
      }
      rig.away.add(node);
      world.runFor(4 * SECOND);
    }
    rig.lanes(0).declareGone(Set.of(second, third), acceptLoss);
    world.runFor(10 * SECOND);
    assertThat(rig.lane(0, 0).leads()).isFalse();

    world.network().heal();
    rig.away.remove(0);
    assertThat(world.runUntil(rig.lane(0, 0)::leads, 10 * SECOND)).isTrue();
    assertThat(rig.lane(0, 0).loss().count()).isZero();
  }

  @Test
  void forcingWaitsForEveryMemberThatWasNotNamedAndSaysSo() {
    start(6);
    int bystander = 5;
    assertThat(world.layout().holders(0)).doesNotContain(bystander);
    IntStream.of(second, third, bystander).mapToObj(world::machine).forEach(Machine::crash);
    acceptLossOf(Set.of(second, third));
    world.runFor(SECOND);
    assertThat(rig.confirmsWithin(0, 60 * SECOND)).isFalse();
    assertThat(rig.lanes(0).obstaclesToForcing())
        .anyMatch(text -> text.contains("Start " + world.layout().cluster().name(bystander)));

    world.machine(bystander).start();
    assertThat(rig.confirmsWithin(0, 5 * SECOND)).isTrue();
    assertThat(rig.lane(0, 0).holders()).hasSize(3).doesNotContain(second, third);
  }

  @Test
  void aForcedLaneWaitsForThreeVotersAndKeepsWhatItsSurvivorHas() {
    start(3);
    world.runFor(2 * SECOND);
    IntStream.of(0, 1).mapToObj(world::machine).forEach(Machine::crash);
    world.runFor(SECOND);
    long survived = rig.lane(2, 0).committed();
    acceptLossOf(Set.of(0, 1));
    for (int emptied : new int[] {0, 1}) {
      assertThat(rig.confirmsWithin(0, 30 * SECOND)).isFalse();
      assertThat(rig.lanes(2).obstaclesToForcing()).anyMatch(text -> text.contains("empty disks"));
      world.machine(emptied).disk().wipe();
      world.machine(emptied).start();
    }
    assertThat(rig.confirmsWithin(0, 5 * SECOND)).isTrue();
    assertThat(rig.lane(2, 0).loss().keptEntries()).isEqualTo(survived);
    rig.awaitWhole();
  }

  @Test
  void aForcedLaneKeepsWhatOnlyALearnerHas() {
    start(12);
    world.machine(third).crash();
    rig.away.add(third);
    int learner = world.layout().holders(0, node -> node != third)[2];
    assertThat(
            world.runUntil(
                () -> rig.lane(learner, 0) != null && rig.lane(learner, 0).committed() > 0,
                5 * SECOND))
        .isTrue();
    // The leader hears no more of it, and so gives it no seat.
    Cancellable unheard =
        world
            .network()
            .drop(
                (from, to, message) ->
                    LaneRig.isReport(message)
                        && LaneRig.isAbout(0, message)
                        && LaneRig.senderOf(message) == learner);
    world.runFor(500 * MILLI);
    IntStream.of(0, second).mapToObj(world::machine).forEach(Machine::crash);
    unheard.cancel();
    world.machine(third).start();
    rig.away.remove(third);
    world.runFor(SECOND);
    long survived = rig.lane(learner, 0).committed();
    assertThat(survived).isGreaterThan(rig.lane(third, 0).committed());
    assertThat(rig.lane(learner, 0).holders()).doesNotContain(learner);

    rig.forgetHistories();
    acceptLossOf(Set.of(0, second));

    assertThat(rig.confirmsWithin(0, 10 * SECOND)).isTrue();
    assertThat(rig.lane(third, 0).loss().keptEntries()).isEqualTo(survived);
  }

  @Test
  void aDiskThatComesBackBeforeTheForceSparesTheLane() {
    start(3);
    IntStream.of(0, 1).mapToObj(world::machine).forEach(Machine::crash);
    world.runFor(2 * SECOND);
    acceptLossOf(Set.of(0, 1));
    world.runFor(5 * SECOND);
    world.machine(1).start();
    world.runFor(5 * SECOND);
    world.machine(0).disk().wipe();
    world.machine(0).start();
    rig.assertRecovers();
    assertThat(rig.lane(2, 0).loss().count()).isZero();
  }

  @Test
  void repeatingTheWordForcesALaneOnlyOnce() {
    start(6);
    Set<Integer> emptied = Set.of(0, second, third);
    emptied.forEach(node -> world.machine(node).crash());
    emptied.forEach(node -> world.machine(node).disk().wipe());
    emptied.forEach(node -> world.machine(node).start());
    rig.forgetHistories();
    for (int turn = 0; turn < 30; turn++) {
      acceptLossOf(emptied);
      world.runFor(SECOND);
    }
    assertThat(rig.lane(0, 0).leads()).isTrue();
    assertThat(rig.lane(0, 0).loss().count()).isOne();
  }

  @Test
  void aHolderThatIsRestoredFromBeforeTheForceDropsWhatWasGivenUp() {
    start(3);
    world.network().drop((from, to, message) -> to == 2 && LaneRig.isAppend(message));
    world.runFor(400 * MILLI);
    SimulatedDisk backup = world.machine(1).disk().snapshot();
    for (int node : new int[] {0, 1}) {
      world.machine(node).crash();
      world.machine(node).disk().wipe();
      world.machine(node).start();
    }
    world.runFor(2 * SECOND);
    world.network().heal();
    rig.forgetHistories();
    acceptLossOf(Set.of(0, 1));
    world.runFor(5 * SECOND);
    rig.awaitWhole();

    world.machine(1).crash();
    world.machine(1).disk().rollBackTo(backup);
    rig.believeOnlyOnceCaughtUp = true;
    world.machine(1).start();
    rig.awaitWhole();
    world.runFor(2 * SECOND);
  }

  /** Node 1 learns from node 0 that node 2 runs again, long before node 2 says that it is blank. */
  @Test
  void twoEmptiedHoldersStayOutThoughOneOfThemWasDeclaredGone() {
    start(3);
    world.machine(2).crash();
    world.machine(2).disk().wipe();
    world.runFor(2 * SECOND);
    assertThat(rig.lanes(0).declareGone(Set.of(2), false)).isEmpty();
    world.runFor(SECOND);
    world.machine(1).crash();
    world.machine(1).disk().wipe();
    world.machine(1).start();
    world.runFor(3 * SECOND);

    world
        .network()
        .drop(
            (from, to, message) ->
                to == 1 && LaneRig.isReport(message) && LaneRig.senderOf(message) == 2);
    world.machine(2).start();
    assertThat(rig.confirmsWithin(0, 5 * SECOND)).isFalse();
  }

  private void acceptLossOf(Set<Integer> nodes) {
    world.machines().stream()
        .filter(Machine::isUp)
        .forEach(machine -> rig.lanes(machine.node()).declareGone(nodes, true));
  }
}
