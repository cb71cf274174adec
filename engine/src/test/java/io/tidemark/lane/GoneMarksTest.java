package io.tidemark.lane;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.testkit.world.World;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** What an operator's word may and may not do to lane 0. All times are simulated. */
class GoneMarksTest {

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
  @Test
  void aNodeThatMissedChangesDoesNotGoOnAlone() {
    start(9);
    world.network().isolate(0);
    for (int node : new int[] {0, second, third}) {
      if (node != 0) {
        world.machine(node).crash();
      }
      fixture.away.add(node);
      world.runFor(4 * SECOND);
    }
    fixture.lanes(0).declareGone(Set.of(second, third));
    world.runFor(10 * SECOND);
    assertThat(fixture.lane(0, 0).leads()).isFalse();

    world.network().heal();
    fixture.away.remove(0);
    assertThat(world.runUntil(fixture.lane(0, 0)::leads, 10 * SECOND)).isTrue();
    assertThat(fixture.lane(0, 0).generation()).isZero();
  }

  /** Node 1 learns from node 0 that node 2 runs again, long before node 2 says that it is blank. */
  @Test
  void twoEmptiedHoldersStayOutThoughOneOfThemWasDeclaredGone() {
    start(3);
    world.machine(2).crash();
    world.machine(2).disk().wipe();
    world.runFor(2 * SECOND);
    fixture.lanes(0).declareGone(Set.of(2));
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
  void aNewProcessWhoseReportsHaveNotComeYetIsNotTakenForGone() {
    start(3);
    world.machine(2).kill();
    world.runFor(2 * SECOND);
    var cut =
        world
            .network()
            .drop((from, to, message) -> from == 2 && to == 0 && LaneFixture.isReport(message));
    world.machine(2).start();
    world.runFor(SECOND * 9 / 10);

    fixture.lanes(0).declareGone(Set.of(2));
    cut.cancel();
    world.runFor(2 * SECOND);

    assertThat(world.machine(2).isUp()).isTrue();
    fixture.assertRecovers();
  }

  @Test
  void aHolderThatHasJustStartedDoesNotTakeARunningNodeForGone() {
    start(3);
    world.machine(0).kill();
    world.machine(0).start();

    fixture.lanes(0).declareGone(Set.of(1));

    fixture.assertRecovers();
  }
}
