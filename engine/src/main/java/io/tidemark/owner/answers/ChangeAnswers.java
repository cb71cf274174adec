package io.tidemark.owner.answers;

import io.tidemark.owner.archive.Scope;
import io.tidemark.owner.ledger.Jobs;
import io.tidemark.owner.ledger.Ledger;
import io.tidemark.owner.ledger.Window;
import io.tidemark.owner.pairs.WindowJoin;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.Stage;
import io.tidemark.time.Loop;
import io.tidemark.time.Micros;
import io.tidemark.window.WindowTotals;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Answers {@link Query.Changes}. A token holds the shard's incarnation, when it was given, and the
 * ledger's version then, so the shard keeps nothing for a reader and does nothing until one asks.
 */
final class ChangeAnswers {
  private static final long PAUSE_MICROS = 40 * Micros.MILLI;

  /** Pairs are counted afresh for each answer, so busy windows are told less often. */
  private static final long PAUSE_MICROS_PER_PAGE = 500;

  private static final long ENOUGH_BYTES = 32 << 20;
  private static final int TICK_SHIFT = 11;
  private static final int TICK_MASK = 0xFFF;

  private final Desk desk;
  private final Ledger ledger;
  private final Loop loop;
  private final int self;
  private final long incarnation;

  ChangeAnswers(Desk desk, Ledger ledger, Loop loop, int self, long incarnation) {
    this.desk = desk;
    this.ledger = ledger;
    this.loop = loop;
    this.self = self;
    this.incarnation = incarnation >>> 45 | 1;
  }

  void answer(Question question, Query.Changes query) {
    boolean known = query.token() >>> 44 == incarnation;
    long since =
        known
            ? Math.max(0, ledger.version() - (ledger.version() - query.token() & 0xFFFFFFFFL))
            : 0;
    long pause =
        known ? pause(query) - ((tick() - (query.token() >>> 32) & TICK_MASK) << TICK_SHIFT) : 0;
    if (!question.ownerIsCurrent) {
      question.answer(Desk.CATCHING_UP);
    } else if (pause > 0 && !question.waitIsOver) {
      desk.sleepFor(question, pause);
    } else if (query.withPairs()) {
      withPairs(question, query.keys(), since);
    } else {
      totalsOnly(question, query.keys(), since);
    }
  }

  private void totalsOnly(Question question, KeyFilter keys, long since) {
    List<ResultBlock> blocks = new ArrayList<>();
    List<Window> changed = changed(since);
    for (Window window : changed) {
      add(
          blocks,
          window.start,
          false,
          window.totals().encodeChanges(since, keys, WindowTotals.PairWriter.NONE));
    }
    finish(question, blocks, token(), ledger.version(), rowsRead(changed, keys));
  }

  private void withPairs(Question question, KeyFilter keys, long since) {
    record Snapshot(WindowTotals totals, Scope scope) {}
    List<Window> changed = changed(since);
    long rows = rowsRead(changed, keys);
    List<Snapshot> snapshots =
        changed.stream()
            .filter(
                window ->
                    keys.isAll()
                        || window
                                .totals()
                                .encodeChanges(since, keys, WindowTotals.PairWriter.NONE)
                                .length
                            > 0)
            .map(window -> new Snapshot(window.totals().copy(), ledger.scopeOf(window.start)))
            .toList();
    long token = token();
    long version = ledger.version();
    if (snapshots.isEmpty()) {
      finish(question, List.of(), token, version, rows);
      return;
    }
    desk.compute(
        question,
        Jobs.Line.QUERY,
        archive -> {
          WindowJoin join = new WindowJoin(ledger.settings, ledger.hash);
          List<ResultBlock> blocks = new ArrayList<>();
          for (Snapshot window : snapshots) {
            WindowTotals totals = window.totals();
            add(
                blocks,
                totals.start(),
                true,
                totals.encodeChanges(since, keys, join.count(totals, window.scope(), archive)));
          }
          return blocks;
        },
        blocks -> finish(question, blocks, token, version, rows));
  }

  private void finish(
      Question question, List<ResultBlock> blocks, long token, long version, long rows) {
    if (blocks.isEmpty() && !question.waitIsOver) {
      desk.sleepIdle(question, rows, desk.version, version);
    } else {
      question.answer(new Answer.Changes(self, blocks, token));
    }
  }

  private static long rowsRead(List<Window> windows, KeyFilter keys) {
    return windows.stream().mapToLong(window -> window.totals().rowsRead(keys)).sum();
  }

  /** In order. After a long stall only the newest windows fit in one answer. */
  private List<Window> changed(long since) {
    ArrayDeque<Window> changed = new ArrayDeque<>();
    long bytes = 0;
    for (Window window :
        ledger.windows.tailMap(ledger.totalsFinalBefore(), true).descendingMap().values()) {
      if (window.version() > since
          && window.start >= Math.max(ledger.oldest(), ledger.exactFrom())
          && bytes < ENOUGH_BYTES) {
        changed.push(window);
        bytes += window.totals().memoryBytes();
      }
    }
    return List.copyOf(changed);
  }

  private void add(List<ResultBlock> blocks, long window, boolean hasPairs, byte[] bytes) {
    if (bytes.length > 0) {
      blocks.add(new ResultBlock(ledger.partition, window, Stage.PROVISIONAL, hasPairs, bytes));
    }
  }

  private long pause(Query.Changes query) {
    Map.Entry<Long, Window> lastFull = ledger.windows.lowerEntry(ledger.totalsFinalBefore());
    int pages = query.withPairs() && lastFull != null ? lastFull.getValue().pages.size() : 0;
    return Math.min(Micros.SECOND, PAUSE_MICROS + pages * PAUSE_MICROS_PER_PAGE);
  }

  private long tick() {
    return loop.now() >> TICK_SHIFT & TICK_MASK;
  }

  private long token() {
    return incarnation << 44 | tick() << 32 | ledger.version() & 0xFFFFFFFFL;
  }
}
