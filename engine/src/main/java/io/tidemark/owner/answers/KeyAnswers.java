package io.tidemark.owner.answers;

import io.tidemark.cluster.Settings;
import io.tidemark.join.PairCursor;
import io.tidemark.join.PairList;
import io.tidemark.owner.archive.Archive;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.archive.PageView;
import io.tidemark.owner.archive.Scope;
import io.tidemark.owner.ledger.Jobs;
import io.tidemark.owner.ledger.Ledger;
import io.tidemark.owner.ledger.Window;
import io.tidemark.owner.pairs.KeyJoin;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.Pair;
import io.tidemark.result.PairCounts;
import io.tidemark.result.Result;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.Stage;
import io.tidemark.result.Totals;
import io.tidemark.time.Micros;
import io.tidemark.wire.MalformedException;
import java.util.List;

/** Answers for one key in one window, which may be final before the rest of the window is. */
final class KeyAnswers {
  private static final int MOST_PAIRS = 100_000;

  /** A page is first looked for among the authorizations of this part of a window. */
  private static final int FIRST_TRY_DIVISOR = 64;

  private record Listed(KeyJoin.Joined joined, List<PairList.Entry> entries) {}

  private final Desk desk;
  private final Ledger ledger;
  private final Settings settings;
  private final int self;

  KeyAnswers(Desk desk, Ledger ledger, int self) {
    this.desk = desk;
    this.ledger = ledger;
    this.settings = ledger.settings;
    this.self = self;
  }

  void result(Question question, Query.KeyResult query) {
    long start = query.window();
    long end = start + settings.window();
    if (desk.rejects(question, start)) {
      return;
    }
    if (start < ledger.finalBefore()) {
      Jobs.Reading<ResultBlock> finals = WindowAnswers.finalsOf(ledger, start);
      desk.answerBy(question, archive -> pick(finals.from(archive), query));
    } else if (ledger.frontier() >= end || !desk.putOffUntil(question, end)) {
      unfinishedResult(question, query, end);
    }
  }

  private Answer pick(ResultBlock finals, Query.KeyResult query) {
    List<Result> found = finals.filter(KeyFilter.only(List.of(query.key()))).toList();
    return found.isEmpty()
        ? result(query, Stage.FINAL, Totals.ZERO, PairCounts.ZERO)
        : new Answer.OneResult(self, found.get(0));
  }

  private void unfinishedResult(Question question, Query.KeyResult query, long end) {
    Window window = ledger.windows.get(query.window());
    Totals totals = window == null ? Totals.ZERO : window.totals().of(query.key());
    long frontier = ledger.frontier();
    if (totals.count() == 0) {
      question.answer(
          result(
              query, frontier >= end ? Stage.FINAL : Stage.PROVISIONAL, totals, PairCounts.ZERO));
      return;
    }
    Scope scope = ledger.scopeOf(query.window());
    desk.compute(
        question,
        Jobs.Line.QUERY,
        archive ->
            new KeyJoin(settings, archive, query.key())
                .ofWindow(query.window(), null, scope.pages(archive)),
        joined -> {
          long finalAt = Math.max(end, pairsFinalAt(joined));
          if (frontier >= finalAt || !desk.putOffUntil(question, finalAt)) {
            Stage stage =
                frontier >= finalAt
                    ? Stage.FINAL
                    : frontier >= end ? Stage.TOTALS_FINAL : Stage.PROVISIONAL;
            question.answer(result(query, stage, totals, joined.pairs().counts()));
          }
        });
  }

  private Answer result(Query.KeyResult query, Stage stage, Totals totals, PairCounts pairs) {
    return new Answer.OneResult(
        self, new Result(query.key(), query.window(), stage, totals, pairs));
  }

  void pairs(Question question, Query.Pairs query) {
    if (desk.rejects(question, query.window())) {
      return;
    }
    try {
      list(
          question,
          query,
          query.cursor() == null
              ? null
              : PairCursor.decode(query.key(), query.window(), query.cursor()));
    } catch (MalformedException e) {
      question.answer(
          new Answer.Invalid(
              "The cursor is not valid. " + e.getMessage() + " Pass a page's 'next' as it is."));
    }
  }

  private void list(Question question, Query.Pairs query, PairList.Entry after) {
    Scope scope = ledger.scopeOf(query.window());
    long frontier = ledger.frontier();
    boolean windowIsFinal = ledger.hasAllThatDecides(query.window());
    // In between, only all of a key's authorizations together show whether its list is final.
    boolean partWillDo =
        query.authorization() == null
            && (windowIsFinal || frontier < query.window() + settings.window());
    int limit = Math.max(1, Math.min(query.limit(), MOST_PAIRS));
    desk.compute(
        question,
        Jobs.Line.QUERY,
        archive -> {
          List<PageView> pages = scope.pages(archive);
          if (partWillDo) {
            return listPart(archive, pages, query, after, limit + 1);
          }
          KeyJoin.Joined joined =
              new KeyJoin(settings, archive, query.key())
                  .ofWindow(query.window(), query.authorization(), pages);
          return new Listed(joined, joined.pairs().page(query.grade(), after, limit + 1));
        },
        listed -> {
          long finalAt = listFinalAt(query, listed.joined());
          boolean isFinal = windowIsFinal || frontier >= finalAt;
          if (isFinal || !desk.putOffUntil(question, finalAt)) {
            question.answer(page(query, isFinal, listed.entries(), limit));
          }
        });
  }

  /** A hot key fills a page from a sliver of its window, and then the rest need not be read. */
  private Listed listPart(
      Archive archive, List<PageView> pages, Query.Pairs query, PairList.Entry after, int limit)
      throws DamagedException {
    long from = after == null ? Micros.BEGINNING : after.authorization().earliest();
    long to = Math.max(from, query.window()) + settings.window() / FIRST_TRY_DIVISOR;
    KeyJoin.Joined joined =
        new KeyJoin(settings, archive, query.key())
            .ofPart(query.window(), from, to, query.grade(), pages);
    List<PairList.Entry> entries = joined.pairs().page(query.grade(), after, limit);
    if (entries.size() < limit) {
      joined =
          new KeyJoin(settings, archive, query.key())
              .ofPart(query.window(), to + 1, Micros.NEVER, query.grade(), pages);
      entries.addAll(joined.pairs().page(query.grade(), null, limit - entries.size()));
    }
    return new Listed(joined, entries);
  }

  private long pairsFinalAt(KeyJoin.Joined joined) {
    return joined.lastLatest() + settings.within() + 1;
  }

  /** One authorization need not wait for its window, unless its id could count there again. */
  private long listFinalAt(Query.Pairs query, KeyJoin.Joined joined) {
    boolean alone =
        query.authorization() != null
            && joined.lastLatest() > Micros.BEGINNING
            && settings.window() + settings.maxUncertainty() <= ledger.reach.repeats();
    return Math.max(
        pairsFinalAt(joined), alone ? Micros.BEGINNING : query.window() + settings.window());
  }

  private static Answer page(
      Query.Pairs query, boolean isFinal, List<PairList.Entry> entries, int limit) {
    return new Answer.PairPage(
        isFinal,
        entries.stream()
            .limit(limit)
            .map(entry -> new Pair(entry.authorization().id(), entry.signal().id(), entry.grade()))
            .toList(),
        entries.size() > limit
            ? PairCursor.encode(query.key(), query.window(), entries.get(limit - 1))
            : null);
  }
}
