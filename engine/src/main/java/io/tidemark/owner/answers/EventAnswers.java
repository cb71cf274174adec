package io.tidemark.owner.answers;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.Kind;
import io.tidemark.join.Place;
import io.tidemark.owner.archive.Archive;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.archive.Page;
import io.tidemark.owner.archive.PageView;
import io.tidemark.owner.archive.Scope;
import io.tidemark.owner.ledger.Copy;
import io.tidemark.owner.ledger.Jobs;
import io.tidemark.owner.ledger.Ledger;
import io.tidemark.owner.ledger.PageSlot;
import io.tidemark.owner.pairs.Filed;
import io.tidemark.owner.pairs.KeyJoin;
import io.tidemark.owner.pairs.Shortlist;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Answers the queries that are about single events. */
final class EventAnswers {
  private static final int MOST_EVENTS = 10_000;

  record Candidate(PageView view, int index) {}

  private final Desk desk;
  private final Ledger ledger;
  private final Settings settings;

  EventAnswers(Desk desk, Ledger ledger) {
    this.desk = desk;
    this.ledger = ledger;
    this.settings = ledger.settings;
  }

  /** Whether the event may be so old that the archive must be searched for it. */
  boolean searches(Query.FindEvent query) {
    return query.sent() != null && sentOf(query) - settings.horizon() < searchUntil();
  }

  private static Long sentOf(Query.FindEvent query) {
    return query.sent() == null
        ? null
        : Math.max(Micros.BEGINNING / 2, Math.min(query.sent(), Micros.NEVER / 2));
  }

  /** A preview stores nothing, so what it has forgotten is in no archive. */
  private long searchUntil() {
    return Math.max(ledger.fedFrom(), Math.min(ledger.expiredBefore(), ledger.storedBefore()));
  }

  void find(Question question, Query.FindEvent query) {
    Event wanted = new Event(query.id(), query.key(), query.kind(), 0, null, null, null);
    long identity = Page.identity(Copy.cursorAt(wanted));
    long tableIdentity = Page.tableIdentity(Copy.cursorAt(wanted), ledger.hash);
    if (ledger.withholdsCopyOf(tableIdentity)) {
      Runnable untilSettled =
          () ->
              desk.sleepIdleUntil(
                  question,
                  desk.version,
                  ledger.version(),
                  () -> !ledger.withholdsCopyOf(tableIdentity));
      if (!desk.putOff(question, untilSettled)) {
        question.answer(Desk.CHECKING_FOR_REPEAT);
      }
      return;
    }
    List<Candidate> candidates = candidates(ledger, tableIdentity);
    long frontier = ledger.frontier();
    Long sent = sentOf(query);
    long searchUntil = searchUntil();
    long oldest = ledger.oldest();
    long exactFrom = ledger.exactFrom();
    boolean searches = searches(query);
    desk.compute(
        question,
        searches ? Jobs.Line.SEARCH : Jobs.Line.QUERY,
        archive -> {
          Event recent =
              choose(archive, confirmed(archive, candidates, identity, exactFrom), wanted, sent);
          if (!searches
              || recent != null
                  && distance(recent.stamp().earliest(), sent) <= settings.horizon()) {
            return recent;
          }
          Event old = search(archive, wanted, identity, sent, oldest, searchUntil);
          return old != null ? old : recent;
        },
        event -> {
          if (event != null) {
            found(question, event, frontier);
          } else if (sent != null && sent - settings.horizon() < oldest) {
            question.answer(new Answer.Removed(oldest));
          } else if (searches && sent + settings.horizon() < frontier
              || !desk.putOff(
                  question,
                  () ->
                      desk.sleepIdleUntil(
                          question,
                          desk.frontier,
                          frontier,
                          () -> candidates(ledger, tableIdentity).size() > candidates.size()))) {
            question.answer(new Answer.NotFound());
          }
        });
  }

  /** The counted copies that may have this identity. */
  static List<Candidate> candidates(Ledger ledger, long tableIdentity) {
    List<Candidate> candidates = new ArrayList<>();
    for (int locator : ledger.ids.find(tableIdentity)) {
      PageSlot slot = ledger.pages.find(locator);
      int index = PageSlot.indexOf(locator);
      if (slot.window >= ledger.expiredBefore()
          && index < slot.count()
          && slot.marks.counts(index)) {
        candidates.add(new Candidate(slot.view(), index));
      }
    }
    return candidates;
  }

  /**
   * A copy from before the ledger's first whole window may repeat one that the ledger never saw. So
   * the archive must say which copies of that window count.
   */
  private List<Candidate> confirmed(
      Archive archive, List<Candidate> candidates, long identity, long exactFrom)
      throws DamagedException {
    List<Candidate> confirmed = new ArrayList<>();
    for (Candidate candidate : candidates) {
      long window = candidate.view().window();
      if (window >= exactFrom) {
        confirmed.add(candidate);
        continue;
      }
      for (PageView view : archive.pages(window, window + settings.window())) {
        Page page = archive.load(view);
        for (int i = 0; i < view.count(); i++) {
          if (page.identities[i] == identity && view.marks().counts(i)) {
            confirmed.add(new Candidate(view, i));
          }
        }
      }
    }
    return confirmed;
  }

  /**
   * An id counts again after two horizons. Picks the copy nearest to {@code sent}, or the newest.
   */
  private static Event choose(Archive archive, List<Candidate> candidates, Event wanted, Long sent)
      throws DamagedException {
    List<Event> events = new ArrayList<>();
    for (Candidate candidate : candidates) {
      events.add(archive.load(candidate.view()).event(candidate.index()));
    }
    long near = sent == null ? Micros.NEVER : sent;
    return events.stream()
        .filter(event -> Copy.sameIdentity(event, wanted))
        .min(Comparator.comparingLong(event -> distance(event.stamp().earliest(), near)))
        .orElse(null);
  }

  /** Reads the pages within a horizon of {@code sent}, nearest first. */
  private Event search(
      Archive archive, Event wanted, long identity, long sent, long oldest, long until)
      throws DamagedException {
    List<PageView> views =
        archive.pages(
            Math.max(
                oldest - ledger.reach.roundUp(settings.maxUncertainty()),
                settings.windowOf(sent - settings.horizon())),
            Math.min(until, sent + settings.horizon() + 1));
    views.sort(Comparator.comparingLong(view -> distance(view.earliest(), sent)));
    for (PageView view : views) {
      Page page = archive.load(view);
      for (int i = 0; i < view.count(); i++) {
        if (page.identities[i] == identity
            && view.marks().counts(i)
            && distance(page.earliest[i], sent) <= settings.horizon()
            && Copy.sameIdentity(page.event(i), wanted)) {
          return page.event(i);
        }
      }
    }
    return null;
  }

  /** {@code frontier} is the one at which the copy was seen to count. */
  private void found(Question question, Event event, long frontier) {
    Stamp stamp = event.stamp();
    long window = stamp.window(settings.window());
    boolean signal = event.kind() == Kind.SIGNAL;
    long finalAt = 1 + (signal ? stamp.earliest() : stamp.latest() + settings.within());
    boolean isFinal = frontier >= finalAt;
    if (desk.rejects(question, window)
        || !isFinal && desk.putOffUntil(question, desk.frontier, finalAt)) {
      return;
    }
    if (signal) {
      question.answer(new Answer.Found(event, isFinal, null));
      return;
    }
    Scope scope =
        ledger.scope(stamp.earliest() - settings.within(), stamp.latest() + settings.within());
    desk.answerBy(
        question,
        archive ->
            new Answer.Found(
                event,
                isFinal,
                new KeyJoin(settings, archive, event.key())
                    .of(event, scope.pages(archive))
                    .pairs()
                    .counts()));
  }

  void list(Question question, Query.Events query) {
    long start = query.window();
    long end = start + settings.window();
    if (desk.rejects(question, start)
        || ledger.frontier() < end && desk.putOffUntil(question, desk.frontier, end)) {
      return;
    }
    Scope scope = ledger.scope(start, end - 1);
    desk.answerBy(question, archive -> new Answer.Events(first(archive, scope, query)));
  }

  private List<Event> first(Archive archive, Scope scope, Query.Events query)
      throws DamagedException {
    int limit = Math.max(1, Math.min(query.limit(), MOST_EVENTS));
    return new Shortlist(archive, query.key(), scope.pages(archive))
        .from(Place.FIRST, limit, Filed.in(query.window(), settings));
  }

  private static long distance(long time, long other) {
    return Math.abs(time - other);
  }
}
