package io.tidemark.owner.pairs;

import io.tidemark.cluster.Settings;
import io.tidemark.host.ForkJoin;
import io.tidemark.host.TableHash;
import io.tidemark.owner.archive.Archive;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.archive.EventPage;
import io.tidemark.owner.archive.PageView;
import io.tidemark.owner.pairs.PartialJoin.Source;
import io.tidemark.time.Micros;
import io.tidemark.window.KeyDictionary;
import io.tidemark.window.WindowTotals;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Counts a window's pairs as its events come, so that its finals wait only for the last signals. It
 * comes to the same as a {@link WindowJoin}, which does all the work whenever this gives up. No
 * call may overlap another. See journal/pairs-before-the-end.md.
 *
 * <pre>
 * authorizations  | head |  advance  | advance | ... | close |
 * signals       |          advance   | advance | ... | close | finish |
 *                start                                      end
 * </pre>
 *
 * <p>No copy behind the frontier can come or go. So {@link #advance} counts an authorization once
 * the frontier is beyond its reach. At the window's end all authorizations are known, and {@link
 * #close} holds the rest against the signals so far. That leaves the later signals to {@link
 * #finish}.
 *
 * <p>An open window's totals change meanwhile, so {@link #advance} never reads them: it uses the
 * rows that the window's own pages have kept. The <i>head</i> are the authorizations that may reach
 * into the pages of earlier windows. It is counted once, with numbers of its own for their keys.
 */
public final class RunningJoin {
  private static final long ANY_START = Long.MIN_VALUE;
  private static final long ANY_END = Long.MAX_VALUE;

  private final Settings settings;
  private final TableHash hash;
  private final ForkJoin forkJoin;
  private final int leastEvents;
  private final PartialJoin main;
  private final PartialJoin head;
  private final KeyDictionary headKeys = new KeyDictionary();

  /** One for each further thread of an advance. */
  private final List<PartialJoin> helpers = new ArrayList<>();

  private long startMicros;

  /** The highest {@code latest} in the pages of earlier windows, and at least just before it. */
  private long earlierLatest;

  private boolean isHeadCounted;

  /**
   * The head apart, authorizations that end before this are counted. The window's own signals that
   * start before it are digested or noted.
   */
  private long doneBeforeMicros;

  /** Once it is closed, all signals that start before this are counted and digested. */
  private long closedBeforeMicros;

  /** {@code leastEvents} is what a stretch of an advance must have to be worth a thread. */
  public RunningJoin(Settings settings, TableHash hash, ForkJoin forkJoin, int leastEvents) {
    this.settings = settings;
    this.hash = hash;
    this.forkJoin = forkJoin;
    this.leastEvents = leastEvents;
    main = new PartialJoin(settings, hash);
    head = new PartialJoin(settings, hash);
  }

  /**
   * Forgets the last window, and keeps its arrays.
   *
   * @param views all that touch the window so far. The frontier must have reached it
   */
  public void begin(long windowStartMicros, List<PageView> views) {
    startMicros = windowStartMicros;
    earlierLatest = earlierLatest(views);
    isHeadCounted = false;
    doneBeforeMicros = windowStartMicros;
    closedBeforeMicros = Micros.BEGINNING;
    main.reset();
    head.reset();
    headKeys.clear();
    helpers.forEach(PartialJoin::reset);
  }

  /**
   * The next call needs only the pages that reach this time, of this window and later ones. With
   * {@code BEGINNING} it needs all that a {@link WindowJoin} would.
   */
  public long neededFromMicros() {
    if (isClosed()) {
      return Math.min(closedBeforeMicros, endMicros()) - settings.withinMicros();
    }
    return isHeadCounted
        ? doneBeforeMicros - settings.maxUncertaintyMicros() - settings.withinMicros()
        : Micros.BEGINNING;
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
    if (isHeadDue(frontier, views) && !countHead(views, archive, limitBytes)) {
      return false;
    }
    long from = doneBeforeMicros;
    long until = Math.max(from, frontier - settings.withinMicros());
    doneBeforeMicros = until;
    List<PageView> own = views.stream().filter(view -> view.window() == startMicros).toList();
    if (own.stream().anyMatch(view -> view.page() == null && view.latest() >= from)) {
      return false;
    }
    long events = own.stream().filter(one -> one.latest() >= from).mapToLong(PageView::count).sum();
    // Each stretch has a row for every key.
    long worthwhile = events / Math.max(leastEvents, rows);
    boolean isInMemory = own.stream().allMatch(view -> view.page() != null);
    int count = isInMemory ? (int) Math.max(1, Math.min(forkJoin.threads(), worthwhile)) : 1;
    PartialJoin.Numbering kept = (chooser, view, page, kind) -> takeRows(chooser, view) ? rows : -1;
    if (count == 1) {
      return advance(main, from, until, new Source(own, archive, kept, limitBytes));
    }
    while (helpers.size() < count - 1) {
      helpers.add(new PartialJoin(settings, hash));
    }
    boolean[] goesOn = new boolean[count];
    forkJoin.run(
        count,
        n -> {
          PartialJoin part = n == 0 ? main : helpers.get(n - 1);
          if (n > 0) {
            part.reset();
          }
          Source source = new Source(own, Archive.none(hash), kept, limitBytes / count);
          long first = from + (until - from) * n / count;
          try {
            goesOn[n] = advance(part, first, from + (until - from) * (n + 1) / count, source);
          } catch (DamagedException impossible) {
            throw new IllegalStateException("A page in memory was read from a disk.", impossible);
          }
        });
    helpers.subList(0, count - 1).forEach(main::absorb);
    return IntStream.range(0, count).allMatch(n -> goesOn[n]);
  }

  private boolean advance(PartialJoin part, long fromMicros, long untilMicros, Source source)
      throws DamagedException {
    return pair(part, afterHead().latestIn(fromMicros, untilMicros - 1), ANY_END, source)
        && part.digestSignals(fromMicros, untilMicros - 1, true, source);
  }

  /**
   * Counts what a frontier beyond the window's end has settled, unless the head reaches even beyond
   * that. It returns false if it gives up.
   */
  public boolean close(
      long frontier, WindowTotals totals, List<PageView> views, Archive archive, long limitBytes)
      throws DamagedException {
    if (isHeadDue(frontier, views) && !countHead(views, archive, limitBytes)) {
      return false;
    } else if (!isHeadCounted) {
      return true;
    }
    main.addKeysUpTo(totals.keys().size());
    int[] rows = headKeys.numbersIn(totals.keys());
    for (int key = 0; key < rows.length; key++) {
      main.join.absorb(rows[key], head.join, key);
    }
    Source source = source(totals, views, archive, limitBytes);
    if (!pair(main, afterHead().latestIn(doneBeforeMicros, ANY_END), frontier - 1, source)) {
      return false;
    }
    main.settleNotes();
    closedBeforeMicros = frontier;
    long lastMicros = Math.min(frontier - 1, totals.lastLatest() + settings.withinMicros());
    return main.digestSignals(doneBeforeMicros, lastMicros, false, source);
  }

  public boolean isClosed() {
    return closedBeforeMicros != Micros.BEGINNING;
  }

  /**
   * Counts the rest, with the arguments and the result of {@link WindowJoin#count}. Null if it
   * gives up.
   */
  public WindowTotals.@Nullable PairWriter finish(
      WindowTotals totals, List<PageView> views, Archive archive, long limitBytes)
      throws DamagedException {
    if (!isClosed()) {
      return close(Micros.NEVER, totals, views, archive, limitBytes) ? main.join::write : null;
    }
    Source source = source(totals, views, archive, limitBytes);
    StampFilter open = afterHead().latestIn(closedBeforeMicros - settings.withinMicros(), ANY_END);
    if (!main.takeAuthorizations(open, false, source)
        || !main.offerSignals(closedBeforeMicros, ANY_END, true, source)) {
      return null;
    }
    main.count();
    return main.join::write;
  }

  /** About the most that it has held for this window. */
  public long peakBytes() {
    return main.peakBytes()
        + head.peakBytes()
        + headKeys.memoryBytes()
        + helpers.stream().mapToLong(PartialJoin::peakBytes).sum();
  }

  /** Digests these authorizations, and counts their pairs with signals that start by that time. */
  private static boolean pair(
      PartialJoin part, StampFilter authorizations, long lastMicros, Source source)
      throws DamagedException {
    if (!part.takeAuthorizations(authorizations, true, source)
        || !part.offerSignals(ANY_START, lastMicros, false, source)) {
      return false;
    }
    part.count();
    return true;
  }

  private boolean isHeadDue(long frontier, List<PageView> views) {
    long last =
        views.stream()
            .filter(view -> view.earliest() <= headEndMicros())
            .mapToLong(view -> view.latest() + settings.withinMicros())
            .reduce(headEndMicros(), Math::max);
    return !isHeadCounted && last < frontier;
  }

  /** No other authorization reaches a signal of an earlier window, so those are digested too. */
  private boolean countHead(List<PageView> views, Archive archive, long limitBytes)
      throws DamagedException {
    isHeadCounted = true;
    Source source = new Source(views, archive, this::numberInHead, limitBytes);
    StampFilter authorizations = ownAuthorizations().earliestIn(ANY_START, headEndMicros());
    if (earlierLatest(views) > earlierLatest
        || !head.takeAuthorizations(authorizations, true, source)
        || !head.offerSignals(ANY_START, startMicros - 1, true, source)
        || !head.offerSignals(startMicros, ANY_END, false, source)) {
      return false;
    }
    head.count();
    return true;
  }

  private int numberInHead(PageChooser chooser, PageView view, EventPage page, int kind) {
    if (kind == PageChooser.AUTHORIZATIONS) {
      chooser.addKeys(headKeys, view, page);
    } else {
      chooser.findKeys(headKeys, view, page);
    }
    return headKeys.size();
  }

  /** For a window that has closed, whose totals may be read. */
  private Source source(
      WindowTotals totals, List<PageView> views, Archive archive, long limitBytes) {
    PartialJoin.Numbering rows =
        (chooser, view, page, kind) -> {
          if (!takeRows(chooser, view)) {
            chooser.findKeys(totals.keys(), view, page);
          }
          return totals.keys().size();
        };
    return new Source(views, archive, rows, limitBytes);
  }

  /** Returns whether the page has kept them. */
  private boolean takeRows(PageChooser chooser, PageView view) {
    EventPage own = view.window() == startMicros ? view.page() : null;
    int[] rows = own == null ? null : own.rows();
    if (rows != null) {
      chooser.takeRows(rows);
    }
    return rows != null;
  }

  private long earlierLatest(List<PageView> views) {
    return views.stream()
        .filter(view -> view.window() < startMicros)
        .mapToLong(PageView::latest)
        .reduce(startMicros - 1, Math::max);
  }

  private long endMicros() {
    return startMicros + settings.windowMicros();
  }

  /** The last {@code earliest} of the head. */
  private long headEndMicros() {
    return earlierLatest + settings.withinMicros();
  }

  private StampFilter ownAuthorizations() {
    return StampFilter.ALL.midpointIn(startMicros, endMicros() - 1);
  }

  private StampFilter afterHead() {
    return ownAuthorizations().earliestIn(headEndMicros() + 1, ANY_END);
  }
}
