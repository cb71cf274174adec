package io.tidemark.owner.pairs;

import io.tidemark.cluster.Settings;
import io.tidemark.host.TableHash;
import io.tidemark.join.Join;
import io.tidemark.join.StampRuns;
import io.tidemark.owner.archive.Archive;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.archive.EventPage;
import io.tidemark.owner.archive.PageView;
import io.tidemark.time.Micros;
import io.tidemark.window.WindowTotals;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Counts most of a window's pairs while the window is still open, so that its finals wait only for
 * its edges. It comes to the same as a {@link WindowJoin}, which does all the work whenever this
 * gives up. Each call is one job, and none may overlap another. See
 * journal/pairs-before-the-end.md.
 *
 * <pre>
 * authorizations  | head |  advance  | advance | ... | tail |     head and tail are left to finish
 *               start                                      end
 * </pre>
 *
 * <p>An authorization is counted once the frontier is beyond its reach, since no copy behind the
 * frontier can come or go. An open window's totals change meanwhile, so {@link #advance} never
 * reads them: it uses the rows that the window's own pages have kept. That leaves the head, whose
 * authorizations may reach signals in the pages of earlier windows.
 *
 * <p>A signal is in its key's digest if it reaches the span of all that key's authorizations. Spans
 * only grow, so one that reaches it now is digested at once, and any other is noted for the end.
 */
public final class RunningJoin {
  /** A key, the stamp's edges, and a hash. */
  private static final int NOTE_LONGS = 4;

  private final Settings settings;
  private final PageChooser chooser;
  private final StampRuns chosen;
  private final Join join;
  private final JoinGroups devices;
  private final LongArrayList outOfReach = new LongArrayList();

  private long startMicros;
  private int keys;

  /** The highest {@code latest} in the pages of earlier windows, and at least just before it. */
  private long earlierLatest;

  /**
   * The head apart, authorizations that end before this are counted. The window's own signals that
   * start before it are digested or noted.
   */
  private long doneBeforeMicros;

  /** No authorization that has been counted reaches further back. */
  private long reachFromMicros;

  /** Of the present call. The totals are null while the window is open. */
  private @Nullable WindowTotals totals;

  private long limitBytes;
  private long peakBytes;

  public RunningJoin(Settings settings, TableHash hash) {
    this.settings = settings;
    chooser = new PageChooser(hash);
    chosen = chooser.chosen;
    join = new Join(settings.withinMicros());
    devices = new JoinGroups(settings, hash);
  }

  /**
   * Forgets the last window, and keeps its arrays.
   *
   * @param views all that touch the window so far. The frontier must have reached it
   */
  public void begin(long windowStartMicros, List<PageView> views) {
    startMicros = windowStartMicros;
    earlierLatest = earlierLatest(views);
    doneBeforeMicros = windowStartMicros;
    reachFromMicros = Micros.NEVER;
    keys = 0;
    peakBytes = 0;
    join.reset(0);
    outOfReach.clear();
  }

  /** The pages of the next {@link #advance} must be all of the window's that reach this time. */
  public long neededFromMicros() {
    return doneBeforeMicros - settings.maxUncertaintyMicros() - settings.withinMicros();
  }

  /**
   * Counts what a frontier within the window has settled. It gives up, and returns false, if a page
   * has left the memory or if it would need over {@code limitBytes}.
   *
   * @param rows how many the totals had when the pages were listed
   */
  public boolean advance(
      long frontier, int rows, List<PageView> views, Archive archive, long limitBytes)
      throws DamagedException {
    prepare(null, rows, limitBytes);
    long until = Math.max(doneBeforeMicros, frontier - settings.withinMicros());
    StampFilter settled = afterHead().latestIn(doneBeforeMicros, until - 1);
    StampFilter signals = StampFilter.ALL.earliestIn(doneBeforeMicros, until - 1);
    doneBeforeMicros = until;
    return pair(settled, views, archive) && digest(signals, views, archive);
  }

  /**
   * Counts the rest, with the arguments and the result of {@link WindowJoin#count}. Null if it
   * gives up.
   */
  public WindowTotals.@Nullable PairWriter finish(
      WindowTotals ofWindow, List<PageView> views, Archive archive, long limitBytes)
      throws DamagedException {
    prepare(ofWindow, ofWindow.keys().size(), limitBytes);
    boolean isCounted =
        earlierLatest(views) <= earlierLatest
            && pair(ownAuthorizations().earliestIn(Long.MIN_VALUE, headEndMicros()), views, archive)
            && pair(afterHead().latestIn(doneBeforeMicros, Long.MAX_VALUE), views, archive)
            && digest(signalsStarting(Long.MIN_VALUE, startMicros - 1), views, archive)
            && digest(signalsStarting(doneBeforeMicros, Long.MAX_VALUE), views, archive);
    totals = null;
    if (!isCounted) {
      return null;
    }
    long[] notes = outOfReach.elements();
    for (int at = 0; at < outOfReach.size(); at += NOTE_LONGS) {
      if (join.reaches((int) notes[at], notes[at + 1], notes[at + 2])) {
        join.digestSignal((int) notes[at], notes[at + 1], notes[at + 2], notes[at + 3]);
      }
    }
    return join::write;
  }

  /** About the most that it has held for this window. */
  public long peakBytes() {
    return peakBytes;
  }

  private void prepare(@Nullable WindowTotals closedTotals, int rows, long mostBytes) {
    totals = closedTotals;
    limitBytes = mostBytes;
    keys = rows;
    join.addKeysUpTo(rows);
  }

  private long earlierLatest(List<PageView> views) {
    return views.stream()
        .filter(view -> view.window() < startMicros)
        .mapToLong(PageView::latest)
        .reduce(startMicros - 1, Math::max);
  }

  /** The last {@code earliest} of the head. */
  private long headEndMicros() {
    return earlierLatest + settings.withinMicros();
  }

  private StampFilter ownAuthorizations() {
    return StampFilter.ALL.midpointIn(startMicros, startMicros + settings.windowMicros() - 1);
  }

  private StampFilter afterHead() {
    return ownAuthorizations().earliestIn(headEndMicros() + 1, Long.MAX_VALUE);
  }

  private StampFilter signalsStarting(long fromMicros, long toMicros) {
    return StampFilter.ALL
        .earliestIn(fromMicros, toMicros)
        .latestIn(reachFromMicros, Long.MAX_VALUE);
  }

  /** Digests these authorizations, and counts their pairs. */
  private boolean pair(StampFilter authorizations, List<PageView> views, Archive archive)
      throws DamagedException {
    join.clearAuthorizations();
    join.clearSignals();
    devices.clear();
    long[] reach = {Micros.NEVER, Micros.BEGINNING};
    Step add =
        page -> {
          devices.hashAll(page, chosen);
          join.digestAuthorizations(chosen);
          devices.groupAll(page, chosen);
          join.pairAuthorizations(chosen);
          for (int n = 0; n < chosen.count; n++) {
            reach[0] = Math.min(reach[0], chosen.earliest(n) - settings.withinMicros());
            reach[1] = Math.max(reach[1], chosen.latest(n) + settings.withinMicros());
          }
        };
    if (!forEachPage(PageChooser.AUTHORIZATIONS, authorizations, views, archive, add)) {
      return false;
    }
    if (reach[0] > reach[1]) {
      return true;
    }
    reachFromMicros = Math.min(reachFromMicros, reach[0]);
    Step offer =
        page -> {
          join.keepInReach(chosen);
          devices.findAll(page, chosen);
          join.pairSignals(chosen);
        };
    StampFilter inReach = StampFilter.touching(reach[0], reach[1]);
    if (!forEachPage(PageChooser.SIGNALS, inReach, views, archive, offer)) {
      return false;
    }
    join.count(devices.groups(keys));
    return true;
  }

  private boolean digest(StampFilter signals, List<PageView> views, Archive archive)
      throws DamagedException {
    return forEachPage(PageChooser.SIGNALS, signals, views, archive, this::digestOrNote);
  }

  private void digestOrNote(EventPage page) {
    devices.hashAll(page, chosen);
    for (int n = 0; n < chosen.count; n++) {
      int key = chosen.keys[n];
      if (join.reaches(key, chosen.earliest(n), chosen.latest(n))) {
        join.digestSignal(key, chosen.earliest(n), chosen.latest(n), chosen.hashes[n]);
      } else if (totals == null) {
        outOfReach.add(key);
        outOfReach.add(chosen.earliest(n));
        outOfReach.add(chosen.latest(n));
        outOfReach.add(chosen.hashes[n]);
      }
    }
  }

  /** Works on the chosen events of one page. */
  private interface Step {
    void run(EventPage page);
  }

  /** Returns false if it has had to give up. */
  private boolean forEachPage(
      int kind, StampFilter stamps, List<PageView> views, Archive archive, Step step)
      throws DamagedException {
    for (PageView view : views) {
      if (!stamps.mayAcceptAnyOf(view)) {
        continue;
      }
      EventPage own = view.window() == startMicros ? view.page() : null;
      int[] rows = own == null ? null : own.rows();
      if (rows == null && totals == null) {
        return false;
      }
      EventPage page = archive.load(view);
      chooser.choose(view, page, kind, stamps);
      if (rows != null) {
        chooser.takeRows(rows);
      } else if (totals != null) {
        chooser.findRows(totals, view, page);
      }
      step.run(page);
      peakBytes = Math.max(peakBytes, heldBytes());
      if (peakBytes > limitBytes) {
        return false;
      }
    }
    return true;
  }

  private long heldBytes() {
    return join.keyBytes()
        + join.authorizationBytes()
        + join.signalBytes()
        + devices.memoryBytes()
        + (long) Long.BYTES * outOfReach.elements().length;
  }
}
