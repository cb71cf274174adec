package io.tidemark.lane;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Cancellable;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** Two processes start under the name of node 1. All times are simulated. */
class TwoStartsTest {
  private static final int REPORT = 0;

  private final LaneFixture fixture = new LaneFixture(1, 3, 3);
  private final World world = fixture.world;
  private final SimulatedMachine machine = world.machine(1);

  @Test
  void theOneThatWinsInItsOwnLaneGoesOnThoughItHasLostInAnother() {
    fixture.assertRecovers();
    world.onHalt((node, reason, cause) -> assertThat(reason).contains("Another process"));
    machine.crash();
    Cancellable ownLane = cutOffLane(1);
    Cancellable lastLane = cutOffLane(2);
    machine.start();
    world.runFor(SECOND);

    // The second overtakes the first in lane 0.
    machine.replace();
    ownLane.cancel();
    machine.start();
    world.runFor(SECOND);

    // The first overtakes the second in lane 1, before it hears of that.
    Cancellable firstLane = cutOffLane(0);
    world.runFor(SECOND / 2);
    machine.wakeReplaced(other -> true);
    world.runFor(SECOND);
    firstLane.cancel();
    world.runFor(SECOND);
    lastLane.cancel();
    machine.wakeReplaced(other -> false);
    world.runFor(SECOND);

    assertThat(machine.isUp()).as("the second runs").isFalse();
    assertThat(machine.isReplacedProcessAlive()).as("the first runs").isTrue();
    machine.wakeReplaced(other -> true);
    world.runFor(3 * SECOND);
    world.network().isolate(2);
    world.runFor(SECOND);
    assertThat(fixture.confirmsWithin(0, 3 * SECOND)).as("it makes a quorum with node 0").isTrue();
  }

  @Test
  void itAlsoGoesOnIfItHearsOfThatOnlyAfterItHasLearntEveryLane() {
    fixture.assertRecovers();
    world.onHalt((node, reason, cause) -> assertThat(reason).contains("Another process"));
    machine.crash();
    Cancellable ownLane = cutOffLane(1);
    Cancellable lastLane = cutOffLane(2);
    machine.start();
    world.runFor(SECOND);

    // The second claims above the first in lane 0, but nobody hears of that yet.
    machine.replace();
    ownLane.cancel();
    world.runFor(SECOND / 2);
    Cancellable unheard = loseTheClaimInLane0();
    machine.start();
    world.runFor(SECOND);

    // The first overtakes the second in lane 1, and learns every lane.
    machine.wakeReplaced(other -> true);
    unheard.cancel();
    lastLane.cancel();
    world.runFor(5 * SECOND);

    // The second's claim arrives, and then it hears that it has lost.
    ownLane = cutOffLane(1);
    machine.wakeReplaced(other -> false);
    world.runFor(SECOND / 2);
    ownLane.cancel();
    world.runFor(SECOND);
    assertThat(machine.isUp()).as("the second runs").isFalse();

    machine.wakeReplaced(other -> true);
    world.runFor(3 * SECOND);
    assertThat(machine.isReplacedProcessAlive()).as("the first runs").isTrue();
    world.network().isolate(2);
    world.runFor(SECOND);
    assertThat(fixture.confirmsWithin(0, 3 * SECOND)).as("it makes a quorum with node 0").isTrue();
  }

  /** A process's first report in a lane is its claim. Nothing of it is heard from then on. */
  private Cancellable loseTheClaimInLane0() {
    AtomicBoolean hasClaimed = new AtomicBoolean();
    return world
        .network()
        .drop(
            (from, to, message) -> {
              if (from != 1 || !LaneFixture.isAbout(0, message)) {
                return LaneFixture.isOnDetour(message);
              }
              hasClaimed.compareAndSet(false, message[2] == REPORT);
              return hasClaimed.get();
            });
  }

  private Cancellable cutOffLane(int lane) {
    return world
        .network()
        .drop((from, to, message) -> (from == 1 || to == 1) && LaneFixture.isAbout(lane, message));
  }
}
