package io.tidemark.owner.state;

import io.tidemark.cluster.Settings;
import io.tidemark.host.SizeLimit;
import io.tidemark.owner.archive.Archive;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.archive.PageScope;
import io.tidemark.owner.archive.PageView;
import io.tidemark.owner.pairs.ParallelJoin;
import io.tidemark.owner.pairs.RunningJoin;
import io.tidemark.time.Micros;
import io.tidemark.window.WindowTotals;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a partition's {@link RunningJoin} works on the open window: each time that the
 * frontier has gone half of the way that was left. Few jobs then do nearly all, and the last is
 * short. The loop and the jobs that count take turns with it.
 */
final class EarlyPairs {
  private static final long LONGEST_STRIDE_MICROS = Micros.SECOND / 2;

  /** A job that began later would compete with the window's totals, and spare its pairs little. */
  private static final long LAST_START_MICROS = 30 * Micros.MILLI;

  /** If over one in so many parts of a window is left at its end, all of it is counted anew. */
  private static final int MOST_LEFT_PARTS = 3;

  /** A window whose join would get so many is not begun early. */
  private static final int MANY_THREADS = 4;

  private final ShardContext context;
  private final Settings settings;
  private @Nullable RunningJoin join;

  /** The window that it works on or has given up, and the frontier of its last job there. */
  private long windowMicros = Micros.BEGINNING;

  private long frontierMicros;
  private boolean isRunning;

  EarlyPairs(ShardContext context) {
    this.context = context;
    this.settings = context.settings;
  }

  /** The job that is due for the window that the frontier is in, or null. It must then be run. */
  ShardJobs.@Nullable Reading<Boolean> dueJob(PartitionState state, WindowState window) {
    long frontier = state.frontier();
    boolean isFirst = windowMicros != window.startMicros;
    long last = isFirst ? window.startMicros : frontierMicros;
    if (!window.hasTotals()
        || !(isFirst || isRunning)
        || frontier - last < Math.min(LONGEST_STRIDE_MICROS, (window.endMicros - last) / 2)
        || window.endMicros - frontier < LAST_START_MICROS
        || (isFirst && !isBusy(window))) {
      return null;
    } else if (isFirst && isForSeveralThreads(window, frontier)) {
      windowMicros = window.startMicros;
      isRunning = false;
      return null;
    }
    RunningJoin running = join != null ? join : new RunningJoin(settings, context.host.tableHash());
    join = running;
    windowMicros = window.startMicros;
    frontierMicros = frontier;
    long start = window.startMicros;
    PageScope scope =
        isFirst
            ? state.scope(start, frontier)
            : state
                .scope(Math.max(start, running.neededFromMicros()), frontier)
                .within(start, start + 1);
    int rows = window.totals().keys().size();
    long limitBytes = limitBytes();
    return archive -> {
      // A job that the disk has interrupted is run again, with half of its work done.
      boolean wasRunning = isRunning;
      isRunning = false;
      List<PageView> views = scope.pages(archive);
      if (isFirst) {
        running.begin(start, views);
      }
      isRunning =
          (isFirst || wasRunning) && running.advance(frontier, rows, views, archive, limitBytes);
      releaseIfLarge();
      return isRunning;
    };
  }

  /** In the job that counts a closed window: its pairs, or null if they must be counted anew. */
  WindowTotals.@Nullable PairWriter finish(
      WindowTotals totals, List<PageView> views, Archive archive) throws DamagedException {
    boolean isNearlyDone =
        isRunning
            && windowMicros == totals.startMicros()
            && windowMicros + settings.windowMicros() - frontierMicros
                <= settings.windowMicros() / MOST_LEFT_PARTS;
    isRunning = false;
    if (join == null || !isNearlyDone) {
      join = null;
      return null;
    }
    WindowTotals.PairWriter pairs = join.finish(totals, views, archive, limitBytes());
    releaseIfLarge();
    return pairs;
  }

  private boolean isBusy(WindowState window) {
    return eventsOf(window) >= context.host.tuning().get(SizeLimit.RUNNING_JOIN_EVENTS);
  }

  /**
   * These jobs have one thread. With devices or own stamps a hot key would fill it, and the finals
   * would wait for it. A {@link ParallelJoin} at the end takes hardly longer than the edges.
   */
  private boolean isForSeveralThreads(WindowState window, long frontier) {
    double perSecond = (double) eventsOf(window) * Micros.SECOND / (frontier - window.startMicros);
    double wanted = perSecond / context.host.tuning().get(SizeLimit.FORK_JOIN_EVENTS);
    return Math.min(wanted, context.host.forkJoin().threads()) >= MANY_THREADS;
  }

  private static long eventsOf(WindowState window) {
    return window.pages.stream().mapToLong(slot -> slot.page().count()).sum();
  }

  private void releaseIfLarge() {
    if (join != null && join.peakBytes() > limitBytes()) {
      join = null;
      isRunning = false;
    }
  }

  /** Its arrays are in no budget, so it gets only what a join may keep between windows. */
  private long limitBytes() {
    return context.memory.evenShareOf(context.memory.workBytes() / 4);
  }
}
