package io.tidemark.lane.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.lane.LaneEntry;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A deposed leader reads its log for another node, just as the new leader replaces its tail. */
class ReadDuringTruncationTest {
  private final World world = new World(1, Cluster.standard(1, Settings.DEFAULTS));
  private Journal journal;
  private JournalLog log;

  @Test
  void aReplacedEntryIsNotGivenTheTermOfItsReplacement() {
    // Too little to cache an entry.
    world.machine(0).setMemoryBudget(8);
    world.boot(
        host -> {
          journal = Journal.open(host);
          log = (JournalLog) journal.log(0);
          return (from, message) -> {};
        });
    world.runFor(Micros.SECOND);
    log.append(1, entry(10));
    log.append(1, entry(11));
    journal.sync(() -> {});
    world.runFor(Micros.SECOND);

    List<String> read = startReading();
    assertThat(read).as("it waits for the disk").isEmpty();
    log.truncateAfter(1);
    log.append(2, entry(20));
    journal.sync(() -> {});
    world.runFor(Micros.SECOND);
    List<String> readAgain = startReading();
    world.runFor(Micros.SECOND);

    assertThat(read).doesNotContain("11 in term 2");
    assertThat(readAgain).containsExactly("10 in term 1", "20 in term 2");
  }

  private List<String> startReading() {
    List<String> read = new ArrayList<>();
    log.readStored(
        0,
        2,
        1 << 20,
        entries ->
            entries.forEach(one -> read.add(one.entry().frontier() + " in term " + one.term())));
    return read;
  }

  private static LaneEntry entry(long frontier) {
    return new LaneEntry(LaneEntry.header(frontier, frontier, 0).toBytes());
  }
}
