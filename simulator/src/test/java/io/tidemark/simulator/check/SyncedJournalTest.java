package io.tidemark.simulator.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.lane.LaneEntry;
import io.tidemark.lane.store.Journal;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A journal of over a hundred packed segments, which has been searched while it grew. */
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
          journal = Journal.open(host, 1 << 10);
          return (from, message) -> {};
        });
    for (long number = 1; number <= LAST; number++) {
      journal.log(0).append(1, entry(number));
      journal.sync(() -> {});
      world.runFor(5 * Micros.MILLI);
      if (number % 500 == 0) {
        assertThat(synced.hasPackedLately(0, number - 50, entry(number - 50))).isTrue();
      }
    }
    world.runFor(Micros.SECOND);
  }

  @Test
  void theQuickSearchReadsOnlyTheNewestSegments() {
    assertThat(disk.hasSynced(entry(RECENT).bytes()))
        .as("found by its bytes, though packed")
        .isFalse();
    assertThat(synced.hasPackedLately(0, RECENT, entry(RECENT))).isTrue();
    assertThat(synced.hasPackedLately(0, 100, entry(100))).isFalse();
    assertThat(synced.hasPacked(0, 100, entry(100))).isTrue();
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
  void anEntryNoLongerCountsOnceAnOlderSegmentIsBroken() {
    assertFound(0, RECENT, entry(RECENT), true);
    String path = "lanes/0000000002.idle";
    // The file holds two copies.
    disk.corrupt(path, 5);
    disk.corrupt(path, disk.size(path) - 5);
    assertFound(0, RECENT, entry(RECENT), false);
  }

  private void assertFound(int lane, long number, LaneEntry entry, boolean expected) {
    assertThat(synced.hasPackedLately(lane, number, entry)).as("quickly").isEqualTo(expected);
    assertThat(synced.hasPacked(lane, number, entry)).as("in full").isEqualTo(expected);
  }

  private static LaneEntry entry(long number) {
    return new LaneEntry(LaneEntry.header(number, 0, number * number, 0).toBytes());
  }
}
