package io.tidemark.lane;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Cancellable;
import org.junit.jupiter.api.Test;

/** A process hangs after it has claimed an incarnation, and before it is admitted. */
class UnfinishedClaimTest {
  private final LaneFixture fixture = new LaneFixture(1, 3, 3);
  private final World world = fixture.world;
  private final SimulatedMachine machine = world.machine(1);

  UnfinishedClaimTest() {
    fixture.assertRecovers();
    Cancellable noReports =
        world.network().drop((from, to, message) -> LaneFixture.isReport(message) && to == 1);
    machine.crash();
    machine.start();
    world.runFor(SECOND);
    machine.replace();
    noReports.cancel();
    machine.start();
    fixture.assertRecovers();
  }

  @Test
  void itDoesNotOustItsReplacementOnTheWordOfOneHolder() {
    Cancellable noDetours =
        world.network().drop((from, to, message) -> LaneFixture.isOnDetour(message));
    machine.wakeReplaced(other -> other == 2);
    world.runFor(2 * SECOND);
    machine.endReplaced();
    noDetours.cancel();
    world.runFor(SECOND);
    assertThat(machine.isUp()).as("the replacement runs").isTrue();
    fixture.assertRecovers();
  }

  @Test
  void itGoesOnOnceAllHoldersHaveAnsweredItAgain() {
    machine.crash();
    machine.wakeReplaced(other -> true);
    world.runFor(3 * SECOND);
    world.network().isolate(2);
    world.runFor(SECOND);
    assertThat(fixture.confirmsWithin(0, 3 * SECOND)).as("it makes a quorum with node 0").isTrue();
  }
}
