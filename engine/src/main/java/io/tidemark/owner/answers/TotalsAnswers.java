package io.tidemark.owner.answers;

import static java.util.Objects.requireNonNull;

import io.tidemark.cluster.Settings;
import io.tidemark.host.Host;
import io.tidemark.host.TableHash;
import io.tidemark.owner.archive.Archive;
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
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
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

  private final PendingQueries pendingQueries;
  private final PartitionView state;
  private final Settings settings;
  private final FinalTables tables;
  private final TableHash hash;
  private final int self;

  TotalsAnswers(PendingQueries pendingQueries, PartitionView state, FinalTables tables, Host host) {
    this.pendingQueries = pendingQueries;
    this.state = state;
    this.settings = state.settings();
    this.tables = tables;
    this.hash = host.tableHash();
    this.self = host.self();
  }

  void answer(PendingQuery pending, Query.RecentTotals query) {
    long first = query.firstWindow(settings);
    if (pendingQueries.rejects(pending, first)
        || pendingQueries.lacks(pending, Math.min(query.window(), state.gaps().firstFrom(first)))) {
      return;
    } else if (!pending.ownerIsCurrent && stageOf(query.window()) == Stage.PROVISIONAL) {
      pending.answer(PendingQueries.CATCHING_UP);
      return;
    }
    KeyNames keys = new KeyNames(query.keys(), hash);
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
    } else if (!pendingQueries.putOffToJob(pending)) {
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
    if (pendingQueries.putOffIfLong(pending, bytes, events)) {
      return;
    }
    long roomBytes = tables.isRecent(query.window()) ? tables.roomBytes() : 0;
    Job job = new Job(query, keys, pendingQueries.joinBytes(pending), roomBytes);
    pendingQueries.read(
        pending,
        bytes,
        pages,
        archive -> {
          // The newest first, since those get the room for tables.
          for (int i = unread.size() - 1; i >= 0; i--) {
            Unread one = unread.get(i);
            blocks[one.place()] = block(one.window(), one.stage(), job.totalsOf(one, archive));
          }
          return job.made;
        },
        made -> {
          made.forEach(tables::keep);
          finish(pending, blocks);
        });
  }

  private ResultBlock block(long window, Stage stage, byte[] totals) {
    return new ResultBlock(state.partition(), window, stage, false, totals);
  }

  private void finish(PendingQuery pending, ResultBlock[] blocks) {
    long end = blocks[blocks.length - 1].window() + settings.windowMicros();
    pending.answer(new Answer.Blocks(self, List.of(blocks), end));
  }

  /** Runs on a worker. */
  private final class Job {
    final Map<Long, HashedResults> made = new TreeMap<>();
    private final KeyFilter filter;
    private final KeyNames keys;
    private final long joinBytes;
    private long roomBytes;

    Job(Query.RecentTotals query, KeyNames keys, long joinBytes, long roomBytes) {
      this.filter = KeyFilter.only(query.keys());
      this.keys = keys;
      this.joinBytes = joinBytes;
      this.roomBytes = roomBytes;
    }

    byte[] totalsOf(Unread one, Archive archive) throws IOException {
      PageScope scope = one.scope();
      if (scope != null) {
        return new CountFromPages(settings, archive, one.window(), scope.pages(archive))
            .ofMany(new CountFromPages.Wanted(filter, false, false), joinBytes, Long.MAX_VALUE)
            .orElseThrow();
      }
      WindowFinals finals = requireNonNull(one.finals().from(archive));
      // With the shortest keys, a table takes nearly three times its block.
      Optional<ResultBlock> all = finals.filter(archive, KeyFilter.ALL, roomBytes / 3);
      if (all.isEmpty()) {
        ResultBlock wanted = finals.filter(archive, filter, Long.MAX_VALUE).orElseThrow();
        return new HashedResults(wanted, hash).encodeTotals(keys);
      }
      HashedResults table = new HashedResults(all.get(), hash);
      made.put(one.window(), table);
      roomBytes -= table.memoryBytes();
      return table.encodeTotals(keys);
    }
  }
}
