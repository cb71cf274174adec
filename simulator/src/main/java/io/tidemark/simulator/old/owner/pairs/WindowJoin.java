package io.tidemark.simulator.old.owner.pairs;

import io.tidemark.cluster.Settings;
import io.tidemark.host.TableHash;
import io.tidemark.simulator.old.join.Join;
import io.tidemark.simulator.old.owner.archive.Archive;
import io.tidemark.simulator.old.owner.archive.DamagedException;
import io.tidemark.simulator.old.owner.archive.EventPage;
import io.tidemark.simulator.old.owner.archive.PageScope;
import io.tidemark.simulator.old.owner.archive.PageView;
import io.tidemark.result.PairCounts;
import io.tidemark.time.Micros;
import io.tidemark.simulator.old.window.WindowTotals;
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
  /** What a join may take if its caller does not say. */
  private static final long USUAL_LIMIT_BYTES = 16 << 20;

  /** About the most that an event takes, with a stamp and a device of its own. */
  private static final long MAX_EVENT_BYTES = 400;

  private final Settings settings;
  private final TableHash hash;
  private int[] chosen = new int[0];
  private Join join;
  private JoinGroups devices;

  /** Whether pages in memory have their events' rows in the totals that are being counted. */
  private boolean pagesHaveRows;

  /** How far all the authorizations reach, and how far those of the present slice do. */
  private final Reach ofAll = new Reach();

  private final Reach ofSlice = new Reach();
  private long peakBytes;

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
    join = new Join(settings.withinMicros());
    devices = new JoinGroups(settings, hash);
  }

  /** With this much memory, these pages need no slices. */
  public static long mostBytes(List<PageView> views) {
    return 2 * MAX_EVENT_BYTES * views.stream().mapToLong(PageView::count).sum();
  }

  /** {@code totals} must not change meanwhile. The result is valid until the next call. */
  public WindowTotals.PairWriter count(WindowTotals totals, PageScope scope, Archive archive)
      throws DamagedException {
    return count(totals, scope.pages(archive), archive, USUAL_LIMIT_BYTES);
  }

  /** The same within about {@code limitBytes}, but with no less than a page of each kind. */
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
    reset(totals);
    // In the order of time, a slice reaches few signals.
    List<PageView> views =
        mostBytes(pages) <= limitBytes
            ? pages
            : pages.stream().sorted(Comparator.comparingLong(PageView::earliest)).toList();
    long start = totals.startMicros();
    List<PageView> homes =
        views.stream()
            .filter(view -> view.overlaps(start, start + settings.windowMicros() - 1))
            .toList();

    // The first round also makes the digests, for which it sees every event.
    int next = 0;
    for (PageView view : homes) {
      boolean fits = sliceHasRoom(limitBytes);
      addAuthorizations(totals, view, archive.load(view), true, fits);
      next += fits ? 1 : 0;
    }
    List<PageView> withSignals = countSlice(totals, views, archive, true, limitBytes);

    while (next < homes.size() && !withSignals.isEmpty()) {
      startSlice();
      for (; next < homes.size() && sliceHasRoom(limitBytes); next++) {
        addAuthorizations(totals, homes.get(next), archive.load(homes.get(next)), false, true);
      }
      countSlice(totals, withSignals, archive, false, limitBytes);
    }
    return join::write;
  }

  private boolean sliceHasRoom(long limitBytes) {
    return join.authorizationBytes() == 0
        || join.authorizationBytes() + devices.memoryBytes() < limitBytes / 2;
  }

  /** Returns the pages that had a signal in reach: with {@code digests}, of any slice. */
  private List<PageView> countSlice(
      WindowTotals totals, List<PageView> views, Archive archive, boolean digests, long limitBytes)
      throws DamagedException {
    Reach reach = digests ? ofAll : ofSlice;
    certainToAll = null;
    List<PageView> withSignals = new ArrayList<>();
    for (PageView view : views) {
      if (reach.touches(view.earliest(), view.latest())) {
        if (addSignals(totals, view, archive.load(view), reach, digests)) {
          withSignals.add(view);
        }
        if (join.signalBytes() > limitBytes / 2) {
          countSignalsSoFar(totals);
        }
      }
    }
    countSignalsSoFar(totals);
    if (certainToAll != null) {
      join.countCertain(certainToAll);
    }
    return withSignals;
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

  /** The highest {@code latest} of the last count's authorizations; {@code BEGINNING} if none. */
  long lastLatest() {
    return Math.max(Micros.BEGINNING, ofAll.toMicros - settings.withinMicros());
  }

  private void addAuthorizations(
      WindowTotals totals, PageView view, EventPage page, boolean digests, boolean pairs) {
    long start = totals.startMicros();
    long end = start + settings.windowMicros();
    long within = settings.withinMicros();
    for (int n = 0, count = choose(view, page, 0); n < count; n++) {
      int i = chosen[n];
      long midpoint = page.midpointMicros(i);
      int row = midpoint >= start && midpoint < end ? row(totals, view, page, i) : -1;
      if (row >= 0 && digests) {
        join.digestAuthorization(row, page.earliest[i], page.latest[i], devices.hash(page, i));
        ofAll.widen(page.earliest[i] - within, page.latest[i] + within);
      }
      if (row >= 0 && pairs) {
        join.pairAuthorization(row, devices.group(row, page, i), page.earliest[i], page.latest[i]);
        ofSlice.widen(page.earliest[i] - within, page.latest[i] + within);
      }
    }
  }

  /** Returns whether any was in reach of its key's authorizations. */
  private boolean addSignals(
      WindowTotals totals, PageView view, EventPage page, Reach reach, boolean digests) {
    boolean any = false;
    for (int n = 0, count = choose(view, page, 1); n < count; n++) {
      int i = chosen[n];
      long earliest = page.earliest[i];
      long latest = page.latest[i];
      int row = reach.touches(earliest, latest) ? row(totals, view, page, i) : -1;
      if (row >= 0 && join.reaches(row, earliest, latest)) {
        any = true;
        if (digests) {
          join.digestSignal(row, earliest, latest, devices.hash(page, i));
        }
        int group = ofSlice.touches(earliest, latest) ? devices.find(row, page, i) : -1;
        if (group >= 0 && isCertainToAll(earliest, latest)) {
          if (certainToAll == null) {
            certainToAll = new int[devices.groups(totals.keys().size())];
          }
          certainToAll[group]++;
        } else if (group >= 0) {
          join.pairSignal(group, earliest, latest);
        }
      }
    }
    return any;
  }

  private boolean isCertainToAll(long earliest, long latest) {
    long twice = 2 * settings.withinMicros();
    return latest <= ofSlice.fromMicros + twice && earliest >= ofSlice.toMicros - twice;
  }

  /** Lists the counted events of one kind without branching on it: the kinds come in no pattern. */
  private int choose(PageView view, EventPage page, int signal) {
    if (chosen.length < view.count()) {
      chosen = new int[page.capacity()];
    }
    int count = 0;
    for (int i = 0; i < view.count(); i++) {
      if (view.marks().counts(i)) {
        chosen[count] = i;
        count += page.signal(i) ^ signal ^ 1;
      }
    }
    return count;
  }

  private int row(WindowTotals totals, PageView view, EventPage page, int i) {
    return pagesHaveRows && view.page() != null && view.window() == totals.startMicros()
        ? page.rows[i]
        : totals.keys().find(page.keyHashes[i], page.bytes(), page.keyOffset(i), page.keyLength(i));
  }
}
