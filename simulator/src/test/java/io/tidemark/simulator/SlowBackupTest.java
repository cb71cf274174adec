package io.tidemark.simulator;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.host.Disk;
import io.tidemark.host.Tuning;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.SimulatedMachine;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A backup of running nodes takes longer than {@code keep}, so its folders are far apart. */
@Tag("slow")
class SlowBackupTest extends LossStories {
  private static final Tuning SMALL =
      size ->
          switch (size) {
            case RECENT_HISTORY_MARGIN_SECONDS -> 1;
            case ARCHIVE_SEGMENT_BYTES -> 256;
            default -> size.usual();
          };

  @ParameterizedTest
  @CsvSource({"1, true", "1, false", "3, true", "3, false"})
  void itIsRestored(int size, boolean changesComeFirst) throws IOException {
    boot(size, 4 << 10, SMALL, Map.of("horizon", "1s", "partitions", "2", "keep", "60s"));
    pay(20);
    List<SimulatedDisk> backups = copy(changesComeFirst);
    long copiedAtMicros = world.nowMicros();
    pay(150);
    world.runFor(SECOND);
    long window = save(0, "last", 7);
    world.runFor(5 * SECOND);
    List<SimulatedDisk> later = copy(!changesComeFirst);

    for (SimulatedMachine machine : world.machines()) {
      machine.crash();
      machine.disk().restoreFiles(merged(backups.get(machine.node()), later.get(machine.node())));
      machine.start();
    }
    world.runFor(5 * SECOND);
    runTheCommand(Set.of(), 1);
    awaitWhole();

    assertThatNewEventsBecomeFinal(0);
    if (changesComeFirst) {
      assertThat(finalSum(window)).isEqualTo(7);
      assertThat(records().lostStatements().times().contains(copiedAtMicros + SECOND)).isTrue();
    }
  }

  /** Either each node's record of the changes, or all else. */
  private List<SimulatedDisk> copy(boolean changes) {
    return world.machines().stream()
        .map(one -> one.disk().snapshot(path -> path.startsWith("members/") == changes))
        .toList();
  }

  private static SimulatedDisk merged(SimulatedDisk first, SimulatedDisk second)
      throws IOException {
    for (String path : second.paths()) {
      byte[] bytes = new byte[(int) second.size(path)];
      try (Disk.File from = second.open(path);
          Disk.File to = first.open(path)) {
        from.read(0, bytes, 0, bytes.length);
        to.write(0, bytes, 0, bytes.length);
        to.sync();
      }
    }
    return first;
  }

  private void pay(int seconds) {
    for (int second = 0; second < seconds; second++) {
      world.runFor(SECOND);
      save(second % nodes.length, "at-" + world.nowMicros(), 1);
    }
  }
}
