package io.tidemark.lane;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Cancellable;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/**
 * Node 0 is backed up while the other two machines are declared gone, before they come back after
 * all, so its backup shows both as gone. It is restored long after all are whole again. All times
 * are simulated.
 */
class BackupWithGoneMarksTest {
  private final LaneFixture fixture = new LaneFixture(1, 3, 3);
  private final World world = fixture.world;

  @Test
  void aRestoredHolderWaitsForTheOnlyOtherCopyOfWhatItConfirmed() {
    SimulatedDisk backup = backUpWhileBothAreGone();
    Cancellable cut = world.network().isolate(2);
    world.runFor(2 * SECOND);
    cut.cancel();
    cut = world.network().isolate(1);

    restore(backup);

    assertThat(fixture.confirmsWithin(0, 5 * SECOND)).isFalse();
    cut.cancel();
    fixture.assertRecovers();
  }

  @Test
  void aRestoredHolderDoesNotTakeItselfForReplaced() {
    SimulatedDisk backup = backUpWhileBothAreGone();
    for (int restart = 0; restart < 2; restart++) {
      world.machine(0).kill();
      world.machine(0).start();
      fixture.awaitWhole();
    }

    restore(backup);

    fixture.assertRecovers();
  }

  private SimulatedDisk backUpWhileBothAreGone() {
    fixture.awaitWhole();
    for (int node : List.of(1, 2)) {
      world.machine(node).crash();
    }
    world.runFor(2 * SECOND);
    fixture.lanes(0).declareGone(Set.of(1, 2));
    world.runFor(SECOND);
    SimulatedDisk backup = world.machine(0).disk().snapshot();

    fixture.believeOnlyOnceCaughtUp = true;
    world.machines().forEach(SimulatedMachine::start);
    fixture.awaitWhole();
    return backup;
  }

  private void restore(SimulatedDisk backup) {
    world.machine(0).crash();
    world.machine(0).disk().rollBackTo(backup);
    world.machine(0).start();
  }
}
