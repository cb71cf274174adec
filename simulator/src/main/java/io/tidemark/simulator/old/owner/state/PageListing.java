package io.tidemark.simulator.old.owner.state;

import io.tidemark.simulator.old.owner.archive.DamagedException;
import io.tidemark.simulator.old.owner.archive.PageView;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeMap;

/**
 * A {@link PagePool}'s pages at one moment, for a job to go through by window, once. Spilled slots
 * are read as it comes to them.
 */
final class PageListing {
  /** By window, and then by number. */
  private final TreeMap<Long, TreeMap<Long, PageView>> known = new TreeMap<>();

  private final PriorityQueue<SpilledSlots> unread =
      new PriorityQueue<>(Comparator.comparingLong(SpilledSlots::firstWindow));
  private final long firstNumberOnHeap;
  private List<PageView> onHeap;
  private long passedMicros = Long.MIN_VALUE;

  PageListing(List<SpilledSlots> spilled, long firstNumberOnHeap, List<PageView> onHeap) {
    unread.addAll(spilled);
    this.firstNumberOnHeap = firstNumberOnHeap;
    this.onHeap = onHeap;
  }

  /**
   * The pages of the first window from that time on that has any, in the order in which they were
   * opened. The time must not go back.
   */
  List<PageView> firstFrom(long timeMicros) throws DamagedException {
    if (timeMicros < passedMicros) {
      throw new IllegalStateException("A listing of pages can't go back.");
    }
    passedMicros = timeMicros;
    known.headMap(timeMicros).clear();
    add(firstNumberOnHeap, onHeap);
    onHeap = List.of();
    while (!unread.isEmpty()
        && (known.isEmpty() || unread.element().firstWindow() <= known.firstKey())) {
      SpilledSlots slots = unread.remove();
      if (slots.lastWindow() >= timeMicros) {
        add(slots.firstNumber(), slots.read(slots.endNumber()));
      }
    }
    Map.Entry<Long, TreeMap<Long, PageView>> first = known.firstEntry();
    return first == null ? List.of() : List.copyOf(first.getValue().values());
  }

  /** The pages of a range of windows, in the same order. This does not use the listing up. */
  List<PageView> between(long fromMicros, long untilMicros) throws DamagedException {
    PageListing copy = new PageListing(List.copyOf(unread), firstNumberOnHeap, onHeap);
    known.forEach((window, pages) -> copy.known.put(window, new TreeMap<>(pages)));
    List<PageView> all = new ArrayList<>();
    for (List<PageView> pages = copy.firstFrom(fromMicros);
        !pages.isEmpty() && pages.get(0).window() < untilMicros;
        pages = copy.firstFrom(pages.get(0).window() + 1)) {
      all.addAll(pages);
    }
    return all;
  }

  void add(long firstNumber, List<PageView> pages) {
    for (int i = 0; i < pages.size(); i++) {
      PageView page = pages.get(i);
      if (page.window() >= passedMicros && page.count() > 0) {
        known.computeIfAbsent(page.window(), window -> new TreeMap<>()).put(firstNumber + i, page);
      }
    }
  }
}
