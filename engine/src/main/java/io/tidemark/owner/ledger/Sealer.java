package io.tidemark.owner.ledger;

import io.tidemark.owner.archive.ArchiveWriter;
import io.tidemark.owner.archive.PageView;
import io.tidemark.owner.archive.Scope;
import io.tidemark.owner.pairs.WindowJoin;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.Stage;
import io.tidemark.time.Loop;
import io.tidemark.time.Micros;
import io.tidemark.window.WindowTotals;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns windows final in order as the frontier passes them, and then has them stored. */
public final class Sealer {

  private static final Logger LOG = LoggerFactory.getLogger(Sealer.class);

  private record Counted(ResultBlock finals, long digest) {}

  private final Ledger ledger;
  private final Jobs jobs;
  private final Loop loop;
  private final ArchiveWriter writer;
  private final Runnable onProgress;
  private final WindowJoin join;
  private boolean counting;
  private boolean storing;
  private boolean diskFull;
  private long retryAt = Long.MIN_VALUE;
  private long syncedBefore;
  private long storeBy = Micros.BEGINNING;

  public Sealer(Ledger ledger, Jobs jobs, Loop loop, ArchiveWriter writer, Runnable onProgress) {
    this.ledger = ledger;
    this.jobs = jobs;
    this.loop = loop;
    this.writer = writer;
    this.onProgress = onProgress;
    this.join = new WindowJoin(ledger.settings, ledger.hash);
    this.syncedBefore = ledger.storedBefore;
  }

  public void advance() {
    if (!counting) {
      countNext();
    }
    if (!storing && loop.now() >= retryAt) {
      storeNext();
    }
  }

  private void countNext() {
    Map.Entry<Long, Window> next = ledger.windows.ceilingEntry(ledger.finalBefore);
    while (next != null && next.getKey() < ledger.exactFrom && isComplete(next.getValue())) {
      ledger.finish(next.getValue(), block(next.getKey(), new byte[0]));
      next = ledger.windows.ceilingEntry(ledger.finalBefore);
    }
    ledger.finalBefore =
        Math.min(ledger.totalsFinalBefore(), next == null ? Micros.NEVER : next.getKey());
    if (next == null || !isComplete(next.getValue())) {
      return;
    }
    Window window = next.getValue();
    WindowTotals totals = window.totals;
    long within = ledger.settings.within();
    Scope scope =
        ledger.scope(
            Math.min(window.start, window.firstEarliest - within),
            Math.max(window.start, window.lastLatest + within));
    counting = true;
    jobs.read(
        Jobs.Line.COUNT,
        archive -> {
          ResultBlock finals =
              block(window.start, totals.encode(KeyFilter.ALL, join.count(totals, scope, archive)));
          return new Counted(finals, Digests.of(finals));
        },
        counted -> {
          counting = false;
          ledger.finish(window, counted.finals());
          window.digest = counted.digest();
          onProgress.run();
        });
  }

  private boolean isComplete(Window window) {
    return ledger.frontier >= window.end
        && ledger.frontier > window.lastLatest + ledger.settings.within();
  }

  private void storeNext() {
    Map.Entry<Long, Window> next = ledger.windows.ceilingEntry(ledger.storedBefore);
    if (next != null && next.getKey() < ledger.finalBefore) {
      Window window = next.getValue();
      window.filling = null;
      window.pages.removeIf(slot -> slot.count == 0 && ledger.pages.evict(slot) != null);
      store(window.finals, window.pages);
    } else if (ledger.finalBefore - ledger.storedBefore >= ledger.reach.storePeriod()
        || isStillToStore(ledger.exactFrom)
        || isStillToStore(storeBy)) {
      store(block(ledger.finalBefore - ledger.settings.window(), new byte[0]), List.of());
    }
  }

  /**
   * Has the windows before {@code time} stored as soon as they are final, even if they are empty.
   */
  public void storeBy(long time) {
    storeBy = time;
  }

  private boolean isStillToStore(long time) {
    return ledger.storedBefore < time && time <= ledger.finalBefore;
  }

  private void store(ResultBlock finals, List<PageSlot> slots) {
    List<PageView> views = slots.stream().map(PageSlot::view).toList();
    long oldest = ledger.oldest;
    long exactFrom = ledger.exactFrom;
    storing = true;
    jobs.run(
        Jobs.Line.WRITE,
        () -> writer.seal(finals, views, oldest, exactFrom),
        written -> {
          storing = false;
          if (written == null) {
            retryLater();
            return;
          }
          for (int i = 0; i < slots.size(); i++) {
            slots.get(i).extent = written.pages().get(i);
          }
          diskFull = false;
          syncedBefore = written.syncedBefore();
          ledger.storedBefore = finals.window() + ledger.settings.window();
          onProgress.run();
        });
  }

  private void retryLater() {
    if (!diskFull) {
      LOG.warn(
          "The finals of partition {} can't be written, and wait in memory. Free some disk space.",
          ledger.partition);
    }
    diskFull = true;
    retryAt = loop.now() + Micros.SECOND;
    loop.schedule(Micros.SECOND, onProgress);
  }

  private ResultBlock block(long window, byte[] bytes) {
    return new ResultBlock(ledger.partition, window, Stage.FINAL, true, bytes);
  }

  /** The frontier, unless a window that it passed a while ago is still being counted. */
  public long workedBefore() {
    long due = ledger.finalBefore + ledger.settings.window() + ledger.settings.maxUncertainty();
    return counting ? Math.min(ledger.frontier, due) : ledger.frontier;
  }

  public long syncedBefore() {
    return syncedBefore;
  }

  /** Whether windows are waiting for a job here, and not for more events. */
  public boolean isBusy() {
    return counting || storing || diskFull;
  }
}
