package io.tidemark.owner.answers;

import io.tidemark.host.Size;
import io.tidemark.host.Watermark;
import io.tidemark.owner.archive.Archive;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.archive.Scope;
import io.tidemark.owner.archive.Seal;
import io.tidemark.owner.ledger.Digests;
import io.tidemark.owner.ledger.Jobs;
import io.tidemark.owner.ledger.Ledger;
import io.tidemark.owner.ledger.Window;
import io.tidemark.owner.pairs.WindowJoin;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.ResultCursor;
import io.tidemark.result.Stage;
import io.tidemark.time.Micros;
import io.tidemark.window.WindowTotals;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/** Answers the queries that are about whole windows. */
final class WindowAnswers {

  private final Desk desk;
  private final Ledger ledger;
  private final int self;

  private final long finalBeforeAtStart;

  WindowAnswers(Desk desk, Ledger ledger, int self) {
    this.desk = desk;
    this.ledger = ledger;
    this.self = self;
    this.finalBeforeAtStart = ledger.finalBefore();
  }

  void finals(Question question, Query.Finals query) {
    long from =
        ledger.reach.roundUp(Math.max(Micros.BEGINNING, Math.min(query.from(), Micros.NEVER)));
    Watermark until = query.stage() == Stage.FINAL ? desk.finalBefore : desk.totalsFinalBefore;
    if (desk.lacks(question, from)) {
      return;
    }
    if (from < ledger.inMemoryFrom()) {
      long stored = storedWithoutGap(from);
      desk.answerBy(question, archive -> fromArchive(archive, from, stored, query.keys()));
    } else if (from < until.value()) {
      question.answer(fromMemory(from, until.value(), query.keys()));
    } else if (!desk.putOffUntil(question, until, from + 1)) {
      question.answer(new Answer.Blocks(self, List.of(), from));
    }
  }

  private long storedWithoutGap(long from) {
    return Math.min(ledger.storedBefore(), ledger.gaps().firstFrom(from));
  }

  private Answer fromMemory(long from, long until, KeyFilter keys) {
    List<ResultBlock> blocks = new ArrayList<>();
    long bytes = 0;
    int visited = 0;
    for (Window window : ledger.windows.subMap(from, until).values()) {
      if (bytes >= desk.size(Size.ANSWER_BYTES) || visited++ == desk.size(Size.ANSWER_WINDOWS)) {
        return new Answer.Blocks(self, blocks, window.start);
      }
      ResultBlock block =
          window.finals() != null
              ? window.finals().filter(keys)
              : new ResultBlock(
                  ledger.partition,
                  window.start,
                  Stage.TOTALS_FINAL,
                  false,
                  window.totals().encode(keys, WindowTotals.PairWriter.NONE));
      bytes += (window.finals() != null ? window.finals() : block).bytes().length;
      addUnlessEmpty(blocks, block);
    }
    return new Answer.Blocks(self, blocks, until);
  }

  private Answer fromArchive(Archive archive, long from, long until, KeyFilter keys)
      throws DamagedException {
    List<ResultBlock> blocks = new ArrayList<>();
    long next = from;
    for (long bytes = 0, visited = 0;
        next < until
            && bytes < desk.size(Size.ANSWER_BYTES)
            && visited < desk.size(Size.ANSWER_WINDOWS);
        visited++) {
      Seal seal = archive.covering(next);
      addUnlessEmpty(blocks, archive.finals(seal).filter(keys));
      bytes += seal.finals().length();
      next = seal.until();
    }
    return new Answer.Blocks(self, blocks, next);
  }

  private static void addUnlessEmpty(List<ResultBlock> blocks, ResultBlock block) {
    if (block.bytes().length > 0) {
      blocks.add(block);
    }
  }

  void digest(Question question, Query.Digest query) {
    long from =
        ledger.reach.roundUp(Math.max(Micros.BEGINNING, Math.min(query.from(), Micros.NEVER)));
    long until = Math.max(from, Math.min(query.until(), ledger.finalBefore()));
    if (desk.lacks(question, from)) {
      return;
    }
    if (from < until && from < digestsInMemoryFrom()) {
      long stored = Math.min(until, storedWithoutGap(from));
      desk.answerBy(question, archive -> digestOfStored(archive, from, stored));
    } else {
      long sum =
          ledger.windows.subMap(from, until).values().stream().mapToLong(Window::digest).sum();
      question.answer(new Answer.Digest(until, sum));
    }
  }

  /**
   * The ledger has a digest only for a window that it has computed itself and has not yet
   * forgotten. Its first exact window moves on whenever a feed skips events.
   */
  private long digestsInMemoryFrom() {
    return Math.max(finalBeforeAtStart, Math.max(ledger.exactFrom(), ledger.expiredBefore()));
  }

  private Answer digestOfStored(Archive archive, long from, long until) throws DamagedException {
    long sum = 0;
    long next = from;
    for (long bytes = 0, visited = 0;
        next < until
            && bytes < desk.size(Size.ANSWER_BYTES)
            && visited < desk.size(Size.ANSWER_WINDOWS);
        visited++) {
      Seal seal = archive.covering(next);
      if (archive.windowOf(seal) < until) {
        sum += Digests.of(archive.finals(seal));
        bytes += seal.finals().length();
      }
      next = seal.until();
    }
    return new Answer.Digest(Math.min(next, until), sum);
  }

  void window(Question question, Query.Window query) {
    long start = query.window();
    if (desk.rejects(question, start)) {
      return;
    }
    if (start < ledger.finalBefore()) {
      Jobs.Reading<ResultBlock> finals = finalsOf(ledger, start);
      desk.answerBy(question, archive -> only(finals.from(archive)));
    } else if (!desk.putOffUntil(question, desk.finalBefore, start + 1)) {
      unfinished(question, start);
    }
  }

  private void unfinished(Question question, long start) {
    Window window = ledger.windows.get(start);
    WindowTotals totals =
        window == null ? new WindowTotals(start, start, ledger.hash) : window.totals().copy();
    Stage stage = start < ledger.totalsFinalBefore() ? Stage.TOTALS_FINAL : Stage.PROVISIONAL;
    Scope scope = ledger.scopeOf(start);
    desk.answerBy(
        question,
        archive -> {
          byte[] bytes =
              totals.encode(
                  KeyFilter.ALL,
                  new WindowJoin(ledger.settings, ledger.hash).count(totals, scope, archive));
          return only(new ResultBlock(ledger.partition, start, stage, true, bytes));
        });
  }

  void busiest(Question question, Query.Busiest query) {
    long start = ledger.finalBefore() - ledger.settings.window();
    if (!question.ownerIsCurrent) {
      question.answer(Desk.CATCHING_UP);
    } else if (start < ledger.oldest()) {
      question.answer(new Answer.Blocks(self, List.of(), ledger.finalBefore()));
    } else {
      Jobs.Reading<ResultBlock> finals = finalsOf(ledger, start);
      desk.answerBy(question, archive -> only(busiest(finals.from(archive), query.limit())));
    }
  }

  private static ResultBlock busiest(ResultBlock block, int limit) {
    record Ranked(long events, String key) {}
    PriorityQueue<Ranked> top = new PriorityQueue<>(Comparator.comparingLong(Ranked::events));
    for (ResultCursor result = block.cursor(); limit > 0 && result.next(); ) {
      long events = result.count() + result.signals();
      if (top.size() < limit || events > top.peek().events()) {
        top.add(new Ranked(events, result.key()));
      }
      if (top.size() > limit) {
        top.poll();
      }
    }
    return block.filter(KeyFilter.only(top.stream().map(Ranked::key).toList()));
  }

  /** How a job gets the block of a final window. */
  static Jobs.Reading<ResultBlock> finalsOf(Ledger ledger, long start) {
    if (start < ledger.inMemoryFrom()) {
      return archive -> archive.finals(start);
    }
    Window window = ledger.windows.get(start);
    ResultBlock block =
        window != null
            ? window.finals()
            : new ResultBlock(ledger.partition, start, Stage.FINAL, true, new byte[0]);
    return archive -> block;
  }

  private Answer only(ResultBlock block) {
    return new Answer.Blocks(self, List.of(block), block.window() + ledger.settings.window());
  }
}
