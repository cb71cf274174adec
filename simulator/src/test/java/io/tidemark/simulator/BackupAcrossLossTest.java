package io.tidemark.simulator;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.history.Ranges;
import io.tidemark.host.Disk;
import io.tidemark.host.SizeLimit;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.time.Cancellable;
import java.io.IOException;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A backup takes long, and a loss is accepted between its first file and its last. */
@Tag("slow")
class BackupAcrossLossTest extends LossStories {
  @ParameterizedTest
  @ValueSource(
      strings = {"lanes", "lanes|history", "history", "losses", "losses|history", "losses|lanes"})
  void finalsFromBeforeTheBackupStayFinal(String readFirst) throws IOException {
    Predicate<String> isEarly = path -> path.matches("(" + readFirst + ")/.*");
    Predicate<String> isLast = isEarly.negate().and(path -> path.startsWith("history/"));
    // A snapshot has only the chunks that a checkpoint has synced.
    boot(3, 4 << 10, SizeLimit::usual);
    long window = save(0, "before", 7);
    world.runFor(20 * SECOND);
    world.machine(1).crash();
    world.machine(2).crash();
    world.runFor(3 * SECOND);
    SimulatedDisk early = world.machine(0).disk().snapshot(isEarly);
    loseAndAccept(1, 2);
    Ranges lost = incomplete().totals();
    saveForAWhile("after");
    SimulatedDisk backup = world.machine(0).disk().snapshot(isEarly.or(isLast).negate());
    saveForAWhile("last");
    copy(early, backup);
    copy(world.machine(0).disk().snapshot(isLast), backup);

    restoreFrom(backup);

    assertThat(incomplete().pairs().firstFrom(0)).isGreaterThan(window + 5 * SECOND);
    assertThat(lost.isEmpty()).isFalse();
    assertThat(lost.without(incomplete().totals()).list()).as("no longer incomplete").isEmpty();
    assertThat(finalSum(window)).isEqualTo(7);
    assertThatNewEventsBecomeFinal(0);
  }

  /** Elections raise the terms too, in a first generation and in a later one. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failoversDuringABackupAreNotTakenForALoss(boolean hasHadALoss) throws IOException {
    boot(3, 4 << 10, SizeLimit::usual);
    if (hasHadALoss) {
      loseAndAccept(1, 2);
      awaitEndOfLoss();
    }
    Predicate<String> isEarly = path -> path.matches("(lanes|members)/.*");
    world.runFor(5 * SECOND);
    SimulatedDisk early = world.machine(0).disk().snapshot(isEarly);
    for (int flap = 0; flap < 12; flap++) {
      Cancellable cut = world.network().isolate(1);
      world.runFor(3 * SECOND);
      cut.cancel();
      world.runFor(5 * SECOND);
    }
    long window = save(0, "after the failovers", 7);
    world.runFor(SECOND);
    saveForAWhile("last");
    SimulatedDisk backup = world.machine(0).disk().snapshot(isEarly.negate());
    copy(early, backup);

    restoreFrom(backup);

    assertThat(finalSum(window)).isEqualTo(7);
  }

  private void restoreFrom(SimulatedDisk backup) {
    world.machines().forEach(SimulatedMachine::crash);
    world.machine(0).disk().restoreFiles(backup);
    world.machine(0).start();
    empty(1);
    empty(2);
    world.runFor(8 * SECOND);
    runTheCommand(Set.of(), 9);
    awaitWhole();
  }

  private void saveForAWhile(String name) {
    for (int second = 0; second < 13; second++) {
      save(second % nodes.length, name + second, 1);
      world.runFor(SECOND);
    }
  }

  private static void copy(SimulatedDisk from, SimulatedDisk to) throws IOException {
    for (String path : from.paths()) {
      try (Disk.File source = from.open(path);
          Disk.File target = to.open(path)) {
        byte[] bytes = new byte[(int) from.size(path)];
        source.read(0, bytes, 0, bytes.length);
        target.write(0, bytes, 0, bytes.length);
        target.sync();
      }
    }
  }
}
