package io.tidemark.lane.store;

import io.tidemark.host.Counter;
import io.tidemark.host.Disk;
import io.tidemark.host.Host;
import io.tidemark.host.Worker;
import io.tidemark.time.Micros;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads, writes and deletes a node's {@link HistoryFile}s, and keeps its {@link LaneCopy}s in step
 * with them. It also reads them all again and again, so that damage is found while other copies are
 * sound. A damaged file is replaced by its sound parts, which leaves a gap like any other.
 */
final class HistoryFiles {
  private static final Logger LOG = LoggerFactory.getLogger(HistoryFiles.class);
  private static final int SCRUB_STEP_BYTES = 1 << 20;
  private static final long FAST_PAUSE_MICROS = 20 * Micros.MILLI;
  private static final long SLOW_PAUSE_MICROS = 2 * Micros.SECOND;

  private final Host host;
  private final Disk disk;
  private final TreeMap<Integer, LaneCopy> copies;

  /** Reads and deletions share a queue, so that no file goes while a read of it is waiting. */
  private final ReadBatcher reading;

  private final Worker writing;
  private final Set<HistoryFile> salvaging = new HashSet<>();
  private final Set<HistoryFile> deleting = new HashSet<>();
  private long scrubPauseMicros = FAST_PAUSE_MICROS;

  /** The map is the journal's own, and gains lanes as they come. */
  HistoryFiles(Host host, TreeMap<Integer, LaneCopy> copies, ReadBatcher reading) {
    this.host = host;
    this.copies = copies;
    this.reading = reading;
    disk = host.disk();
    writing = host.worker("history", host.loop());
    scrub(0, 0);
  }

  /** The list is empty if the first entry is damaged, or the disk can't be read just now. */
  void read(
      HistoryFile file, long after, long upTo, int maxBytes, Consumer<List<StoredEntry>> done) {
    reading.read(
        maxBytes,
        () -> file.read(disk, after, upTo, maxBytes),
        entries -> {
          if (entries.isEmpty()) {
            salvage(file);
          }
          done.accept(entries);
        },
        () -> done.accept(List.of()));
  }

  /** Calls back with whether the entries are now on the disk, and part of the copy. */
  void write(int lane, long after, List<StoredEntry> entries, Consumer<Boolean> done) {
    if (deleting.stream().anyMatch(old -> old.lane() == lane && old.range().after() == after)) {
      // The new file could get the name of one that is about to be deleted.
      done.accept(false);
      return;
    }
    writing.attempt(
        () -> HistoryFile.write(disk, lane, after, entries),
        file -> {
          copies.get(lane).add(file);
          done.accept(true);
        },
        error -> done.accept(false));
  }

  /**
   * Takes the file out of its copy at once, unless it is being salvaged. If it can't be deleted,
   * the next start finds it again.
   */
  void delete(HistoryFile file) {
    if (salvaging.contains(file)) {
      return;
    }
    copies.get(file.lane()).drop(file);
    deleting.add(file);
    reading.attempt(
        () -> {
          disk.delete(file.path());
          return null;
        },
        nothing -> deleting.remove(file),
        error -> deleting.remove(file));
  }

  private void salvage(HistoryFile file) {
    LaneCopy copy = copies.get(file.lane());
    if (!file.equals(copy.fileWith(file.first().number())) || !salvaging.add(file)) {
      return;
    }
    LOG.warn("{} is damaged. What it has lost is fetched again.", file.path());
    writing.attempt(
        () -> file.salvage(disk),
        pieces -> {
          salvaging.remove(file);
          if (!pieces.contains(file)) {
            long sound = pieces.stream().mapToLong(piece -> piece.range().size()).sum();
            host.counters().add(Counter.ENTRIES_REPAIRED, file.range().size() - sound);
            delete(file);
            pieces.forEach(copy::add);
          }
        },
        error -> salvaging.remove(file));
  }

  /** Checks the next entries after that one, in that lane or a later one. */
  private void scrub(int lane, long after) {
    for (Map.Entry<Integer, LaneCopy> copy : copies.tailMap(lane).entrySet()) {
      long checked = copy.getKey() == lane ? after : 0;
      HistoryFile file = copy.getValue().fileAfter(checked);
      if (file != null) {
        long from = Math.max(checked, file.range().after());
        read(
            file,
            from,
            file.range().upTo(),
            SCRUB_STEP_BYTES,
            entries -> scrubSoon(file.lane(), from + Math.max(1, entries.size())));
        return;
      }
    }
    scrubPauseMicros = SLOW_PAUSE_MICROS;
    scrubSoon(0, 0);
  }

  private void scrubSoon(int lane, long after) {
    host.loop().schedule(scrubPauseMicros, () -> scrub(lane, after));
  }
}
