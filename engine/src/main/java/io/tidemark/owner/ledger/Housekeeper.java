package io.tidemark.owner.ledger;

import io.tidemark.owner.archive.ArchiveWriter;
import io.tidemark.owner.archive.Gaps;
import io.tidemark.owner.archive.Page;
import io.tidemark.owner.archive.PageView;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.List;

/**
 * Frees a shard's memory: what is stored and old, and under pressure whatever the disk can hold.
 */
public final class Housekeeper {
  /** Most resends and most reads come within this, and then need no disk. */
  private static final long LINGER_MICROS = 3 * Micros.SECOND;

  private static final int LEAST_PAGES_AT_ONCE = 6;
  private static final int MOST_PAGES_AT_ONCE = 512;

  private final Ledger ledger;
  private final Jobs jobs;
  private final Station station;
  private final ArchiveWriter writer;
  private boolean writingPages;
  private boolean spillingIds;
  private boolean savingGaps;
  private Gaps savedGaps;
  private long retryAt = Long.MIN_VALUE;

  public Housekeeper(Ledger ledger, Jobs jobs, Station station, ArchiveWriter writer) {
    this.ledger = ledger;
    this.jobs = jobs;
    this.station = station;
    this.writer = writer;
  }

  /** {@code usage} is that of all the node's shards. */
  public void tidy(Usage usage) {
    long budget = station.host.memoryBudget();
    boolean mayLinger = usage.ids() + usage.windows() <= budget * 0.9;
    long lingersFrom = ledger.settings.windowOf(ledger.frontier - LINGER_MICROS);
    releaseBefore(Math.min(ledger.storedBefore, mayLinger ? lingersFrom : Micros.NEVER));
    if (ledger.storedBefore > Micros.BEGINNING) {
      ledger.expireBefore(ledger.storedBefore - ledger.reach.remembered());
    }
    if (!savingGaps && !ledger.gaps.equals(savedGaps) && station.loop.now() >= retryAt) {
      saveGaps(ledger.gaps);
    }
    if (!writingPages && station.loop.now() >= retryAt) {
      writePages(usage.hasTooManyWindows(budget));
    }
    if (usage.hasTooManyIds(budget) && !spillingIds && station.loop.now() >= retryAt) {
      spillIds(usage.ids() + usage.windows() - budget);
    }
  }

  private void saveGaps(Gaps gaps) {
    savingGaps = true;
    jobs.run(
        Jobs.Line.WRITE,
        () -> writer.saveGaps(gaps),
        saved -> {
          savingGaps = false;
          if (!saved) {
            retryLater();
            return;
          }
          savedGaps = gaps;
          if (!ledger.gaps.equals(gaps)) {
            saveGaps(ledger.gaps);
          }
        });
  }

  private void releaseBefore(long time) {
    if (time > ledger.releasedBefore) {
      for (Window window : ledger.windows.subMap(ledger.releasedBefore, time).values()) {
        window.finals = null;
        evict(window.pages);
      }
      ledger.releasedBefore = time;
    }
  }

  private void evict(List<PageSlot> slots) {
    List<Page> pages =
        slots.stream().filter(slot -> slot.page != null).map(ledger.pages::evict).toList();
    jobs.afterRunning(() -> ledger.pages.recycle(pages));
  }

  /**
   * Writes pages as they fill. If all shards wrote a whole window when it ended, the lanes' syncs
   * would queue behind them once a second.
   */
  private void writePages(boolean thenEvict) {
    List<PageSlot> slots = new ArrayList<>();
    for (Window window :
        ledger.windows.tailMap(ledger.totalsFinalBefore(), true).descendingMap().values()) {
      for (PageSlot slot : window.pages) {
        if (slot.page != null
            && slot != window.filling
            && (thenEvict || slot.extent == null)
            && slots.size() < MOST_PAGES_AT_ONCE) {
          slots.add(slot);
        }
      }
    }
    if (slots.size() < (thenEvict ? 1 : LEAST_PAGES_AT_ONCE)) {
      return;
    }
    List<PageView> views = slots.stream().map(PageSlot::view).toList();
    writingPages = true;
    jobs.run(
        Jobs.Line.WRITE,
        () -> writer.writeAhead(views),
        extents -> {
          writingPages = false;
          if (extents == null) {
            retryLater();
            return;
          }
          for (int i = 0; i < slots.size(); i++) {
            slots.get(i).extent = extents.get(i);
          }
          if (thenEvict) {
            evict(slots);
          }
        });
  }

  private void spillIds(long excess) {
    int table = ledger.ids.nextToSpill();
    if (table < 0) {
      return;
    }
    int bytes = ledger.ids.spillBytes(table);
    spillingIds = true;
    jobs.run(
        Jobs.Line.WRITE,
        () -> writer.scratch(bytes),
        place -> {
          spillingIds = false;
          if (place == null) {
            retryLater();
            return;
          }
          ledger.ids.spill(table, place);
          if (excess > bytes) {
            spillIds(excess - bytes);
          }
        });
  }

  private void retryLater() {
    retryAt = station.loop.now() + Micros.SECOND;
  }

  public static Usage usageOf(Ledger ledger) {
    long windows =
        ledger.pages.memoryBytes() + ledger.resultBytes(ledger.releasedBefore, Micros.NEVER);
    long stored = ledger.resultBytes(ledger.releasedBefore, ledger.storedBefore);
    for (Window window :
        ledger
            .windows
            .subMap(ledger.releasedBefore, Math.max(ledger.releasedBefore, ledger.storedBefore))
            .values()) {
      for (PageSlot slot : window.pages) {
        stored += slot.memoryBytes;
      }
    }
    return new Usage(ledger.ids.heapBytes(), windows, windows - stored);
  }
}
