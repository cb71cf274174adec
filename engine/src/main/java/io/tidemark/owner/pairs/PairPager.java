package io.tidemark.owner.pairs;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.join.Join;
import io.tidemark.join.PairList;
import io.tidemark.join.PairListPosition;
import io.tidemark.join.PairRule;
import io.tidemark.owner.archive.Archive;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.archive.PageView;
import io.tidemark.query.Query;
import io.tidemark.result.Grade;
import io.tidemark.result.Pair;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lists a page of one key's pairs in one window, in a job.
 *
 * <p>On a hot key one or two authorizations fill a page. So it first walks: the next authorization,
 * then its first signals, each from the few pages that can hold them. Only if pairs turn out to be
 * sparse does it join many authorizations at once.
 */
public final class PairPager {
  /** The walk goes on while so many authorizations like the last would fill a page. */
  private static final int MAX_STEPS = 4;

  /** A join is first tried on the authorizations of this part of a window. */
  private static final int FIRST_TRY_DIVISOR = 64;

  private final Settings settings;
  private final Archive archive;
  private final Query.Pairs query;
  private final List<PageView> pages;
  private final long limitBytes;
  private final TopEvents authorizations;
  private final TopEvents signals;
  private final WindowEventFilter all;
  private final WindowEventFilter chosen;
  private long maxEvents = Long.MAX_VALUE;
  private PairList.@Nullable Entry stoppedAfter;

  /**
   * {@code pages} are all that bear on the window; the authorizations lie in {@code homes}. A join
   * takes about {@code limitBytes}.
   */
  public PairPager(
      Settings settings,
      Archive archive,
      Query.Pairs query,
      List<PageView> pages,
      List<PageView> homes,
      long limitBytes) {
    this.limitBytes = limitBytes;
    this.settings = settings;
    this.archive = archive;
    this.query = query;
    this.pages = pages;
    signals = new TopEvents(archive, query.key(), pages);
    authorizations = homes == pages ? signals : new TopEvents(archive, query.key(), homes);
    all = WindowEventFilter.in(query.window(), settings).authorizations(query.authorization());
    chosen =
        query.grade() == Grade.CERTAIN && !query.unpaired()
            ? all.noWiderThan(2 * settings.withinMicros())
            : all;
  }

  /** Lets a join stop before the page is full, once it may have looked at about so many events. */
  public PairPager stoppingAfter(long events) {
    maxEvents = events;
    return this;
  }

  /** Where the next page begins, if the list has ended early. */
  public PairList.@Nullable Entry stoppedAfter() {
    return stoppedAfter;
  }

  /** The stamp of an authorization, of any grade, that ends at this time or later; or null. */
  public @Nullable Stamp anyReaching(long timeMicros) throws DamagedException {
    List<Event> found = authorizations.from(PairListPosition.FIRST, 1, all.reaching(timeMicros));
    return found.isEmpty() ? null : found.get(0).stamp();
  }

  /** Up to {@code limit} pairs that follow {@code after}, or null's: the first. */
  public List<PairList.Entry> list(PairList.@Nullable Entry after, int limit)
      throws DamagedException {
    List<PairList.Entry> page = new ArrayList<>();
    if (query.unpaired()) {
      listUnpaired(after, limit, page);
      return page;
    } else if (settings.matchDevice() && query.authorization() == null) {
      // Devices make pairs sparse on the hottest key.
      join(after, limit, page);
      return page;
    }
    PairListPosition from = after == null ? PairListPosition.FIRST : after.authorization();
    while (page.size() < limit) {
      List<Event> next = authorizations.from(from, 1, chosen);
      if (next.isEmpty()) {
        break;
      }
      PairListPosition place = TopEvents.placeOf(next.get(0));
      boolean begun = after != null && place.equals(after.authorization());
      int found =
          step(
              next.get(0),
              after != null && begun ? after.signal().next() : PairListPosition.FIRST,
              limit,
              page);
      if (!begun && found * MAX_STEPS < limit && query.authorization() == null) {
        join(new PairList.Entry(place, PairListPosition.LAST, query.grade()), limit, page);
        break;
      }
      from = place.next();
    }
    return page;
  }

  /**
   * Counts the pairs of the next authorizations, twice as many in each round, until the page is
   * full.
   */
  private void listUnpaired(PairList.@Nullable Entry after, int limit, List<PairList.Entry> page)
      throws DamagedException {
    long events = pages.stream().mapToLong(PageView::count).sum();
    long most = Math.max(limit, KeyJoin.sliceEvents(limitBytes));
    KeyJoin join = new KeyJoin(settings, archive, query.key(), pages, limitBytes);
    PairListPosition from = after == null ? PairListPosition.FIRST : after.authorization().next();
    long eventsLeft = maxEvents;
    for (int slice = limit; ; slice = (int) Math.min(most, 2L * slice)) {
      List<Event> some = authorizations.from(from, slice, chosen);
      Join counts = join.countEach(some);
      for (int i = 0; i < some.size() && page.size() < limit; i++) {
        Grade grade = PairRule.unpaired(counts.of(i));
        if (grade != null && PairRule.meets(grade, query.grade())) {
          page.add(
              new PairList.Entry(TopEvents.placeOf(some.get(i)), PairListPosition.LAST, grade));
        }
      }
      if (some.size() < slice || page.size() == limit) {
        return;
      }
      PairListPosition last = TopEvents.placeOf(some.get(slice - 1));
      eventsLeft -= 2 * events;
      if (eventsLeft <= 0) {
        stoppedAfter = new PairList.Entry(last, PairListPosition.LAST, query.grade());
        return;
      }
      from = last.next();
    }
  }

  /** The entries as an answer has them: with their events, if the query asks for those. */
  public List<Pair> toPairs(List<PairList.Entry> entries) throws DamagedException {
    return query.events()
        ? new PairEvents(entries).read(signals)
        : entries.stream().map(PairList.Entry::toPair).toList();
  }

  /** Adds one authorization's pairs, and returns how many. */
  private int step(Event authorization, PairListPosition from, int limit, List<PairList.Entry> page)
      throws DamagedException {
    MatchingSignals partners = new MatchingSignals(authorization, query.grade(), settings);
    List<Event> found = signals.from(from, limit - page.size(), partners);
    for (Event signal : found) {
      page.add(partners.pairWith(signal));
    }
    return found.size();
  }

  private void join(PairList.@Nullable Entry after, int limit, List<PairList.Entry> page)
      throws DamagedException {
    long events = pages.stream().mapToLong(PageView::count).sum();
    long slice = KeyJoin.sliceEvents(limitBytes);
    // At worst half are authorizations, and each slice of those is held against all the rest.
    if (events / 2 / slice * events > maxEvents) {
      joinInRounds(after, limit, page, (int) slice, Math.max(1, maxEvents / events / 2));
      return;
    }
    long from = after == null ? Micros.BEGINNING : after.authorization().earliest();
    long to = Math.max(from, query.window()) + settings.windowMicros() / FIRST_TRY_DIVISOR;
    joinPart(from, to, after, limit, page);
    joinPart(to + 1, Micros.NEVER, null, limit, page);
  }

  /** Each round picks the next authorizations in the list's order, so it can be the last. */
  private void joinInRounds(
      PairList.@Nullable Entry after, int limit, List<PairList.Entry> page, int slice, long rounds)
      throws DamagedException {
    PairListPosition from = after == null ? PairListPosition.FIRST : after.authorization();
    if (after != null && after.signal().equals(PairListPosition.LAST)) {
      from = from.next();
    }
    for (long round = 1; ; round++) {
      List<Event> some = authorizations.from(from, slice, chosen);
      page.addAll(
          new KeyJoin(settings, archive, query.key(), pages, limitBytes)
              .page(some, query.grade(), after, limit - page.size()));
      if (some.size() < slice || page.size() == limit) {
        return;
      }
      PairListPosition last = TopEvents.placeOf(some.get(slice - 1));
      if (round == rounds) {
        stoppedAfter = new PairList.Entry(last, PairListPosition.LAST, query.grade());
        return;
      }
      from = last.next();
    }
  }

  private void joinPart(
      long fromMicros,
      long toMicros,
      PairList.@Nullable Entry after,
      int limit,
      List<PairList.Entry> page)
      throws DamagedException {
    if (page.size() < limit) {
      page.addAll(
          new KeyJoin(settings, archive, query.key(), pages, limitBytes)
              .page(chosen, fromMicros, toMicros, query.grade(), after, limit - page.size()));
    }
  }
}
