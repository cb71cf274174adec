package io.tidemark.owner.pairs;

import io.tidemark.cluster.Settings;
import io.tidemark.host.TableHash;
import io.tidemark.join.Join;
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

  private static final int SAMPLED_EVENTS = 16;

  private final Settings settings;
  private final TableHash hash;

  /** The events of a page that are being added, and their keys' rows. */
  private int[] chosen = {};

  private int[] rows = {};
  private int[] keyHashes = {};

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

  /** As {@link Join#lastLatest}, of a row in the last count. */
  long lastLatest(int row) {
    return join.lastLatest(row);
  }

  private void addAuthorizations(
      WindowTotals totals, PageView view, EventPage page, boolean digests, boolean pairs) {
    long start = totals.startMicros();
    long within = settings.withinMicros();
    long[] earliest = page.events.earliest();
    long[] latest = page.events.latest();
    int count = chooseAuthorizations(view, page, start, start + settings.windowMicros() - 1);
    findRows(totals, view, page, count);
    long from = Micros.NEVER;
    long to = Micros.BEGINNING;
    boolean isHot = isHot(count);
    for (int n = 0, end; n < count; n = end) {
      end = isHot ? endOfAlike(earliest, latest, n, count) : n + 1;
      int i = chosen[n];
      int row = rows[n];
      if (row >= 0) {
        from = Math.min(from, earliest[i] - within);
        to = Math.max(to, latest[i] + within);
        if (digests) {
          join.digestAuthorization(row, earliest[i], latest[i], devices.hash(page, i));
          digestAlike(page, n, end);
        }
        if (pairs) {
          join.pairAuthorizations(
              row, devices.group(row, page, i), earliest[i], latest[i], end - n);
        }
      }
    }
    if (digests) {
      ofAll.widen(from, to);
    }
    if (pairs) {
      ofSlice.widen(from, to);
    }
  }

  /** Returns whether any was in reach of its key's authorizations. */
  private boolean addSignals(
      WindowTotals totals, PageView view, EventPage page, Reach reach, boolean digests) {
    long[] earliest = page.events.earliest();
    long[] latest = page.events.latest();
    int count = chooseSignals(view, page, reach);
    findRows(totals, view, page, count);
    count = join.keepInReach(earliest, latest, chosen, rows, count);
    boolean isHot = isHot(count);
    for (int n = 0, end; n < count; n = end) {
      end = isHot ? endOfAlike(earliest, latest, n, count) : n + 1;
      int i = chosen[n];
      if (digests) {
        join.digestSignal(rows[n], earliest[i], latest[i], devices.hash(page, i));
        digestAlike(page, n, end);
      }
      int group = ofSlice.touches(earliest[i], latest[i]) ? devices.find(rows[n], page, i) : -1;
      if (group >= 0 && isCertainToAll(earliest[i], latest[i])) {
        if (certainToAll == null) {
          certainToAll = new int[devices.groups(totals.keys().size())];
        }
        certainToAll[group] += end - n;
      } else if (group >= 0) {
        join.pairSignals(group, earliest[i], latest[i], end - n);
      }
    }
    return count > 0;
  }

  /** Whether most of the first chosen ones have their neighbour's key, and pair by key alone. */
  private boolean isHot(int count) {
    int balance = 0;
    for (int n = 1; n < Math.min(count, SAMPLED_EVENTS); n++) {
      balance += rows[n] == rows[n - 1] ? 1 : -1;
    }
    return balance > 0 && !settings.matchDevice();
  }

  /** Where the chosen ones end that follow this one, and have the same pairs by key and stamp. */
  private int endOfAlike(long[] earliest, long[] latest, int first, int count) {
    int end = first + 1;
    while (end < count
        && rows[end] == rows[first]
        && earliest[chosen[end]] == earliest[chosen[first]]
        && latest[chosen[end]] == latest[chosen[first]]) {
      end++;
    }
    return end;
  }

  /** For those that follow the first. */
  private void digestAlike(EventPage page, int first, int end) {
    if (end > first + 1) {
      int i = chosen[first];
      join.digestAlike(
          rows[first], page.earliest(i), page.latest(i), page.identities(), chosen, first + 1, end);
    }
  }

  private boolean isCertainToAll(long earliest, long latest) {
    long twice = 2 * settings.withinMicros();
    return latest <= ofSlice.fromMicros + twice && earliest >= ofSlice.toMicros - twice;
  }

  /**
   * Lists the counted ones whose midpoints are in a closed range. A branch would follow no pattern.
   */
  private int chooseAuthorizations(PageView view, EventPage page, long fromMicros, long toMicros) {
    reserve(view.count());
    int count = 0;
    for (int i = 0; i < view.count(); i++) {
      long midpoint = page.midpointMicros(i);
      int isOutside = (int) (((midpoint - fromMicros) | (toMicros - midpoint)) >>> 63);
      chosen[count] = i;
      count += view.marks().weight(i) & ~(page.signal(i) | isOutside);
    }
    return count;
  }

  private int chooseSignals(PageView view, EventPage page, Reach reach) {
    reserve(view.count());
    int count = 0;
    for (int i = 0; i < view.count(); i++) {
      int isOutside =
          (int)
              (((page.latest(i) - reach.fromMicros) | (reach.toMicros - page.earliest(i))) >>> 63);
      chosen[count] = i;
      count += view.marks().weight(i) & page.signal(i) & ~isOutside;
    }
    return count;
  }

  private void reserve(int events) {
    if (chosen.length < events) {
      chosen = new int[events];
      rows = new int[events];
      keyHashes = new int[events];
    }
  }

  /** A key that the totals lack gets -1. */
  private void findRows(WindowTotals totals, PageView view, EventPage page, int count) {
    int[] known = pagesHaveRows && view.window() == totals.startMicros() ? page.rows() : null;
    if (known != null) {
      for (int n = 0; n < count; n++) {
        rows[n] = known[chosen[n]];
      }
      return;
    }
    for (int n = 0; n < count; n++) {
      keyHashes[chosen[n]] = (int) hash.of(page.events.keys(), chosen[n]);
    }
    totals.keys().find(page.events.keys(), keyHashes, chosen, count, rows);
  }
}
