package io.tidemark.owner.state;

import io.tidemark.host.Timing;
import io.tidemark.owner.archive.ArchiveGaps;
import io.tidemark.owner.archive.ArchiveWriter;
import io.tidemark.owner.archive.EventPage;
import io.tidemark.owner.archive.PageView;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.List;

/**
 * Frees a shard's memory: what is stored and old, and under pressure whatever the disk can hold.
 */
public final class MemoryEvictor {
  /** Most resends and most reads come within this, and then need no disk. */
  private static final long LINGER_MICROS = Timing.FAILOVER_MICROS + Timing.REFRESH_MICROS;

  private static final int MIN_PAGES_AT_ONCE = 6;
  private static final int MAX_PAGES_AT_ONCE = 512;

  private final PartitionState state;
  private final ShardJobs jobs;
  private final ShardContext context;
  private final ArchiveWriter writer;
  private boolean writingPages;
  private boolean spillingIds;
  private boolean savingGaps;
  private ArchiveGaps savedGaps;
  private long retryAtMicros = Long.MIN_VALUE;

  public MemoryEvictor(
      PartitionState state, ShardJobs jobs, ShardContext context, ArchiveWriter writer) {
    this.state = state;
    this.jobs = jobs;
    this.context = context;
    this.writer = writer;
  }

  /** {@code usage} is that of all the node's shards. */
  public void evict(ShardMemoryUsage usage) {
    long budget = context.host.memoryBudget();
    boolean mayLinger = usage.idBytes() + usage.windowBytes() <= budget * 0.9;
    long lingersFrom = state.settings.windowOf(state.frontier - LINGER_MICROS);
    releaseBefore(Math.min(state.storedBeforeMicros, mayLinger ? lingersFrom : Micros.NEVER));
    if (state.storedBeforeMicros > Micros.BEGINNING) {
      state.expireBefore(state.storedBeforeMicros - state.influence.rememberedMicros());
    }
    if (!savingGaps && !state.gaps.equals(savedGaps) && context.loop.nowMicros() >= retryAtMicros) {
      saveGaps(state.gaps);
    }
    if (!writingPages && context.loop.nowMicros() >= retryAtMicros) {
      writePages(usage.hasTooManyWindows(budget));
    }
    if (usage.hasTooManyIds(budget) && !spillingIds && context.loop.nowMicros() >= retryAtMicros) {
      spillIds(usage.idBytes() + usage.windowBytes() - budget);
    }
  }

  private void saveGaps(ArchiveGaps gaps) {
    savingGaps = true;
    jobs.run(
        ShardJobs.Line.WRITE,
        () -> writer.saveGaps(gaps),
        saved -> {
          savingGaps = false;
          if (!saved) {
            retryLater();
            return;
          }
          savedGaps = gaps;
          if (!state.gaps.equals(gaps)) {
            saveGaps(state.gaps);
          }
        });
  }

  private void releaseBefore(long timeMicros) {
    if (timeMicros > state.releasedBeforeMicros) {
      for (WindowState window :
          state.windows.subMap(state.releasedBeforeMicros, timeMicros).values()) {
        window.finals = null;
        evict(window.pages);
      }
      state.releasedBeforeMicros = timeMicros;
    }
  }

  private void evict(List<PageSlot> slots) {
    List<EventPage> pages =
        slots.stream().filter(slot -> slot.page != null).map(state.pages::evict).toList();
    jobs.afterRunning(() -> state.pages.recycle(pages));
  }

  /**
   * Writes pages as they fill. If all shards wrote a whole window when it ended, the lanes' syncs
   * would queue behind them once a second.
   */
  private void writePages(boolean thenEvict) {
    List<PageSlot> slots = new ArrayList<>();
    for (WindowState window :
        state.windows.tailMap(state.totalsFinalBeforeMicros(), true).descendingMap().values()) {
      for (PageSlot slot : window.pages) {
        if (slot.page != null
            && slot != window.filling
            && (thenEvict || slot.extent == null)
            && slots.size() < MAX_PAGES_AT_ONCE) {
          slots.add(slot);
        }
      }
    }
    if (slots.size() < (thenEvict ? 1 : MIN_PAGES_AT_ONCE)) {
      return;
    }
    List<PageView> views = slots.stream().map(PageSlot::view).toList();
    writingPages = true;
    jobs.run(
        ShardJobs.Line.WRITE,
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

  private void spillIds(long excessBytes) {
    int table = state.ids.nextToSpill();
    if (table < 0) {
      return;
    }
    int bytes = state.ids.spillBytes(table);
    spillingIds = true;
    jobs.run(
        ShardJobs.Line.WRITE,
        () -> writer.scratch(bytes),
        place -> {
          spillingIds = false;
          if (place == null) {
            retryLater();
            return;
          }
          state.ids.spill(table, place);
          if (excessBytes > bytes) {
            spillIds(excessBytes - bytes);
          }
        });
  }

  private void retryLater() {
    retryAtMicros = context.loop.nowMicros() + Timing.REFRESH_MICROS;
  }

  public static ShardMemoryUsage usageOf(PartitionState state) {
    long windows =
        state.pages.memoryBytes() + state.resultBytes(state.releasedBeforeMicros, Micros.NEVER);
    long stored = state.resultBytes(state.releasedBeforeMicros, state.storedBeforeMicros);
    for (WindowState window :
        state
            .windows
            .subMap(
                state.releasedBeforeMicros,
                Math.max(state.releasedBeforeMicros, state.storedBeforeMicros))
            .values()) {
      for (PageSlot slot : window.pages) {
        stored += slot.memoryBytes;
      }
    }
    return new ShardMemoryUsage(state.ids.heapBytes(), windows, windows - stored);
  }
}
