package io.tidemark.lane;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Cancellable;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What an operator's word may and may not do to lane 0. All times are simulated. */
class ForcedChangeTest {
  private static final int POLL_BYTES = 26;

  private LaneFixture fixture;
  private World world;
  private int second;
  private int third;

  private void start(int nodes) {
    fixture = new LaneFixture(1, nodes, Map.of("away_after", "1s"));
    world = fixture.world;
    second = world.layout().holders(0)[1];
    third = world.layout().holders(0)[2];
    fixture.awaitWhole();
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
      fixture.away.add(node);
      world.runFor(4 * SECOND);
    }
    fixture.lanes(0).declareGone(Set.of(second, third), acceptLoss);
    world.runFor(10 * SECOND);
    assertThat(fixture.lane(0, 0).leads()).isFalse();

    world.network().heal();
    fixture.away.remove(0);
    assertThat(world.runUntil(fixture.lane(0, 0)::leads, 10 * SECOND)).isTrue();
    assertThat(fixture.lane(0, 0).loss().count()).isZero();
  }

  @Test
  void forcingWaitsForEveryMemberThatWasNotNamedAndSaysSo() {
    start(6);
    int bystander = 5;
    assertThat(world.layout().holders(0)).doesNotContain(bystander);
    IntStream.of(second, third, bystander)
        .mapToObj(world::machine)
        .forEach(SimulatedMachine::crash);
    acceptLossOf(Set.of(second, third));
    world.runFor(SECOND);
    assertThat(fixture.confirmsWithin(0, 60 * SECOND)).isFalse();
    assertThat(fixture.lanes(0).blockersToForcing())
        .anyMatch(text -> text.contains("Start " + world.layout().cluster().name(bystander)));

    world.machine(bystander).start();
    assertThat(fixture.confirmsWithin(0, 5 * SECOND)).isTrue();
    assertThat(fixture.lane(0, 0).holders()).hasSize(3).doesNotContain(second, third);
  }

  @Test
  void aForcedLaneWaitsForThreeVotersAndKeepsWhatItsSurvivorHas() {
    start(3);
    world.runFor(2 * SECOND);
    IntStream.of(0, 1).mapToObj(world::machine).forEach(SimulatedMachine::crash);
    world.runFor(SECOND);
    long survived = fixture.lane(2, 0).committed();
    acceptLossOf(Set.of(0, 1));
    for (int emptied : new int[] {0, 1}) {
      assertThat(fixture.confirmsWithin(0, 30 * SECOND)).isFalse();
      assertThat(fixture.lanes(2).blockersToForcing())
          .anyMatch(text -> text.contains("empty disks"));
      world.machine(emptied).disk().wipe();
      world.machine(emptied).start();
    }
    assertThat(fixture.confirmsWithin(0, 5 * SECOND)).isTrue();
    assertThat(fixture.lane(2, 0).loss().keptEntries()).isEqualTo(survived);
    fixture.awaitWhole();
  }

  @Test
  void aForcedLaneKeepsWhatOnlyALearnerHas() {
    start(12);
    world.machine(third).crash();
    fixture.away.add(third);
    int learner = world.layout().holders(0, node -> node != third)[2];
    assertThat(
            world.runUntil(
                () -> fixture.lane(learner, 0) != null && fixture.lane(learner, 0).committed() > 0,
                5 * SECOND))
        .isTrue();
    // The leader hears no more of it, and so gives it no seat.
    Cancellable unheard =
        world
            .network()
            .drop(
                (from, to, message) ->
                    LaneFixture.isReport(message)
                        && LaneFixture.isAbout(0, message)
                        && from == learner);
    world.runFor(500 * MILLI);
    IntStream.of(0, second).mapToObj(world::machine).forEach(SimulatedMachine::crash);
    unheard.cancel();
    world.machine(third).start();
    fixture.away.remove(third);
    world.runFor(SECOND);
    long survived = fixture.lane(learner, 0).committed();
    assertThat(survived).isGreaterThan(fixture.lane(third, 0).committed());
    assertThat(fixture.lane(learner, 0).holders()).doesNotContain(learner);

    fixture.forgetHistories();
    acceptLossOf(Set.of(0, second));

    assertThat(fixture.confirmsWithin(0, 10 * SECOND)).isTrue();
    assertThat(fixture.lane(third, 0).loss().keptEntries()).isEqualTo(survived);
  }

  @Test
  void aDiskThatComesBackBeforeTheForceSparesTheLane() {
    start(3);
    IntStream.of(0, 1).mapToObj(world::machine).forEach(SimulatedMachine::crash);
    world.runFor(2 * SECOND);
    acceptLossOf(Set.of(0, 1));
    world.runFor(5 * SECOND);
    world.machine(1).start();
    world.runFor(5 * SECOND);
    world.machine(0).disk().wipe();
    world.machine(0).start();
    fixture.assertRecovers();
    assertThat(fixture.lane(2, 0).loss().count()).isZero();
  }

  @Test
  void repeatingTheWordForcesALaneOnlyOnce() {
    start(6);
    Set<Integer> emptied = Set.of(0, second, third);
    emptied.forEach(node -> world.machine(node).crash());
    emptied.forEach(node -> world.machine(node).disk().wipe());
    emptied.forEach(node -> world.machine(node).start());
    fixture.forgetHistories();
    for (int turn = 0; turn < 30; turn++) {
      acceptLossOf(emptied);
      world.runFor(SECOND);
    }
    assertThat(fixture.lane(0, 0).leads()).isTrue();
    assertThat(fixture.lane(0, 0).loss().count()).isOne();
  }

  @Test
  void aHolderThatIsRestoredFromBeforeTheForceDropsWhatWasGivenUp() {
    start(3);
    world.network().drop((from, to, message) -> to == 2 && LaneFixture.isAppend(message));
    world.runFor(400 * MILLI);
    SimulatedDisk backup = world.machine(1).disk().snapshot();
    for (int node : new int[] {0, 1}) {
      world.machine(node).crash();
      world.machine(node).disk().wipe();
      world.machine(node).start();
    }
    world.runFor(2 * SECOND);
    world.network().heal();
    fixture.forgetHistories();
    acceptLossOf(Set.of(0, 1));
    world.runFor(5 * SECOND);
    fixture.awaitWhole();

    world.machine(1).crash();
    world.machine(1).disk().rollBackTo(backup);
    fixture.believeOnlyOnceCaughtUp = true;
    world.machine(1).start();
    fixture.awaitWhole();
    world.runFor(2 * SECOND);
  }

  /** Node 1 learns from node 0 that node 2 runs again, long before node 2 says that it is blank. */
  @Test
  void twoEmptiedHoldersStayOutThoughOneOfThemWasDeclaredGone() {
    start(3);
    world.machine(2).crash();
    world.machine(2).disk().wipe();
    world.runFor(2 * SECOND);
    assertThat(fixture.lanes(0).declareGone(Set.of(2), false)).isEmpty();
    world.runFor(SECOND);
    world.machine(1).crash();
    world.machine(1).disk().wipe();
    world.machine(1).start();
    world.runFor(3 * SECOND);

    world
        .network()
        .drop((from, to, message) -> to == 1 && LaneFixture.isReport(message) && from == 2);
    world.machine(2).start();
    assertThat(fixture.confirmsWithin(0, 5 * SECOND)).isFalse();
  }

  @Test
  void aHolderThatHasJustStartedDoesNotTakeARunningNodeForGone() {
    start(3);
    world.machine(0).kill();
    world.machine(0).start();

    fixture.lanes(0).declareGone(Set.of(1), false);

    fixture.assertRecovers();
  }

  /** The spare is a former holder whose disk still has what the first change gave up. */
  @Test
  void aSecondForcedChangeKeepsNothingOfASpareThatMissedTheFirst() {
    fixture = new LaneFixture(1, 5, Map.of("away_after", "60s"));
    world = fixture.world;
    second = world.layout().holders(0)[1];
    third = world.layout().holders(0)[2];
    fixture.awaitWhole();
    fixture.believeOnlyOnceCaughtUp = true;
    Cancellable lag =
        world.network().drop((from, to, message) -> to == third && LaneFixture.isAppend(message));
    world.runFor(20 * SECOND);
    IntStream.of(0, second).mapToObj(world::machine).forEach(SimulatedMachine::crash);
    lag.cancel();
    fixture.forgetEntries();
    acceptLossOf(Set.of(0, second));
    assertThat(fixture.confirmsWithin(0, 10 * SECOND)).isTrue();

    Set<Integer> spares = new HashSet<>(Set.of(1, 2, 3, 4));
    spares.removeAll(Set.of(second, third));
    spares.forEach(node -> world.machine(node).crash());
    world.machine(0).disk().wipe();
    // It hears the questions of a poll, which are short, and nothing that would bring it up to
    // date.
    world
        .network()
        .drop(
            (from, to, message) ->
                to == second && LaneFixture.isAbout(0, message) && message.length > POLL_BYTES);
    IntStream.of(0, second).mapToObj(world::machine).forEach(SimulatedMachine::start);
    world.runFor(2 * SECOND);
    long survived = fixture.lane(third, 0).committed();
    assertThat(fixture.lane(second, 0).committed()).isGreaterThan(survived);
    fixture.forgetEntries();
    acceptLossOf(spares);

    assertThat(world.runUntil(() -> fixture.lane(third, 0).loss().count() == 2, 10 * SECOND))
        .isTrue();
    assertThat(fixture.lane(third, 0).loss().keptEntries()).isEqualTo(survived);
  }

  private void acceptLossOf(Set<Integer> nodes) {
    world.machines().stream()
        .filter(SimulatedMachine::isUp)
        .forEach(machine -> fixture.lanes(machine.node()).declareGone(nodes, true));
  }
}
