package io.tidemark.owner.ledger;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.host.TableHash;
import io.tidemark.owner.archive.Arrivals;
import io.tidemark.owner.archive.Gaps;
import io.tidemark.owner.archive.PageView;
import io.tidemark.owner.archive.Reach;
import io.tidemark.owner.archive.Scope;
import io.tidemark.result.ResultBlock;
import io.tidemark.time.Micros;
import io.tidemark.window.WindowTotals;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A partition's recent windows and copies, and how far they have come. The marks are in order:
 * {@code expiredBefore <= releasedBefore <= storedBefore <= finalBefore <= frontier}.
 */
public final class Ledger {
  public final Settings settings;
  public final Reach reach;
  public final int partition;
  public final Pages pages = new Pages();
  public final TableHash hash;
  public final IdTable ids;

  /** Only those that some event touches. */
  public final TreeMap<Long, Window> windows = new TreeMap<>();

  /** Every copy with a lower {@code earliest} is here, and it is settled whether it counts. */
  long frontier = Micros.BEGINNING;

  long finalBefore = Micros.BEGINNING;
  long storedBefore = Micros.BEGINNING;

  /** The finals of earlier windows are only in the archive. */
  long releasedBefore = Micros.BEGINNING;

  /** The pages of earlier windows are known only to the archive. */
  long expiredBefore = Micros.BEGINNING;

  /** Earlier windows were removed by this node's present {@code keep}, or on every member. */
  long oldest = Micros.BEGINNING;

  /**
   * The first window that this ledger can compute. It has not seen two horizons of ids before the
   * earlier ones, so those serve only to recognize repeats. Their results are read from the
   * archive, once they have been copied there.
   */
  long exactFrom = Micros.BEGINNING;

  /**
   * The windows that neither the archive nor this ledger can answer for. A gap stays listed when
   * {@code keep} passes it, since the archive learns of that only with its next seal.
   */
  Gaps gaps = Gaps.NONE;

  /**
   * The locators of copies that may be repeats of ones on the disk. They are marked as dropped
   * until those have been read, or provisional results would double.
   */
  final IntSet withheld = new IntOpenHashSet();

  /** Rises with every delivery of events. */
  long version = 1;

  private Window recent = new Window(0, 0);
  private Window lessRecent = recent;
  private WindowTotals spareTotals;

  public Ledger(Settings settings, int partition, TableHash hash) {
    this.hash = hash;
    this.settings = settings;
    this.reach = new Reach(settings);
    this.partition = partition;
    this.ids = new IdTable(pages, reach);
  }

  public long finalBefore() {
    return finalBefore;
  }

  public long oldest() {
    return oldest;
  }

  public long releasedBefore() {
    return releasedBefore;
  }

  public long storedBefore() {
    return storedBefore;
  }

  public long frontier() {
    return frontier;
  }

  public long version() {
    return version;
  }

  public long expiredBefore() {
    return expiredBefore;
  }

  /** Whether a copy that may have this identity is marked as dropped, but may yet count. */
  public boolean withholdsCopyOf(long tableIdentity) {
    for (int locator : ids.find(tableIdentity)) {
      if (withheld.contains(locator)) {
        return true;
      }
    }
    return false;
  }

  public void settleBefore(long time) {
    frontier = time;
  }

  public void removeBefore(long window) {
    oldest = Math.max(oldest, window);
  }

  /** No query needs the pages of earlier windows. */
  public long neededFrom() {
    return Math.max(Micros.BEGINNING, oldest - reach.margin());
  }

  /**
   * Events before {@code time} have been removed from some copy of a lane before this ledger got
   * them. That was another node's decision, so the windows that need them are only a gap here.
   */
  public void missEventsBefore(long time) {
    exactFrom = Math.max(exactFrom, reach.roundUp(time) + reach.warmUp());
    gaps = gaps.with(storedBefore, exactFrom);
  }

  /** Of earlier copies, this ledger may have been given only some, or none. */
  public long fedFrom() {
    return exactFrom - reach.warmUp();
  }

  public long exactFrom() {
    return exactFrom;
  }

  /** The results of earlier windows must be read from the archive. */
  public long inMemoryFrom() {
    return Math.max(releasedBefore, exactFrom);
  }

  public Gaps gaps() {
    return gaps;
  }

  /** Notes that some stored windows can't be read. */
  public void lose(long from, long until) {
    boolean isFirst = from <= reach.roundUp(Micros.BEGINNING);
    gaps = gaps.with(isFirst ? Micros.BEGINNING : from, Math.min(until, storedBefore));
  }

  public void fill(Gaps.Range copied) {
    gaps = gaps.without(copied.from(), copied.until());
  }

  /** Gaps before this may be filled. Later windows are still to be sealed from this ledger. */
  public long fillableBefore() {
    return storedBefore >= exactFrom ? storedBefore : Micros.BEGINNING;
  }

  public long totalsFinalBefore() {
    return Math.max(finalBefore, settings.windowOf(frontier));
  }

  /**
   * Whether every copy that bears on a window's pairs is here. That it is final is not enough: a
   * restart keeps its finals, but may lose the next window's signals until they are fed again.
   */
  public boolean hasAllThatDecides(long start) {
    Window window = windows.get(start);
    return window != null && window.finals != null
        || frontier > start + settings.window() + reach.neighbours();
  }

  /** The window that holds a time that is not yet final, made if need be. */
  Window openAt(long time) {
    if (!recent.holds(time)) {
      Window found = lessRecent.holds(time) ? lessRecent : lookUp(settings.windowOf(time));
      lessRecent = recent;
      recent = found;
    }
    return recent;
  }

  private Window lookUp(long start) {
    Window window = windows.get(start);
    if (window == null) {
      window = new Window(start, start + settings.window());
      if (spareTotals == null) {
        window.totals = new WindowTotals(window.start, window.end, hash);
      } else {
        window.totals = spareTotals;
        window.totals.reuseFor(window.start, window.end);
        spareTotals = null;
      }
      windows.put(start, window);
    }
    return window;
  }

  /** The page in which a copy with this {@code earliest} belongs next. */
  PageSlot pageFor(long earliest) {
    Window window = openAt(earliest);
    if (window.filling == null || window.filling.page.room() == 0) {
      window.filling = pages.open(window.start, window.pages.size());
      window.pages.add(window.filling);
    }
    return window.filling;
  }

  /** Keeps copies of one stretch, and counts each until it is shown to be a repeat. */
  void add(PageSlot slot, Arrivals arrivals, int from, int to) {
    tally(arrivals, from, to, 1);
    slot.append(arrivals, from, to);
  }

  /** Counts, or with a weight of -1 no longer counts, a copy that is already kept. */
  void recount(Event copy, int weight) {
    tally(Arrivals.of(copy, hash), 0, 1, weight);
  }

  /** Tells each unfinished window that the stamp touches. The rows left are those in the first. */
  private void tally(Arrivals arrivals, int from, int to, int weight) {
    long earliest = arrivals.events.earliest[from];
    long latest = arrivals.events.latest[from];
    if (latest - earliest > settings.maxUncertainty()) {
      throw new IllegalStateException(
          "A saved stamp is wider than max_uncertainty, which no node allows. Run the audit.");
    }
    long first = Math.max(earliest, finalBefore);
    Window window = null;
    do {
      window = openAt(window == null ? Math.max(first, latest) : window.start - 1);
      window.tally(arrivals, from, to, weight, version);
    } while (window.start > first);
  }

  /** The window that was last added to, and so is likely to be next. */
  Window recent() {
    return recent;
  }

  Window lessRecent() {
    return lessRecent;
  }

  void finish(Window window, ResultBlock finals) {
    spareTotals = window.totals.isOversized() ? null : window.totals;
    window.totals = null;
    window.finals = finals;
    finalBefore = window.end;
  }

  /** Takes in a stored page at start. */
  PageSlot adopt(PageView stored) {
    PageSlot slot = pages.adopt(stored);
    windows
        .computeIfAbsent(stored.window(), start -> new Window(start, start + settings.window()))
        .pages
        .add(slot);
    return slot;
  }

  /** Forgets all about earlier windows. */
  public void expireBefore(long time) {
    if (time <= expiredBefore) {
      return;
    }
    Map<Long, Window> expired = windows.headMap(time);
    for (Window window : expired.values()) {
      window.pages.stream().filter(slot -> slot.page != null).forEach(pages::evict);
    }
    expired.clear();
    expiredBefore = time;
    releasedBefore = Math.max(releasedBefore, time);
    pages.expireBefore(time);
    ids.shrink();
    if (windows.isEmpty()) {
      spareTotals = null;
      pages.recycle(List.of());
    }
  }

  /** The pages that may hold a stamp that touches the time from {@code from} to {@code to}. */
  public Scope scope(long from, long to) {
    long first = settings.windowOf(from - settings.maxUncertainty());
    // A ledger that stores nothing has nothing to look for in the archive.
    long knownFrom = Math.min(expiredBefore, storedBefore);
    if (from - settings.maxUncertainty() < exactFrom - reach.neighbours()) {
      knownFrom = Math.max(knownFrom, exactFrom);
    }
    long start = Math.max(first, knownFrom);
    List<PageView> views = new ArrayList<>();
    for (Window window : windows.subMap(start, Math.max(start, Math.max(first, to) + 1)).values()) {
      for (PageSlot slot : window.pages) {
        if (slot.overlaps(from, to)) {
          views.add(slot.view());
        }
      }
    }
    return new Scope(first, Math.min(to + 1, knownFrom), views);
  }

  /** The pages that may bear on a window's pairs. */
  public Scope scopeOf(long window) {
    long margin = settings.maxUncertainty() + settings.within();
    return scope(window - margin, window + settings.window() + margin);
  }

  /** What the windows from {@code from} up to {@code until} hold in totals and finals. */
  long resultBytes(long from, long until) {
    long bytes = 0;
    for (Window window : windows.subMap(from, Math.max(from, until)).values()) {
      bytes += window.totals == null ? 0 : window.totals.memoryBytes();
      bytes += window.finals == null ? 0 : window.finals.bytes().length;
    }
    return bytes;
  }
}
