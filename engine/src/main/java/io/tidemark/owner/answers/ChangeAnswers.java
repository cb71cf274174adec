package io.tidemark.owner.answers;

import io.tidemark.host.Timing;
import io.tidemark.owner.archive.PageScope;
import io.tidemark.owner.pairs.CountFromPages;
import io.tidemark.owner.state.PartitionView;
import io.tidemark.owner.state.WindowView;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.Stage;
import io.tidemark.time.Loop;
import io.tidemark.window.WindowTotals;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Answers {@link Query.Changes}. A token holds the shard's incarnation, when it was given, and the
 * partition state's version then, so the shard keeps nothing for a reader and does nothing until
 * one asks.
 */
final class ChangeAnswers {
  private static final long PAUSE_MICROS = 2 * Timing.BATCH_MICROS;

  /** Pairs are counted afresh for each answer, so busy windows are told less often. */
  private static final long PAUSE_MICROS_PER_PAGE = 500;

  private static final long FROM_PAGES_PAUSE_MICROS = Timing.REFRESH_MICROS / 4;

  private static final long ENOUGH_BYTES = 32 << 20;

  /** What a page of a window without totals counts for, since it has to be read. */
  private static final long BYTES_BY_PAGE = 1 << 20;

  private static final int TICK_SHIFT = 11;
  private static final int TICK_MASK = 0xFFF;

  private final QueryWaits waits;
  private final QueryJobs jobs;
  private final QueryLimits limits;
  private final PartitionView state;
  private final Loop loop;
  private final int self;
  private final long incarnation;

  ChangeAnswers(
      QueryWaits waits,
      QueryJobs jobs,
      QueryLimits limits,
      PartitionView state,
      Loop loop,
      int self,
      long incarnation) {
    this.waits = waits;
    this.jobs = jobs;
    this.limits = limits;
    this.state = state;
    this.loop = loop;
    this.self = self;
    this.incarnation = incarnation >>> 45 | 1;
  }

  void answer(PendingQuery pending, Query.Changes query) {
    boolean known = query.token() >>> Query.Changes.RUN_SHIFT == incarnation;
    long since =
        known ? Math.max(0, state.version() - (state.version() - query.token() & 0xFFFFFFFFL)) : 0;
    List<WindowView> changed = changed(since);
    boolean haveTotals = changed.stream().allMatch(WindowView::hasTotals);
    long pause =
        known
            ? (haveTotals ? pauseMicros(query) : FROM_PAGES_PAUSE_MICROS)
                - ((tick() - (query.token() >>> 32) & TICK_MASK) << TICK_SHIFT)
            : 0;
    if (!pending.ownerIsCurrent) {
      pending.answer(PendingQueries.CATCHING_UP);
    } else if (pause > 0 && !pending.waitIsOver) {
      waits.sleepFor(pending, pause);
    } else if (!haveTotals) {
      fromPages(pending, query, changed);
    } else if (query.withPairs()) {
      withPairs(pending, query.keys(), changed, since);
    } else {
      totalsOnly(pending, query.keys(), changed, since);
    }
  }

  /** Nothing says which keys have changed, so it gives all that are wanted of those windows. */
  private void fromPages(PendingQuery pending, Query.Changes query, List<WindowView> changed) {
    long token = token();
    ListsFromPages.list(
        jobs,
        limits,
        pending,
        state,
        changed.stream().map(WindowView::startMicros).toList(),
        new CountFromPages.Wanted(query.keys(), query.withPairs(), true),
        all -> {
          List<ResultBlock> blocks =
              all.stream().filter(block -> block.bytes().length > 0).toList();
          // Even if there are none, or it would count again whenever an event comes.
          pending.answer(new Answer.Changes(self, blocks, token));
        });
  }

  private void totalsOnly(
      PendingQuery pending, KeyFilter keys, List<WindowView> changed, long since) {
    var answer =
        new Answer.Changes(
            self, totalsOf(changed, since, keys), token(), wholeFromMicros(changed), 0);
    finish(pending, answer, state.version(), rowsRead(changed, keys));
  }

  /** No window from this one on has changed, unless it is among those. */
  private long wholeFromMicros(List<WindowView> changed) {
    boolean isCut = changed.stream().mapToLong(ChangeAnswers::bytesOf).sum() >= ENOUGH_BYTES;
    long first = isCut ? changed.get(0).startMicros() : state.settings().windowOf(state.frontier());
    return Math.max(
        Math.max(first, state.lacksTotalsUntilMicros()),
        Math.max(state.oldestMicros(), state.exactFromMicros()));
  }

  private static long bytesOf(WindowView window) {
    return window.hasTotals()
        ? window.totals().memoryBytes()
        : BYTES_BY_PAGE * Math.max(1, window.pageCount());
  }

  private List<ResultBlock> totalsOf(List<WindowView> windows, long since, KeyFilter keys) {
    List<ResultBlock> blocks = new ArrayList<>();
    for (WindowView window : windows) {
      byte[] bytes = window.totals().encodeChanges(since, keys, WindowTotals.PairWriter.NONE);
      if (bytes.length > 0) {
        blocks.add(
            new ResultBlock(
                state.partition(), window.startMicros(), Stage.PROVISIONAL, false, bytes));
      }
    }
    return blocks;
  }

  private void withPairs(
      PendingQuery pending, KeyFilter keys, List<WindowView> changed, long since) {
    record Snapshot(ResultBlock totals, PageScope scope) {}
    long bytes =
        changed.stream().mapToLong(window -> WindowAnswers.bytesToAnswer(window, keys)).sum();
    if (jobs.putOffIfLong(pending, bytes, 0)) {
      return;
    }
    long rows = rowsRead(changed, keys);
    List<Snapshot> snapshots =
        totalsOf(changed, since, keys).stream()
            .map(totals -> new Snapshot(totals, state.scopeOf(totals.window())))
            .toList();
    long token = token();
    long version = state.version();
    if (snapshots.isEmpty()) {
      finish(pending, new Answer.Changes(self, List.of(), token), version, rows);
      return;
    }
    // One pass for the authorizations, and one for the signals.
    long events = 2 * snapshots.stream().mapToLong(window -> window.scope().knownEvents()).sum();
    if (jobs.putOffIfLong(pending, bytes, events)) {
      return;
    }
    long joinBytes = jobs.joinBytes(pending);
    jobs.read(
        pending,
        bytes,
        snapshots.stream().flatMap(window -> window.scope().known().stream()).toList(),
        archive -> {
          List<ResultBlock> blocks = new ArrayList<>();
          for (Snapshot window : snapshots) {
            ResultBlock totals = window.totals();
            blocks.add(
                new CountFromPages(
                        state.settings(), archive, totals.window(), window.scope().pages(archive))
                    .withPairs(totals, joinBytes));
          }
          return blocks;
        },
        blocks -> finish(pending, new Answer.Changes(self, blocks, token), version, rows));
  }

  private void finish(PendingQuery pending, Answer.Changes answer, long version, long rows) {
    if (answer.blocks().isEmpty() && !pending.waitIsOver) {
      waits.sleepIdle(pending, rows, waits.version, version);
    } else {
      pending.answer(answer);
    }
  }

  private static long rowsRead(List<WindowView> windows, KeyFilter keys) {
    return windows.stream().mapToLong(window -> window.totals().rowsRead(keys)).sum();
  }

  /** In order. After a long stall only the newest windows fit in one answer. */
  private List<WindowView> changed(long since) {
    ArrayDeque<WindowView> changed = new ArrayDeque<>();
    long bytes = 0;
    for (WindowView window :
        state
            .windows()
            .tailMap(state.settings().windowOf(state.frontier()), true)
            .descendingMap()
            .values()) {
      if (window.version() > since
          && window.startMicros() >= state.oldestMicros()
          && state.isExactFor(window.startMicros())) {
        changed.push(window);
        bytes += bytesOf(window);
      }
      if (bytes >= ENOUGH_BYTES) {
        break;
      }
    }
    return List.copyOf(changed);
  }

  private long pauseMicros(Query.Changes query) {

    Map.Entry<Long, WindowView> lastFull =
        state.windows().lowerEntry(state.totalsFinalBeforeMicros());
    int pages = query.withPairs() && lastFull != null ? lastFull.getValue().pageCount() : 0;
    return Math.min(Timing.REFRESH_MICROS, PAUSE_MICROS + pages * PAUSE_MICROS_PER_PAGE);
  }

  private long tick() {
    return loop.nowMicros() >> TICK_SHIFT & TICK_MASK;
  }

  private long token() {
    return incarnation << Query.Changes.RUN_SHIFT | tick() << 32 | (state.version() & 0xFFFFFFFFL);
  }
}
