package io.tidemark.owner.state;

import io.tidemark.batch.EventColumns;
import io.tidemark.cluster.Settings;
import io.tidemark.history.Range;
import io.tidemark.host.TableHash;
import io.tidemark.owner.archive.EventPage;
import io.tidemark.time.Micros;
import io.tidemark.window.WindowTotals;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The windows that a partition has in memory, with their pages and running totals, and what those
 * take.
 *
 * <p>Totals are only a cache: any window can be counted from its pages instead. They may be dropped
 * at any time, and a window gets none if there is no room. All such windows lie in one range of
 * time, {@link #uncached}. Outside it, an unfinished window that is not here has no events.
 */
final class OpenWindows {
  private static final int WINDOW_BYTES = 256;
  private static final int PAGE_OBJECT_BYTES = 640;
  private static final Range NOWHERE = new Range(Micros.NEVER, Micros.NEVER);

  final TreeMap<Long, WindowState> all = new TreeMap<>();

  private final Settings settings;
  private final TableHash hash;
  private final PartitionMarks marks;
  private final ArrayDeque<EventPage> sparePages = new ArrayDeque<>();
  private @Nullable WindowTotals spareTotals;
  private Range uncached = NOWHERE;
  private long nextPageNumber;
  private long pageBytes;
  private long totalsBytes;
  private long spareBytes;
  private long totalsLimitBytes = Long.MAX_VALUE;
  private int[] rows = {};

  /** Rises with every delivery of events. */
  long version = 1;

  OpenWindows(Settings settings, TableHash hash, PartitionMarks marks) {
    this.settings = settings;
    this.hash = hash;
    this.marks = marks;
  }

  /**
   * The unfinished windows that may have events and no totals. Empty ones start at {@code NEVER}.
   */
  Range uncached() {
    Range left = uncached.within(new Range(marks.finalBeforeMicros(), Micros.NEVER));
    uncached = left.isEmpty() ? NOWHERE : left;
    return uncached;
  }

  private void uncache(long fromMicros, long untilMicros) {
    Range before = uncached();
    uncached =
        new Range(
            Math.min(before.from(), fromMicros),
            Math.max(before.isEmpty() ? untilMicros : before.until(), untilMicros));
  }

  /** Beyond that, totals are dropped as they grow. One stamp may touch 10,000 windows. */
  void limitTotals(long bytes) {
    totalsLimitBytes = bytes;
  }

  /** An unfinished window, made if need be. */
  WindowState open(long startMicros) {
    WindowState window = all.get(startMicros);
    if (window == null) {
      window = new WindowState(startMicros, startMicros + settings.windowMicros());
      if (mayGetTotals(startMicros)) {
        window.totals = newTotals(window);
      } else if (startMicros >= marks.exactFromMicros()) {
        uncache(startMicros, window.endMicros);
      }
      all.put(startMicros, window);
      charge(window);
    }
    return window;
  }

  private boolean mayGetTotals(long startMicros) {
    return startMicros >= marks.exactFromMicros()
        && !uncached().contains(startMicros)
        && totalsBytes < totalsLimitBytes;
  }

  private WindowTotals newTotals(WindowState window) {
    WindowTotals totals = spareTotals;
    spareTotals = null;
    if (totals == null) {
      return new WindowTotals(window.startMicros, window.endMicros, hash);
    }
    totals.reuseFor(window.startMicros, window.endMicros);
    return totals;
  }

  /** Brings the sum up to date with a window whose totals or drops have changed. */
  void charge(WindowState window) {
    long bytes =
        WINDOW_BYTES
            + (long) Long.BYTES * window.drops.size()
            + (window.totals == null ? 0 : window.totals.memoryBytes());
    totalsBytes += bytes - window.chargedBytes;
    window.chargedBytes = bytes;
  }

  /** A page of the window that has room. */
  PageSlot filling(WindowState window) {
    PageSlot last = window.filling;
    if (last != null && last.hasRoom()) {
      return last;
    }
    // Only a window that has filled a page gets a large one at once.
    EventPage page =
        last == null
            ? new EventPage()
            : sparePages.isEmpty() ? sizedLikeLastFull(window) : takeSparePage();
    PageSlot slot = new PageSlot(window.startMicros, nextPageNumber++, page);
    window.pages.add(slot);
    window.pageCount++;
    window.filling = slot;
    return slot;
  }

  /** The latest pages may still wait for the copies that they have promised a place. */
  private static EventPage sizedLikeLastFull(WindowState window) {
    for (int i = window.pages.size() - 1; i >= 0; i--) {
      if (window.pages.get(i).page().isFull()) {
        return EventPage.sizedLike(window.pages.get(i).page());
      }
    }
    return new EventPage();
  }

  private EventPage takeSparePage() {
    spareBytes -= sparePages.element().memoryBytes();
    return sparePages.pop();
  }

  /** Brings the sum up to date with a page that has grown. */
  void charge(PageSlot slot) {
    long bytes = slot.page == null ? 0 : PAGE_OBJECT_BYTES + slot.page.memoryBytes();
    pageBytes += bytes - slot.chargedBytes;
    slot.chargedBytes = bytes;
  }

  /**
   * Adds the chosen copies to the totals of every window that they touch from {@code startMicros}
   * on, or with a weight of -1 takes them out. None may start in a later window. It spoils {@code
   * chosen}.
   */
  void tally(
      long startMicros, EventColumns events, int[] keyHashes, int[] chosen, int count, int weight) {
    long[] latest = events.latest();
    for (long start = startMicros; ; ) {
      long last = Micros.BEGINNING;
      int left = 0;
      for (int n = 0; n < count; n++) {
        int i = chosen[n];
        chosen[left] = i;
        left += (int) ((start - 1 - latest[i]) >>> 63);
        last = Math.max(last, latest[i]);
      }
      count = left;
      if (count == 0) {
        return;
      } else if (!all.containsKey(start) && !mayGetTotals(start)) {
        start = passOver(start, settings.windowOf(last) + settings.windowMicros());
        continue;
      }
      WindowState window = open(start);
      if (window.totals != null) {
        rows = rows.length < count ? new int[chosen.length] : rows;
        window.totals.rows(events.keys(), keyHashes, chosen, count, rows);
      }
      add(window, events, chosen, rows, count, weight);
      start = window.endMicros;
    }
  }

  /** Steps over windows that are not here and get no totals. Returns where those end. */
  private long passOver(long startMicros, long untilMicros) {
    if (startMicros < marks.exactFromMicros()) {
      return Math.min(untilMicros, marks.exactFromMicros());
    }
    long end =
        Math.min(untilMicros, Objects.requireNonNullElse(all.ceilingKey(startMicros), untilMicros));
    if (uncached().contains(startMicros)) {
      // The windows beyond may get totals, or wide stamps would carry the range on for ever.
      return Math.min(end, uncached.until());
    }
    uncache(startMicros, end);
    return end;
  }

  /** As {@link #tally} for one window. If that has totals, these are the copies' rows there. */
  void add(
      WindowState window, EventColumns events, int[] chosen, int[] keyRows, int count, int weight) {
    window.version = count > 0 ? version : window.version;
    if (window.totals != null) {
      window.totals.add(events, chosen, keyRows, count, weight, version);
      long before = totalsBytes;
      charge(window);
      if ((totalsBytes > before && totalsBytes > totalsLimitBytes)
          || window.chargedBytes > WindowTotals.MOST_BYTES) {
        dropTotals(window);
      }
    }
  }

  /** An unfinished window will be counted from its pages. */
  void dropTotals(WindowState window) {
    if (window.totals != null) {
      uncache(window.startMicros, window.endMicros);
      forgetTotals(window);
    }
  }

  private void forgetTotals(WindowState window) {
    window.totals = null;
    window.finalTotals = null;
    charge(window);
  }

  /** No job may be reading its totals, and no more copies can touch it. */
  void finish(WindowState window) {
    if (window.totals != null && !window.totals.isOversized()) {
      spareTotals = window.totals;
    }
    window.filling = null;
    forgetTotals(window);
  }

  /** Takes pages out of memory. Jobs may still be reading them, so they can't be used again yet. */
  List<EventPage> evict(WindowState window, List<PageSlot> slots) {
    List<EventPage> pages = new ArrayList<>();
    for (PageSlot slot : slots) {
      if (slot.page != null) {
        pages.add(slot.page);
        slot.page = null;
        slot.marks = null;
        charge(slot);
      }
    }
    window.pages.removeIf(slot -> slot.page == null);
    return pages;
  }

  /** It must have no totals, and all that it holds must be on the disk, or no longer needed. */
  List<EventPage> remove(WindowState window) {
    if (window.totals != null) {
      throw new IllegalStateException(
          "Window %d would be forgotten with its totals.".formatted(window.startMicros));
    }
    all.remove(window.startMicros);
    totalsBytes -= window.chargedBytes;
    window.chargedBytes = 0;
    return evict(window, window.pages);
  }

  /** Keeps as many spare pages as one or two windows like the last would need. */
  void recycle(List<EventPage> unread) {
    for (EventPage page : unread) {
      if (page.count() == EventPage.MAX_EVENTS) {
        page.clear();
        sparePages.push(page);
        spareBytes += page.memoryBytes();
      }
    }
    while (sparePages.size() > 2 * unread.size()) {
      takeSparePage();
    }
  }

  void dropSpares() {
    spareTotals = null;
    recycle(List.of());
  }

  long pageBytes() {
    return pageBytes;
  }

  /** With the windows' own objects. */
  long totalsBytes() {
    return totalsBytes;
  }

  long heapBytes() {
    return pageBytes
        + totalsBytes
        + spareBytes
        + (spareTotals == null ? 0 : spareTotals.memoryBytes());
  }
}
