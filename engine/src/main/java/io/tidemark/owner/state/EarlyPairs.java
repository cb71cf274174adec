package io.tidemark.owner.state;

import static java.util.Objects.requireNonNull;

import io.tidemark.cluster.Settings;
import io.tidemark.host.Host;
import io.tidemark.host.SizeLimit;
import io.tidemark.owner.archive.Archive;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.archive.PageScope;
import io.tidemark.owner.archive.PageView;
import io.tidemark.owner.pairs.RunningJoin;
import io.tidemark.time.Micros;
import io.tidemark.window.WindowTotals;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a partition's {@link RunningJoin} works on the open window: each time that the
 * frontier has gone half of the way that was left. Few jobs then do nearly all, and the last is
 * short. One more runs when the window closes, beside the sending of its totals. The loop and the
 * jobs that count take turns with it.
 */
final class EarlyPairs {
  private static final long LONGEST_STRIDE_MICROS = Micros.SECOND / 2;

  /** A job that began later would compete with the window's totals, and spare its pairs little. */
  private static final long LAST_START_MICROS = 30 * Micros.MILLI;

  /** If over one in so many parts of a window is left at its end, all of it is counted anew. */
  private static final int MOST_LEFT_PARTS = 3;

  /** The loop counts so many in a few milliseconds. A job's way there and back may take longer. */
  private static final int MOST_EVENTS_AT_ONCE = 1 << 18;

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
    }
    RunningJoin running = join != null ? join : newJoin();
    join = running;
    windowMicros = window.startMicros;
    frontierMicros = frontier;
    long start = window.startMicros;
    PageScope scope = isFirst ? state.scopeToCount(start, frontier) : scope(state, frontier);
    int rows = window.totals().keys().size();
    return archive ->
        attempt(
            isFirst,
            () -> {
              List<PageView> views = scope.pages(archive);
              if (isFirst) {
                running.begin(start, views);
              }
              return running.advance(frontier, rows, views, archive, limitBytes());
            });
  }

  /** The same for a window that has closed, and waits for later signals. It is due only once. */
  ShardJobs.@Nullable Reading<Boolean> closingJob(PartitionState state, WindowState window) {
    if (!isNearlyDone(window.startMicros) || frontierMicros >= window.endMicros) {
      return null;
    }
    RunningJoin running = requireNonNull(join);
    long frontier = state.frontier();
    frontierMicros = frontier;
    WindowTotals totals = window.totals();
    PageScope scope = scope(state, frontier);
    return archive ->
        attempt(
            false,
            () -> running.close(frontier, totals, scope.pages(archive), archive, limitBytes()));
  }

  /**
   * On the loop, once the frontier is beyond {@code reachMicros}: the window's pairs, or null if
   * they take a job.
   */
  WindowTotals.@Nullable PairWriter finishAtOnce(
      PartitionState state, WindowState window, long reachMicros) {
    if (!isNearlyDone(window.startMicros) || !requireNonNull(join).isClosed()) {
      return null;
    }
    PageScope scope = scope(state, reachMicros);
    if (!scope.isAllKnown() || scope.knownEvents() > MOST_EVENTS_AT_ONCE) {
      return null;
    }
    try {
      return finish(window.totals(), scope.known(), Archive.none(state.hash));
    } catch (DamagedException impossible) {
      throw new IllegalStateException("A page in memory was read from a disk.", impossible);
    }
  }

  /** In the job that counts a closed window: its pairs, or null if they must be counted anew. */
  WindowTotals.@Nullable PairWriter finish(
      WindowTotals totals, List<PageView> views, Archive archive) throws DamagedException {
    RunningJoin running = isNearlyDone(totals.startMicros()) ? join : null;
    isRunning = false;
    join = running;
    if (running == null) {
      return null;
    }
    WindowTotals.PairWriter pairs = running.finish(totals, views, archive, limitBytes());
    releaseIfLarge();
    return pairs;
  }

  private interface Step {
    boolean run() throws DamagedException;
  }

  /** A job that the disk has interrupted is run again, with half of its work done. */
  private boolean attempt(boolean begins, Step step) throws DamagedException {
    boolean wasRunning = isRunning;
    isRunning = false;
    isRunning = (begins || wasRunning) && step.run();
    releaseIfLarge();
    return isRunning;
  }

  private boolean isNearlyDone(long startMicros) {
    return isRunning
        && windowMicros == startMicros
        && windowMicros + settings.windowMicros() - frontierMicros
            <= settings.windowMicros() / MOST_LEFT_PARTS;
  }

  /** The pages that the join's next call needs. */
  private PageScope scope(PartitionState state, long toMicros) {
    long fromMicros = requireNonNull(join).neededFromMicros();
    if (fromMicros == Micros.BEGINNING) {
      return state.scopeToCount(windowMicros, toMicros);
    }
    PageScope scope = state.scope(Math.max(windowMicros, fromMicros), toMicros);
    return scope.within(windowMicros, scope.untilMicros());
  }

  private RunningJoin newJoin() {
    Host host = context.host;
    return new RunningJoin(
        settings, host.tableHash(), host.forkJoin(), host.tuning().get(SizeLimit.FORK_JOIN_EVENTS));
  }

  private boolean isBusy(WindowState window) {
    return eventsOf(window) >= context.host.tuning().get(SizeLimit.RUNNING_JOIN_EVENTS);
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
