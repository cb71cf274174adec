package io.tidemark.owner.pairs;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.join.Join;
import io.tidemark.join.PairList;
import io.tidemark.join.PairListPosition;
import io.tidemark.join.SortedEvents;
import io.tidemark.owner.archive.Archive;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.archive.EventPage;
import io.tidemark.owner.archive.PageView;
import io.tidemark.result.Grade;
import io.tidemark.result.PairCounts;
import io.tidemark.time.Micros;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Holds one key's authorizations against the signals around them, in a job. Both are taken in
 * slices that fit a limit of memory, but of no less than a page.
 */
public final class KeyJoin {
  /** About the most that an event takes until its slice is listed, with a device of its own. */
  private static final long EVENT_BYTES = 400;

  private static final Comparator<PairListPosition> BY_PLACE =
      Comparator.comparingLong(PairListPosition::earliest)
          .thenComparingLong(PairListPosition::latest)
          .thenComparing(PairListPosition::id);

  private static final Comparator<PairList.Entry> LISTING_ORDER =
      Comparator.comparing(PairList.Entry::authorization, BY_PLACE)
          .thenComparing(PairList.Entry::signal, BY_PLACE);

  private final Settings settings;
  private final Archive archive;
  private final byte[] key;

  private final JoinGroups devices;
  private final List<PageView> views;
  private final long sliceEvents;

  public KeyJoin(
      Settings settings, Archive archive, String key, List<PageView> pages, long limitBytes) {
    this.settings = settings;
    this.archive = archive;
    this.key = key.getBytes(StandardCharsets.UTF_8);

    this.devices = new JoinGroups(settings, archive.hash());
    // In the order of time, a slice reaches few signals.
    this.views = pages.stream().sorted(Comparator.comparingLong(PageView::earliest)).toList();
    this.sliceEvents = sliceEvents(limitBytes);
  }

  static long sliceEvents(long limitBytes) {
    return Math.max(1, limitBytes / 2 / EVENT_BYTES);
  }

  /** One authorization's pairs. */
  public PairCounts count(Event authorization) throws DamagedException {
    return countEach(List.of(authorization)).of(0);
  }

  /**
   * The pairs of each, by its place in the list. Only the first has a digest that means anything.
   */
  Join countEach(List<Event> authorizations) throws DamagedException {
    EventPage own = EventPage.of(authorizations);
    Join join = new Join(settings.withinMicros());
    join.reset(authorizations.size());
    devices.clear();
    long fromMicros = Micros.NEVER;
    long toMicros = Micros.BEGINNING;
    for (int i = 0; i < authorizations.size(); i++) {
      join.addAuthorization(
          i, devices.group(0, own, i), own.earliest(i), own.latest(i), devices.hash(own, i));
      fromMicros = Math.min(fromMicros, own.earliest(i) - settings.withinMicros());
      toMicros = Math.max(toMicros, own.latest(i) + settings.withinMicros());
    }
    for (PageView view : views) {
      if (view.overlaps(fromMicros, toMicros)) {
        addSignalsTo(join, view, fromMicros, toMicros);
      }
      if (join.signalBytes() > join.authorizationBytes()) {
        join.count(devices.groups(1));
        join.clearSignals();
      }
    }
    join.count(devices.groups(1));
    return join;
  }

  private void addSignalsTo(Join join, PageView view, long fromMicros, long toMicros)
      throws DamagedException {
    EventPage page = archive.load(view);
    for (int i = 0; i < view.count(); i++) {
      if (isSignal(view, page, i) && page.latest(i) >= fromMicros && page.earliest(i) <= toMicros) {
        if (join.reaches(0, page.earliest(i), page.latest(i))) {
          join.digestSignal(0, page.earliest(i), page.latest(i), devices.hash(page, i));
        }
        int group = devices.find(0, page, i);
        if (group >= 0) {
          join.pairSignal(group, page.earliest(i), page.latest(i));
        }
      }
    }
  }

  /**
   * The first pairs after {@code after}, of the chosen authorizations whose {@code earliest} is in
   * a closed range.
   */
  List<PairList.Entry> page(
      WindowEventFilter chosen,
      long fromMicros,
      long toMicros,
      Grade grade,
      PairList.@Nullable Entry after,
      int limit)
      throws DamagedException {
    List<PairList.Entry> best = new ArrayList<>();
    Slice slice = new Slice(grade, after, limit);
    long lastMicros = toMicros;
    for (PageView view : views) {
      if (view.earliest() <= lastMicros
          && view.lastEarliest() >= fromMicros
          && chosen.mayBeIn(view)) {
        slice.addAuthorizations(view, chosen, fromMicros, lastMicros);
      }
      if (slice.authorizations.size() >= sliceEvents) {
        slice.offerPairsTo(best);
        slice = new Slice(grade, after, limit);
        if (best.size() == limit) {
          // No later authorization can get into the page.
          lastMicros = best.get(limit - 1).authorization().earliest();
        }
      }
    }
    slice.offerPairsTo(best);
    return best;
  }

  /** The first pairs after {@code after} of these authorizations, in one pass over the signals. */
  List<PairList.Entry> page(
      List<Event> authorizations, Grade grade, PairList.@Nullable Entry after, int limit)
      throws DamagedException {
    EventPage own = EventPage.of(authorizations);
    Slice slice = new Slice(grade, after, limit);
    for (int i = 0; i < authorizations.size(); i++) {
      slice.addAuthorization(own, i);
    }
    List<PairList.Entry> best = new ArrayList<>();
    slice.offerPairsTo(best);
    return best;
  }

  private boolean isSignal(PageView view, EventPage page, int i) {
    return page.hasKey(i, key) && page.signal(i) == 1 && view.marks().counts(i);
  }

  /** Some of the authorizations. */
  private final class Slice {
    final SortedEvents authorizations = new SortedEvents();

    private final Grade grade;
    private final PairList.@Nullable Entry after;
    private final int limit;

    /** What a signal must reach: with its stamp for a possible pair, else with its midpoint. */
    private long reachFromMicros = Micros.NEVER;

    private long reachToMicros = Micros.BEGINNING;

    Slice(Grade grade, PairList.@Nullable Entry after, int limit) {
      this.grade = grade;
      this.after = after;
      this.limit = limit;
      devices.clear();
    }

    void addAuthorizations(PageView view, WindowEventFilter chosen, long fromMicros, long toMicros)
        throws DamagedException {
      EventPage page = archive.load(view);
      for (int i = 0; i < view.count(); i++) {
        if (page.hasKey(i, key)
            && view.marks().counts(i)
            && page.earliest(i) >= fromMicros
            && page.earliest(i) <= toMicros
            && chosen.takes(page, i)) {
          addAuthorization(page, i);
        }
      }
    }

    void addAuthorization(EventPage page, int i) {
      add(authorizations, devices.group(0, page, i), page, i);
      reachFromMicros = Math.min(reachFromMicros, lowEnd(page, i) - settings.withinMicros());
      reachToMicros = Math.max(reachToMicros, highEnd(page, i) + settings.withinMicros());
    }

    private long lowEnd(EventPage page, int i) {
      return grade == Grade.POSSIBLE ? page.earliest(i) : page.midpointMicros(i);
    }

    private long highEnd(EventPage page, int i) {
      return grade == Grade.POSSIBLE ? page.latest(i) : page.midpointMicros(i);
    }

    private boolean mayReach(PageView view) {
      return grade == Grade.POSSIBLE
          ? view.overlaps(reachFromMicros, reachToMicros)
          : view.hasMidpoints(reachFromMicros, reachToMicros);
    }

    /** Leaves in {@code best} the first pairs among those and this slice's. */
    void offerPairsTo(List<PairList.Entry> best) throws DamagedException {
      SortedEvents signals = new SortedEvents();
      for (PageView view : views) {
        if (mayReach(view)) {
          addSignals(view, signals);
        }
        if (signals.size() >= sliceEvents) {
          offer(signals, best);
          signals = new SortedEvents();
        }
      }
      offer(signals, best);
    }

    private void addSignals(PageView view, SortedEvents signals) throws DamagedException {
      EventPage page = archive.load(view);
      for (int i = 0; i < view.count(); i++) {
        if (isSignal(view, page, i)
            && highEnd(page, i) >= reachFromMicros
            && lowEnd(page, i) <= reachToMicros) {
          int group = devices.find(0, page, i);
          if (group >= 0) {
            add(signals, group, page, i);
          }
        }
      }
    }

    private void offer(SortedEvents signals, List<PairList.Entry> best) {
      if (signals.size() > 0) {
        PairList pairs =
            new PairList(settings.withinMicros(), authorizations, signals, devices.groups(1));
        best.addAll(pairs.page(grade, after, limit));
        best.sort(LISTING_ORDER);
        best.subList(Math.min(limit, best.size()), best.size()).clear();
      }
    }

    private void add(SortedEvents sorted, int group, EventPage page, int i) {
      byte[] id = page.id(i);
      sorted.add(group, page.earliest(i), page.latest(i), devices.hash(page, i), id, 0, id.length);
    }
  }
}
