package io.tidemark.lane;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Cancellable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Links that break, and are never repaired. All times are simulated. */
@Tag("slow")
class BrokenLinksTest {
  private static final int SEEDS = Integer.getInteger("seeds", 6);

  private LaneFixture fixture;
  private World world;

  private void start(int nodes, int replicas) {
    fixture = new LaneFixture(1, nodes, replicas);
    world = fixture.world;
    fixture.assertRecovers();
  }

  @ParameterizedTest
  @CsvSource({
    "0, 1, true", "0, 2, true", "1, 2, true",
    "0, 1, false", "1, 0, false", "0, 2, false",
    "2, 0, false", "1, 2, false", "2, 1, false"
  })
  void theWholeClusterStartsAcrossABrokenLink(int from, int to, boolean bothWays) {
    start(3, 3);
    world.network().cutOneWay(from, to);
    if (bothWays) {
      world.network().cutOneWay(to, from);
    }
    for (int lost = -1; lost < 3; lost++) {
      world.machines().forEach(SimulatedMachine::crash);
      if (lost >= 0) {
        world.machine(lost).disk().wipe();
      }
      world.machines().forEach(SimulatedMachine::start);
      assertThat(world.runUntil(fixture::atRest, 5 * SECOND)).as("lost disk: %d", lost).isTrue();
      fixture.assertRecovers();
    }
  }

  @Test
  void aHolderBehindABrokenLinkKeepsUpAndNoLeaderChanges() {
    start(3, 3);
    cut(0, 2);
    assertThat(world.runUntil(() -> !fixture.atRest(), 10 * SECOND)).isFalse();
    assertThat(fixture.lane(2, 0).committed()).isGreaterThan(fixture.lane(0, 0).committed() - 25);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void aHomeThatReachesNoOtherHolderStartsAndLeadsThroughAnOutsider(int replicas) {
    start(6, replicas);
    for (int holder : world.layout().holders(0)) {
      if (holder != 0) {
        cut(0, holder);
      }
    }
    world.machines().forEach(SimulatedMachine::crash);
    world.machines().forEach(SimulatedMachine::start);
    assertThat(world.runUntil(fixture.lane(0, 0)::leads, 10 * SECOND)).isTrue();
    int before = fixture.confirmed(0);
    assertThat(world.runUntil(() -> !fixture.lane(0, 0).leads(), 10 * SECOND)).isFalse();
    assertThat(fixture.confirmed(0) - before).isGreaterThan(450);
  }

  @Test
  void whenTheHolderInBetweenDiesAnOutsiderTakesItsPlace() {
    start(6, 3);
    int[] holders = world.layout().holders(0);
    cut(0, holders[1]);
    world.runFor(3 * SECOND);
    world.machine(holders[2]).crash();
    world.runFor(300 * MILLI);
    int before = fixture.confirmed(0);
    assertThat(world.runUntil(() -> fixture.confirmed(0) > before, 2 * SECOND)).isTrue();
  }

  /** The third holder could tell the home of its new term before the last entries are there. */
  @Test
  void aLaneGoesHomeByALongWayRound() {
    start(4, 3);
    int[] holders = world.layout().holders(2);
    world.machine(2).kill();
    world.runFor(2 * SECOND);
    cut(2, holders[1]);
    Cancellable shortWay =
        world.network().drop((from, to, message) -> from == holders[2] && to == 2);
    world.machine(2).start();
    assertThat(world.runUntil(fixture.lane(2, 2)::caughtUp, 3 * SECOND)).isTrue();
    shortWay.cancel();
    assertThat(world.runUntil(fixture.lane(2, 2)::leads, 3 * SECOND)).isTrue();
  }

  @Test
  void aLaneGoesHomeByALongWayRoundWhenPathsAreAsymmetric() {
    for (int seed = 0; seed < 12; seed++) {
      fixture = new LaneFixture(seed, 5, 3);
      world = fixture.world;
      world.network().makePathsAsymmetric();
      world.network().cutOneWay(3, 2);
      world
          .network()
          .drop((from, to, message) -> from == 3 && to == 0 && LaneFixture.isOnDetour(message));
      assertThat(world.runUntil(fixture.lane(2, 2)::leads, 5 * SECOND)).isTrue();
      world.machine(2).pause();
      world.runFor(1500 * MILLI);
      world.machine(2).resume();
      world.runFor(200 * MILLI);
      assertThat(world.runUntil(fixture.lane(2, 2)::leads, 4 * SECOND))
          .as("seed %d", seed)
          .isTrue();
    }
  }

  @Test
  void aRepairedLinkIsUsedAgain() {
    start(3, 3);
    cut(0, 1);
    world.runFor(3 * SECOND);
    world.network().heal();
    world.runFor(500 * MILLI);
    world.machine(2).crash();
    assertThat(world.runUntil(() -> !fixture.lane(0, 0).leads(), 3 * SECOND)).isFalse();
  }

  /** Its clock can't be checked, say, because it reaches too few regions. */
  @Test
  void aHomeThatDoesNotKnowTheTimeLeavesItsLaneToAnother() {
    start(3, 3);
    fixture.timeless.add(0);
    world.machines().forEach(SimulatedMachine::crash);
    world.machines().forEach(SimulatedMachine::start);
    assertThat(world.runUntil(fixture.lane(2, 0)::leads, 5 * SECOND)).isTrue();
    assertThat(world.runUntil(fixture.lane(0, 0)::leads, 5 * SECOND)).isFalse();
    fixture.timeless.clear();
    fixture.assertRecovers();
  }

  @Test
  void nothingConfirmedIsLostUnderRandomFaultsBesideABrokenLink() {
    for (int seed = 0; seed < SEEDS; seed++) {
      fixture = new LaneFixture(seed, 3, 3);
      world = fixture.world;
      fixture.assertRecovers();
      int node = seed % 3;
      Runnable oneWay = () -> world.network().cutOneWay(node, (node + 1) % 3);
      RandomLaneFaults faults =
          new RandomLaneFaults(fixture)
              .with(seed % 2 == 0 ? oneWay : () -> cut(node, (node + 1) % 3));
      assertThatCode(faults::run).as("seed %d", seed).doesNotThrowAnyException();
    }
  }

  private void cut(int one, int other) {
    world.network().cutOneWay(one, other);
    world.network().cutOneWay(other, one);
  }
}
