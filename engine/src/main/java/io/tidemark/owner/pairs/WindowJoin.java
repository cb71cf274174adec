package io.tidemark.owner.pairs;

import io.tidemark.cluster.Settings;
import io.tidemark.host.TableHash;
import io.tidemark.join.Join;
import io.tidemark.join.StampRuns;
import io.tidemark.owner.archive.Archive;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.archive.EventPage;
import io.tidemark.owner.archive.PageView;
import io.tidemark.result.PairCounts;
import io.tidemark.time.Micros;
import io.tidemark.window.WindowTotals;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Counts the pairs of all keys of a window, in a job. It keeps its arrays for the next window.
 *
 * <p>Counts are sums. So if the events don't fit in its memory, it takes the authorizations a few
 * pages at a time, and holds each such slice against the signals in its reach, again in slices.
 */
public final class WindowJoin {

  /** About the most that an event takes, with a stamp and a device of its own. */
  private static final long MAX_EVENT_BYTES = 400;

  private final Settings settings;
  private final TableHash hash;

  /** The events of a page that are being added. Their keys are rows of the totals. */
  private final StampRuns chosen;

  private final PageChooser chooser;

  private Join join;
  private JoinGroups devices;

  /** Whether pages in memory have their events' rows in the totals that are being counted. */
  private boolean pagesHaveRows;

  /** How far all the authorizations reach, and how far those of the present slice do. */
  private final Reach ofAll = new Reach();

  private final Reach ofSlice = new Reach();
  private long peakBytes;

  /** The present count's pages, and the range of those whose events it digests. */
  private List<PageView> views = List.of();

  private int ownFrom;
  private int ownTo;

  /** The own pages whose authorizations did not fit in the first slice. */
  private List<PageView> laterHomes = List.of();

  /**
   * By group, the signals that pair for certain with all of the slice. A hot key's slices are
   * short, so that is most of them, and they need no sorting.
   */
  private int @Nullable [] certainToAll;

  private static final class Reach {
    long fromMicros;
    long toMicros;

    void clear() {
      fromMicros = Micros.NEVER;
      toMicros = Micros.BEGINNING;
    }

    void widen(long earliest, long latest) {
      fromMicros = Math.min(fromMicros, earliest);
      toMicros = Math.max(toMicros, latest);
    }

    boolean touches(long earliest, long latest) {
      return latest >= fromMicros && earliest <= toMicros;
    }
  }

  public WindowJoin(Settings settings, TableHash hash) {
    this.hash = hash;
    this.settings = settings;
    chooser = new PageChooser(hash);
    chosen = chooser.chosen;
    join = new Join(settings.withinMicros());
    devices = new JoinGroups(settings, hash);
  }

  /** With this much memory, these pages need no slices. */
  public static long mostBytes(List<PageView> views) {
    return 2 * MAX_EVENT_BYTES * views.stream().mapToLong(PageView::count).sum();
  }

  /**
   * Counts within about {@code limitBytes}, but with no less than a page of each kind. {@code
   * totals} must not change meanwhile. The result is valid until the next call.
   */
  public WindowTotals.PairWriter count(
      WindowTotals totals, List<PageView> views, Archive archive, long limitBytes)
      throws DamagedException {
    pagesHaveRows = true;
    return countInSlices(totals, views, archive, limitBytes);
  }

  /** For totals other than those that the partition state keeps. */
  WindowTotals.PairWriter countApart(
      WindowTotals totals, List<PageView> views, Archive archive, long limitBytes)
      throws DamagedException {
    pagesHaveRows = false;
    return countInSlices(totals, views, archive, limitBytes);
  }

  private WindowTotals.PairWriter countInSlices(
      WindowTotals totals, List<PageView> pages, Archive archive, long limitBytes)
      throws DamagedException {
    // In the order of time, a slice reaches few signals.
    List<PageView> ordered =
        mostBytes(pages) <= limitBytes
            ? pages
            : pages.stream().sorted(Comparator.comparingLong(PageView::earliest)).toList();
    begin(totals, ordered, 0, ordered.size(), archive, limitBytes);
    endStretch(totals, archive, limitBytes);
    return writer();
  }

  /**
   * The first half of a {@link #count} of only the authorizations in a range of the pages. Its
   * digests will have only the events in that range.
   */
  void beginStretch(
      WindowTotals totals, List<PageView> pages, int from, int to, Archive archive, long limitBytes)
      throws DamagedException {
    pagesHaveRows = true;
    begin(totals, pages, from, to, archive, limitBytes);
  }

  private void begin(
      WindowTotals totals, List<PageView> pages, int from, int to, Archive archive, long limitBytes)
      throws DamagedException {
    reset(totals);
    views = pages;
    ownFrom = from;
    ownTo = to;
    long start = totals.startMicros();
    List<PageView> homes =
        pages.subList(from, to).stream()
            .filter(view -> view.overlaps(start, start + settings.windowMicros() - 1))
            .toList();

    // The first round also makes the digests, for which it sees every event.
    int next = 0;
    for (PageView view : homes) {
      boolean fits = sliceHasRoom(limitBytes);
      addAuthorizations(totals, view, archive.load(view), true, fits);
      next += fits ? 1 : 0;
    }
    laterHomes = homes.subList(next, homes.size());
  }

  /** Between the halves, learns how far another stretch's authorizations reach. */
  void uniteSpans(WindowJoin other) {
    join.uniteSpans(other.join);
    ofAll.widen(other.ofAll.fromMicros, other.ofAll.toMicros);
  }

  /** The second half. It leaves the spans as they are, so other threads may read them meanwhile. */
  void endStretch(WindowTotals totals, Archive archive, long limitBytes) throws DamagedException {
    List<PageView> pages = views;
    List<PageView> homes = laterHomes;
    views = List.of();
    laterHomes = List.of();

    List<PageView> withSignals = new ArrayList<>();
    for (int n = 0; n < pages.size(); n++) {
      PageView view = pages.get(n);
      boolean isOwn = n >= ownFrom && n < ownTo;
      // Another stretch's page is read only as far as the present slice reaches.
      if (addSignalsInReach(totals, view, archive, isOwn, limitBytes) || !isOwn) {
        withSignals.add(view);
      }
    }
    countSlice(totals);

    for (int next = 0; next < homes.size() && !withSignals.isEmpty(); ) {
      startSlice();
      for (; next < homes.size() && sliceHasRoom(limitBytes); next++) {
        addAuthorizations(totals, homes.get(next), archive.load(homes.get(next)), false, true);
      }
      for (PageView view : withSignals) {
        addSignalsInReach(totals, view, archive, false, limitBytes);
      }
      countSlice(totals);
    }
  }

  /** Adds what another stretch has come to. */
  void addCounts(WindowJoin other) {
    join.addCounts(other.join);
  }

  WindowTotals.PairWriter writer() {
    return join::write;
  }

  private boolean sliceHasRoom(long limitBytes) {
    return join.authorizationBytes() == 0
        || join.authorizationBytes() + devices.memoryBytes() < limitBytes / 2;
  }

  /** Returns whether the page had a signal in reach: with {@code digests}, of any slice. */
  private boolean addSignalsInReach(
      WindowTotals totals, PageView view, Archive archive, boolean digests, long limitBytes)
      throws DamagedException {
    Reach reach = digests ? ofAll : ofSlice;
    if (!reach.touches(view.earliest(), view.latest())) {
      return false;
    }
    boolean hadAny = addSignals(totals, view, archive.load(view), reach, digests);
    if (join.signalBytes() > limitBytes / 2) {
      countSignalsSoFar(totals);
    }
    return hadAny;
  }

  private void countSlice(WindowTotals totals) {
    countSignalsSoFar(totals);
    if (certainToAll != null) {
      join.countCertain(certainToAll);
    }
  }

  private void countSignalsSoFar(WindowTotals totals) {
    peakBytes =
        Math.max(peakBytes, join.authorizationBytes() + join.signalBytes() + devices.memoryBytes());
    join.count(devices.groups(totals.keys().size()));
    join.clearSignals();
  }

  private void reset(WindowTotals totals) {
    if (join.isOversized()) {
      release();
    }
    join.reset(totals.keys().size());
    ofAll.clear();
    peakBytes = 0;
    startSlice();
  }

  private void startSlice() {
    join.clearAuthorizations();
    devices.clear();
    ofSlice.clear();
    certainToAll = null;
  }

  /** Gives up the arrays, and with them the last result. */
  public void release() {
    join = new Join(settings.withinMicros());
    devices = new JoinGroups(settings, hash);
  }

  /** About the most that the last count held of its events at one time. */
  public long peakBytes() {
    return peakBytes;
  }

  /** A row's pairs in the last count. */
  PairCounts pairsOf(int row) {
    return join.of(row);
  }

  /** As {@link Join#lastLatest}, of a row in the last count. */
  long lastLatest(int row) {
    return join.lastLatest(row);
  }

  private void addAuthorizations(
      WindowTotals totals, PageView view, EventPage page, boolean digests, boolean pairs) {
    long start = totals.startMicros();
    chooser.choose(
        view,
        page,
        PageChooser.AUTHORIZATIONS,
        StampFilter.ALL.midpointIn(start, start + settings.windowMicros() - 1));
    findRows(totals, view, page);
    if (digests) {
      devices.hashAll(page, chosen);
      join.digestAuthorizations(chosen);
      widen(ofAll);
    }
    if (pairs) {
      devices.groupAll(page, chosen);
      join.pairAuthorizations(chosen);
      widen(ofSlice);
    }
  }

  private void widen(Reach reach) {
    long within = settings.withinMicros();
    for (int n = 0; n < chosen.count; n++) {
      reach.widen(chosen.earliest(n) - within, chosen.latest(n) + within);
    }
  }

  /** Returns whether any was in reach of its key's authorizations. */
  private boolean addSignals(
      WindowTotals totals, PageView view, EventPage page, Reach reach, boolean digests) {
    chooser.choose(
        view, page, PageChooser.SIGNALS, StampFilter.touching(reach.fromMicros, reach.toMicros));
    findRows(totals, view, page);
    join.keepInReach(chosen);
    if (digests) {
      devices.hashAll(page, chosen);
      join.digestSignals(chosen);
    }
    devices.findAll(page, chosen);
    for (int n = 0; n < chosen.count; n++) {
      if (!ofSlice.touches(chosen.earliest(n), chosen.latest(n))) {
        chosen.groups[n] = -1;
      } else if (isCertainToAll(chosen.earliest(n), chosen.latest(n)) && chosen.groups[n] >= 0) {
        countCertainToAll(totals, chosen.groups[n]);
        chosen.groups[n] = -1;
      }
    }
    join.pairSignals(chosen);
    return chosen.count > 0;
  }

  private boolean isCertainToAll(long earliest, long latest) {
    long twice = 2 * settings.withinMicros();
    return latest <= ofSlice.fromMicros + twice && earliest >= ofSlice.toMicros - twice;
  }

  private void countCertainToAll(WindowTotals totals, int group) {
    if (certainToAll == null) {
      certainToAll = new int[devices.groups(totals.keys().size())];
    }
    certainToAll[group]++;
  }

  /** Drops those whose keys the totals lack. */
  private void findRows(WindowTotals totals, PageView view, EventPage page) {
    int[] known = pagesHaveRows && view.window() == totals.startMicros() ? page.rows() : null;
    if (known != null) {
      chooser.takeRows(known);
    } else {
      chooser.findKeys(totals.keys(), view, page);
    }
  }
}
