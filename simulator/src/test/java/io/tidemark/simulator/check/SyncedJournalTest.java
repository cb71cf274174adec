package io.tidemark.simulator.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.history.History;
import io.tidemark.lane.LaneEntry;
import io.tidemark.lane.store.Journal;
import io.tidemark.recovery.folder.OpenFolder;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A lane of many chunks, which has been searched while it grew. */
class SyncedJournalTest {
  private static final int LAST = 1_500;
  private static final int RECENT = LAST - 50;

  private final World world = new World(1, Cluster.standard(1, Settings.DEFAULTS));
  private final SimulatedDisk disk = world.machine(0).disk();
  private final SyncedJournal synced = new SyncedJournal(disk);
  private Journal journal;

  @BeforeEach
  void fill() {
    world.boot(
        host -> {
          journal = OpenFolder.open(host, History.open(host), 16 << 10, List.of()).journal();
          return (from, message) -> {};
        });
    for (long number = 1; number <= LAST; number++) {
      journal.log(0).append(1, entry(number));
      journal.log(0).committed(number);
      journal.sync(() -> {});
      world.runFor(5 * Micros.MILLI);
      if (number % 500 == 0) {
        assertThat(synced.has(0, number - 50, entry(number - 50))).isTrue();
      }
    }
    world.runFor(Micros.SECOND);
  }

  @Test
  void entriesAreFoundInChunksThoughTheirBytesAreNot() {
    assertThat(disk.hasSynced(entry(100).bytes())).isFalse();
    assertFound(0, 100, entry(100), true);
  }

  @Test
  void anEntryCountsOnlyWithItsOwnLaneNumberAndBytes() {
    assertFound(0, RECENT, entry(RECENT + 1), false);
    assertFound(1, RECENT, entry(RECENT), false);
  }

  @Test
  void anEntryCountsOnlyOnceItIsSynced() {
    journal.log(0).append(1, entry(LAST + 1));
    assertFound(0, LAST + 1, entry(LAST + 1), false);
    journal.sync(() -> {});
    world.runFor(Micros.SECOND);
    assertFound(0, LAST + 1, entry(LAST + 1), true);
  }

  @Test
  void anEntryNoLongerCountsOnceItsChunkIsLost() {
    assertFound(0, 100, entry(100), true);
    disk.lose("history/lane-0/0/");
    assertFound(0, 100, entry(100), false);
  }

  private void assertFound(int lane, long number, LaneEntry entry, boolean expected) {
    assertThat(synced.has(lane, number, entry)).isEqualTo(expected);
    if (expected || number != RECENT) {
      assertThat(
              synced.hasEntry(
                  lane, entry.reachMicros(), found -> Arrays.equals(found.bytes(), entry.bytes())))
          .as("by its bytes")
          .isEqualTo(expected);
    }
  }

  private static LaneEntry entry(long number) {
    return new LaneEntry(LaneEntry.header(number, 0, number * number, 0).toBytes());
  }
}
