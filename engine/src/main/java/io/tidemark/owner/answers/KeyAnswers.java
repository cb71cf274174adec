package io.tidemark.owner.answers;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.join.PairCursor;
import io.tidemark.join.PairList;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.archive.Page;
import io.tidemark.owner.archive.PageView;
import io.tidemark.owner.archive.Scope;
import io.tidemark.owner.ledger.Copy;
import io.tidemark.owner.ledger.Jobs;
import io.tidemark.owner.ledger.Ledger;
import io.tidemark.owner.ledger.Window;
import io.tidemark.owner.pairs.KeyJoin;
import io.tidemark.owner.pairs.Pager;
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
import io.tidemark.time.Stamp;
import io.tidemark.wire.MalformedException;
import java.util.List;

/** Answers for one key in one window, which may be final before the rest of the window is. */
final class KeyAnswers {
  private static final int MOST_PAIRS = 100_000;

  private record Listed(List<PairList.Entry> entries, long finalAt) {}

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
    } else if (ledger.frontier() >= end || !desk.putOffUntil(question, desk.frontier, end)) {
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
                .ofWindow(query.window(), scope.pages(archive)),
        joined -> {
          long finalAt = Math.max(end, joined.lastLatest() + settings.within() + 1);
          if (frontier >= finalAt || !desk.putOffUntil(question, desk.frontier, finalAt)) {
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
    Scope homes = query.authorization() == null ? null : homesOf(query, scope);
    long frontier = ledger.frontier();
    boolean windowIsFinal = ledger.hasAllThatDecides(query.window());
    int limit = Math.max(1, Math.min(query.limit(), MOST_PAIRS));
    desk.compute(
        question,
        Jobs.Line.QUERY,
        archive -> {
          List<PageView> pages = scope.pages(archive);
          Pager pager =
              new Pager(
                  settings, archive, query, pages, homes == null ? pages : homes.pages(archive));
          return new Listed(
              pager.list(after, limit + 1),
              windowIsFinal ? Micros.BEGINNING : notFinalBefore(query, pager, frontier));
        },
        listed -> {
          boolean isFinal = frontier >= listed.finalAt();
          if (isFinal || !desk.putOffUntil(question, desk.frontier, listed.finalAt())) {
            question.answer(page(query, isFinal, listed.entries(), limit));
          }
        });
  }

  /** The table of ids knows where a recent authorization lies. */
  private Scope homesOf(Query.Pairs query, Scope scope) {
    Event wanted = Event.authorization(query.authorization(), query.key(), 0);
    List<PageView> views =
        EventAnswers.candidates(ledger, Page.tableIdentity(Copy.cursorAt(wanted), ledger.hash))
            .stream()
            .map(EventAnswers.Candidate::view)
            .filter(view -> view.window() >= scope.archivedUntil())
            .toList();
    return new Scope(scope.archivedFrom(), scope.archivedUntil(), views);
  }

  /**
   * A frontier that the list must still wait for, or one that has passed if it is final. One
   * authorization need not wait for its window, unless its id could count there again.
   */
  private long notFinalBefore(Query.Pairs query, Pager pager, long frontier)
      throws DamagedException {
    long end = query.window() + settings.window();
    boolean alone =
        query.authorization() != null
            && settings.window() + settings.maxUncertainty() <= ledger.reach.repeats();
    if (frontier < end) {
      Stamp only = alone ? pager.anyReaching(Micros.BEGINNING) : null;
      return only == null ? end : only.latest() + settings.within() + 1;
    }
    Stamp open = pager.anyReaching(frontier - settings.within());
    return open == null ? frontier : open.latest() + settings.within() + 1;
  }

  static Answer.PairPage page(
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
