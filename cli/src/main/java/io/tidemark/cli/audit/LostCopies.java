package io.tidemark.cli.audit;

import io.tidemark.cluster.Settings;
import io.tidemark.history.Ranges;
import io.tidemark.membership.IncompleteWindows;
import io.tidemark.membership.IncompleteWindows.Windows;
import io.tidemark.sort.ExternalSorter;
import io.tidemark.sort.SortKey;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Finds in the archives the copies of entries whose loss was accepted. The cluster keeps the finals
 * of those windows, so a replay of the lanes alone would give less than it serves.
 *
 * <p>An archive has the copies of all lanes. So for those times, its copies are sorted together
 * with the lanes', and the ones without a twin are the lost ones.
 */
final class LostCopies {
  interface Taker {
    void take(int partition, CopyRow copy) throws IOException;
  }

  private final Settings settings;
  private final ExternalSorter sorter;
  private final SortKey row = new SortKey();
  private final Map<Integer, ArchiveScan> scans = new TreeMap<>();
  private Ranges times = Ranges.NONE;
  private long heldBytes;
  private long found;

  LostCopies(Settings settings, Path scratch) {
    this.settings = settings;
    sorter = new ExternalSorter(scratch, ParallelJobs.BUDGET_BYTES);
  }

  /** Begins to look for those of these partitions whose {@code earliest} is {@code wanted}. */
  void open(
      AuditSource source,
      WindowSpan wanted,
      Set<Integer> partitions,
      boolean takesSignals,
      AuditFindings findings)
      throws IOException {
    times = source.losses().missingFromLanes().within(wanted.fromMicros(), wanted.toMicros());
    for (int partition : times.isEmpty() ? Set.<Integer>of() : partitions) {
      ArchiveScan.Visitor visitor =
          copy -> {
            if (takesSignals || !copy.isSignal()) {
              add(partition, copy, true);
            }
          };
      scans.put(
          partition,
          new ArchiveScan(source.openFinals(partition, findings), times, settings, visitor));
    }
  }

  /** Where their {@code earliest} may lie. */
  Ranges times() {
    return times;
  }

  Collection<ArchiveScan> scans() {
    return scans.values();
  }

  /** Is shown the copies that the lanes have. */
  HistoryReplay.LaneWatcher watcher() {
    return new HistoryReplay.LaneWatcher() {
      @Override
      public void copies(byte[] rows, int from, int until) throws IOException {
        if (!times.isEmpty()) {
          for (CopyRow copy = new CopyRow().over(rows, from, until); copy.next(); ) {
            add(0, copy, false);
          }
        }
      }
    };
  }

  /** Among equal copies, those of a lane come first. */
  private void add(int partition, CopyRow copy, boolean isArchived) throws IOException {
    if (times.contains(copy.earliest())) {
      synchronized (this) {
        copy.attachTo(row.clear().number(copy.earliest())).flag(isArchived).number(partition);
        sorter.add(row);
        heldBytes += row.tail().size();
      }
    }
  }

  long heldBytes() {
    return heldBytes;
  }

  long found() {
    return found;
  }

  /** Gives those before a time that all lanes and archives have been read up to. */
  void release(long beforeMicros, Taker taker) throws IOException {
    heldBytes = 0;
    byte[] previous = {};
    ExternalSorter.Source sorted = sorter.sorted();
    for (byte[] next = sorted.next(); next != null; next = sorted.next()) {
      int tailAt = next.length - 1 - Long.BYTES;
      byte[] head = Arrays.copyOf(next, tailAt);
      var tail = new SortKey.Fields(Arrays.copyOfRange(next, tailAt, next.length));
      CopyRow copy = CopyRow.attachedTo(head);
      if (copy.earliest() >= beforeMicros) {
        sorter.add(next);
        heldBytes += next.length;
      } else if (tail.flag() && !Arrays.equals(head, previous)) {
        taker.take((int) tail.number(), copy);
        found++;
      }
      previous = head;
    }
  }

  /** The windows that depend on times which neither the lanes nor the archives could give. */
  IncompleteWindows stillLacking() {
    Map<Integer, Windows> lacking = new TreeMap<>();
    scans.forEach(
        (partition, scan) ->
            lacking.put(partition, Windows.affectedBy(scan.absent().within(times), settings)));
    return new IncompleteWindows(Windows.NONE, lacking);
  }
}
