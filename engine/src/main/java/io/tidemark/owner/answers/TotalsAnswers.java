package io.tidemark.owner.answers;

import static java.util.Objects.requireNonNull;

import io.tidemark.cluster.Settings;
import io.tidemark.owner.archive.Archive;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.archive.PageScope;
import io.tidemark.owner.archive.PageView;
import io.tidemark.owner.archive.WindowFinals;
import io.tidemark.owner.pairs.CountFromPages;
import io.tidemark.owner.state.PartitionView;
import io.tidemark.owner.state.ShardJobs;
import io.tidemark.owner.state.WindowView;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.Stage;
import io.tidemark.window.HashedResults;
import io.tidemark.window.KeyNames;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Answers {@link Query.RecentTotals}. It reads no event: an open window has running totals, and a
 * final one is in the {@link FinalTables}. Only a window that has neither takes a job.
 */
final class TotalsAnswers {
  /** About what a result takes besides its key, while its answer is made. */
  private static final long RESULT_BYTES = 48;

  /** Reading a window's stored finals counts as a look at so many events. */
  private static final long EVENTS_PER_STORED_WINDOW = 8_192;

  /** A window that is left to the job. {@code scope} is null if it has finals. */
  private record Unread(
      int place,
      long window,
      Stage stage,
      @Nullable PageScope scope,
      ShardJobs.Reading<WindowFinals> finals) {}

  private final QueryTurns turns;
  private final QueryJobs jobs;
  private final PartitionView state;
  private final Settings settings;
  private final FinalTables tables;

  private final int self;

  TotalsAnswers(
      QueryTurns turns, QueryJobs jobs, PartitionView state, FinalTables tables, int self) {
    this.turns = turns;
    this.jobs = jobs;
    this.state = state;
    this.settings = state.settings();
    this.tables = tables;

    this.self = self;
  }

  void answer(PendingQuery pending, Query.RecentTotals query) {
    long first = query.firstWindow(settings);
    if (AbsentWindows.lacks(state, pending, first)
        || AbsentWindows.lacks(
            state, pending, Math.min(query.window(), state.gaps().firstFrom(first)))) {
      return;
    } else if (!pending.ownerIsCurrent && stageOf(query.window()) == Stage.PROVISIONAL) {
      pending.answer(PendingQueries.CATCHING_UP);
      return;
    }
    KeyNames keys = tables.namesOf(query.keys());
    ResultBlock[] blocks = new ResultBlock[query.last()];
    List<Unread> unread = new ArrayList<>();
    for (int place = 0; place < blocks.length; place++) {
      long window = first + place * settings.windowMicros();
      byte[] totals = fromMemory(window, keys);
      if (totals != null) {
        blocks[place] = block(window, stageOf(window), totals);
      } else {
        PageScope scope = state.answersFromFinals(window) ? null : state.scopeOf(window);
        unread.add(
            new Unread(
                place, window, stageOf(window), scope, WindowAnswers.finalsOf(state, window)));
      }
    }
    if (unread.isEmpty()) {
      finish(pending, blocks);
    } else if (!turns.putOffToJob(pending)) {
      read(pending, query, keys, unread, blocks);
    }
  }

  private Stage stageOf(long window) {
    return state.answersFromFinals(window) ? Stage.TOTALS_FINAL : state.stageOfOpen(window);
  }

  private byte @Nullable [] fromMemory(long window, KeyNames keys) {
    if (state.answersFromFinals(window)) {
      HashedResults table = tables.find(window);
      return table == null ? null : table.encodeTotals(keys);
    } else if (state.lacksTotals(window)) {
      return null;
    }
    WindowView open = state.windows().get(window);
    return open == null ? new byte[0] : open.totals().encodeTotals(keys);
  }

  private void read(
      PendingQuery pending,
      Query.RecentTotals query,
      KeyNames keys,
      List<Unread> unread,
      ResultBlock[] blocks) {
    List<PageView> pages = new ArrayList<>();
    long events = 0;
    for (Unread one : unread) {
      PageScope scope = one.scope();
      pages.addAll(scope == null ? List.of() : scope.known());
      events += scope == null ? EVENTS_PER_STORED_WINDOW : scope.knownEvents();
    }
    long bytes =
        query.last() * query.keys().stream().mapToLong(key -> RESULT_BYTES + key.length()).sum();
    if (jobs.putOffIfLong(pending, bytes, events)) {
      return;
    }
    FinalTables.Maker maker = tables.maker(query.window(), query.keys());
    long joinBytes = jobs.joinBytes(pending);
    jobs.read(
        pending,
        bytes,
        pages,
        archive -> {
          // The newest first, since those get the room for tables.
          for (int i = unread.size() - 1; i >= 0; i--) {
            Unread one = unread.get(i);
            PageScope scope = one.scope();
            byte[] totals =
                scope != null
                    ? fromPages(one.window(), scope, maker.wanted, joinBytes, archive)
                    : maker
                        .tableOf(requireNonNull(one.finals().from(archive)), archive)
                        .encodeTotals(keys);
            blocks[one.place()] = block(one.window(), one.stage(), totals);
          }
          return blocks;
        },
        all -> {
          maker.keepAll();
          finish(pending, all);
        });
  }

  private ResultBlock block(long window, Stage stage, byte[] totals) {
    return new ResultBlock(state.partition(), window, stage, false, totals);
  }

  private void finish(PendingQuery pending, ResultBlock[] blocks) {
    long end = blocks[blocks.length - 1].window() + settings.windowMicros();
    pending.answer(new Answer.Blocks(self, List.of(blocks), end));
  }

  private byte[] fromPages(
      long window, PageScope scope, KeyFilter keys, long joinBytes, Archive archive)
      throws DamagedException {
    return new CountFromPages(settings, archive, window, scope.pages(archive))
        .ofMany(new CountFromPages.Wanted(keys, false, false), joinBytes, Long.MAX_VALUE)
        .orElseThrow();
  }
}
