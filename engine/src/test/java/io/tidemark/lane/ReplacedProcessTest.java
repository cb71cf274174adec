package io.tidemark.lane;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Cancellable;
import org.junit.jupiter.api.Test;

/**
 * Two live processes with one name. Lane 0 is held by nodes 0, 1 and 2. All times are simulated.
 */
class ReplacedProcessTest {
  private final LaneFixture fixture = new LaneFixture(1, 3, 3);
  private final World world = fixture.world;
  private final SimulatedMachine replaced = world.machine(1);

  ReplacedProcessTest() {
    fixture.assertRecovers();
    replaced.replace();
    replaced.start();
  }

  @Test
  void itIsNotHeardAndStops() {
    fixture.assertRecovers();
    leaveNodeTwoBehind();
    assertThatTheOldProcessGetsNowhere();
  }

  @Test
  void aRestartDoesNotMakeAHolderForget() {
    fixture.assertRecovers();
    for (int node : new int[] {0, 2}) {
      world.machine(node).crash();
    }
    // Now nobody runs that has heard the new process, except that itself.
    world.network().isolate(1);
    world.machines().forEach(SimulatedMachine::start);
    world.runFor(SECOND);
    world.network().heal();
    replaced.wakeReplaced(other -> true);
    assertThat(world.runUntil(() -> !replaced.isReplacedProcessAlive(), SECOND)).isTrue();
  }

  @Test
  void restartedHoldersRememberEvenIfTheNewProcessCannotRemindThem() {
    fixture.assertRecovers();
    replaced.pause();
    for (int node : new int[] {0, 2}) {
      world.machine(node).crash();
    }
    // What the new process has already sent must not reach them either.
    world.runFor(SECOND);
    world.machine(0).start();
    world.machine(2).start();
    world.runFor(SECOND);
    replaced.wakeReplaced(other -> true);
    assertThat(world.runUntil(() -> !replaced.isReplacedProcessAlive(), SECOND)).isTrue();
  }

  @Test
  void anEmptiedHolderLearnsFromTheThirdWhichProcessIsTheNewer() {
    fixture.assertRecovers();
    world.machine(2).crash();
    world.machine(2).disk().wipe();
    replaced.wakeReplaced(other -> other == 2);
    Cancellable noDetours =
        world.network().drop((from, to, message) -> LaneFixture.isOnDetour(message));
    // What the new process has already sent must not reach it either.
    world.runFor(200 * MILLI);
    world.machine(2).start();
    assertThat(world.runUntil(() -> !replaced.isReplacedProcessAlive(), 3 * SECOND)).isTrue();
    replaced.endReplaced();
    noDetours.cancel();
    fixture.assertRecovers();
  }

  @Test
  void startsThatFailDoNotStopALaterOne() {
    for (long life = 0; life < 500 * MILLI; life += 25 * MILLI) {
      world.runFor(life);
      replaced.crash();
      replaced.disk().wipe();
      replaced.start();
    }
    fixture.assertRecovers();
  }

  private void leaveNodeTwoBehind() {
    world.network().isolate(2);
    world.runFor(2 * SECOND);
    world.machine(0).pause();
    replaced.pause();
    world.runFor(SECOND);
    world.network().heal();
    world.network().isolate(0);
  }

  private void assertThatTheOldProcessGetsNowhere() {
    replaced.wakeReplaced(other -> other == 2);
    for (int lane = 0; lane < 3; lane++) {
      assertThat(fixture.confirmsWithin(lane, 2 * SECOND)).as("lane %d", lane).isFalse();
    }
    assertThat(replaced.isReplacedProcessAlive()).isFalse();
    replaced.endReplaced();
    world.network().heal();
    world.machines().forEach(SimulatedMachine::resume);
    fixture.assertRecovers();
  }
}
