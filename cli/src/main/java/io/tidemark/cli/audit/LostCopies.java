package io.tidemark.cli.audit;

import io.tidemark.cluster.Settings;
import io.tidemark.history.Boundary;
import io.tidemark.history.Ranges;
import io.tidemark.lane.fenced.LaneEnding;
import io.tidemark.membership.IncompleteWindows;
import io.tidemark.membership.IncompleteWindows.Windows;
import io.tidemark.sort.ExternalSorter;
import io.tidemark.sort.SortKey;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Finds in the archives the copies of entries whose loss was accepted. The cluster keeps the finals
 * of those windows, so a replay of the lanes alone would give less than it serves.
 *
 * <p>An archive has the copies of all lanes. So for those times, its copies are sorted together
 * with the lanes', and the ones without a twin are the lost ones.
 *
 * <p>The entries that begin a lane after a loss, its salvage, have the copies of all lanes too, and
 * some several times. They are sorted out in the same way.
 */
final class LostCopies {
  interface Taker {
    void take(int partition, CopyRow copy) throws IOException;
  }

  /** Takes the copies in one lane's salvage. */
  final class Salvage {
    private final Ranges positions;

    private Salvage(Ranges positions) {
      this.positions = positions;
    }

    boolean hasEntry(long number) {
      return positions.contains(number - 1);
    }

    void take(int partition, byte[] rows, int from, int until) throws IOException {
      for (CopyRow copy = new CopyRow().over(rows, from, until); copy.next(); ) {
        add(partition, copy, true);
      }
    }
  }

  private final Settings settings;
  private final ExternalSorter sorter;
  private final SortKey row = new SortKey();
  private final Map<Integer, ArchiveScan> scans = new TreeMap<>();
  private Ranges times = Ranges.NONE;
  private Ranges salvagedTimes = Ranges.NONE;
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
            if (times.contains(copy.earliest()) && (takesSignals || !copy.isSignal())) {
              add(partition, copy, true);
            }
          };
      scans.put(
          partition,
          new ArchiveScan(source.openFinals(partition, findings), times, settings, visitor));
    }
  }

  /** Call it for every lane before any is read. The endings are the lane's, oldest first. */
  Salvage expectSalvage(List<LaneEnding> endings, LaneEntries entries, WindowSpan wanted)
      throws IOException {
    Ranges positions = Ranges.NONE;
    for (LaneEnding ending : endings) {
      // Each generation uses the numbers after the kept entry again.
      positions = positions.within(0, ending.kept());
      long reachMicros = ending.start().boundary().reachMicros();
      if (ending.start().number() > ending.kept() && reachMicros >= wanted.fromMicros()) {
        positions = positions.with(ending.kept(), ending.start().number());
        long fromMicros =
            entries
                .boundaryAt(ending.kept())
                .map(Boundary::frontierMicros)
                .orElse(Micros.BEGINNING);
        synchronized (this) {
          salvagedTimes = salvagedTimes.with(Math.min(fromMicros, reachMicros), reachMicros + 1);
        }
      }
    }
    return new Salvage(positions);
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
        if (!times.isEmpty() || !salvagedTimes.isEmpty()) {
          for (CopyRow copy = new CopyRow().over(rows, from, until); copy.next(); ) {
            if (times.contains(copy.earliest()) || salvagedTimes.contains(copy.earliest())) {
              add(0, copy, false);
            }
          }
        }
      }
    };
  }

  /** Among equal copies, those of a lane come first. */
  private synchronized void add(int partition, CopyRow copy, boolean mayHaveTwin)
      throws IOException {
    copy.attachTo(row.clear().number(copy.earliest())).flag(mayHaveTwin).number(partition);
    sorter.add(row);
    heldBytes += row.tail().size();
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

  /**
   * The windows that depend on times which neither the lanes nor the archives could give. An
   * archive's incomplete windows were computed without the lost copies, so they count as absent.
   */
  IncompleteWindows stillLacking(IncompleteWindows incomplete) {
    Map<Integer, Windows> lacking = new TreeMap<>();
    scans.forEach(
        (partition, scan) -> {
          Ranges absent = scan.absent().with(incomplete.of(partition).totals());
          lacking.put(partition, Windows.affectedBy(absent.within(times), settings));
        });
    return new IncompleteWindows(Windows.NONE, lacking);
  }
}
