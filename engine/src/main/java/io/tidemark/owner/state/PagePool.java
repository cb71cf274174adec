package io.tidemark.owner.state;

import io.tidemark.owner.archive.EventPage;
import io.tidemark.owner.archive.PageView;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Numbers a shard's pages, finds them by locator, and uses their memory again. */
public final class PagePool {
  private static final int MAX_LIVE = 1 << (31 - EventPage.INDEX_BITS);
  private static final int SMALLEST = 16;

  private final List<PageSlot> live = new ArrayList<>();
  private final ArrayDeque<EventPage> spare = new ArrayDeque<>();
  private int firstNumber;
  private long memoryBytes;

  /** A window's pages start small, and grow with each one that it fills. */
  PageSlot open(long window, int filled) {
    EventPage page = spare.poll();
    if (page == null) {
      page =
          EventPage.forWriting(
              Math.min(EventPage.MAX_EVENTS, SMALLEST << (2 * Math.min(filled, 4))));
    }
    memoryBytes += page.memoryBytes();
    return register(new PageSlot(firstNumber + live.size(), window, page));
  }

  PageSlot adopt(PageView stored) {
    return register(new PageSlot(firstNumber + live.size(), stored));
  }

  private PageSlot register(PageSlot slot) {
    if (live.size() == MAX_LIVE) {
      throw new IllegalStateException(
          "Two horizons of one partition need over "
              + MAX_LIVE
              + " pages. Use a shorter horizon, a longer window or more nodes.");
    }
    live.add(slot);
    return slot;
  }

  /** The page of a locator that has not expired. */
  public PageSlot find(int locator) {
    return live.get((locator - firstLocator()) >>> EventPage.INDEX_BITS);
  }

  int firstLocator() {
    return firstNumber << EventPage.INDEX_BITS;
  }

  /** 1 if a locator is of a page that has not expired, else 0. */
  int liveBit(int locator) {
    return (((locator - firstLocator()) >>> EventPage.INDEX_BITS) - live.size()) >>> 31;
  }

  /** Which locators have not expired by now, for a job to ask. */
  IntPredicate liveNow() {
    int first = firstLocator();
    int pages = live.size();
    return locator -> (locator - first) >>> EventPage.INDEX_BITS < pages;
  }

  /** A locator that expires no sooner than any other so far. */
  int lastLocator() {
    return ((firstNumber + live.size()) << EventPage.INDEX_BITS) - 1;
  }

  /** Takes a page out of memory. Jobs may still be reading it, so it can't be used again yet. */
  @Nullable EventPage evict(PageSlot slot) {
    EventPage page = slot.page;
    slot.page = null;
    memoryBytes -= slot.memoryBytes;
    slot.memoryBytes = 0;
    return page;
  }

  /** Keeps as many spare pages as one or two windows like the last would need. */
  void recycle(List<EventPage> unread) {
    for (EventPage page : unread) {
      if (page.capacity() == EventPage.MAX_EVENTS) {
        page.clear();
        spare.push(page);
      }
    }
    while (spare.size() > 2 * unread.size()) {
      spare.removeLast();
    }
  }

  void expireBefore(long window) {
    int expired = 0;
    while (expired < live.size() && live.get(expired).window < window) {
      expired++;
    }
    live.subList(0, expired).clear();
    firstNumber += expired;
  }

  /** How much time lies between the first and the last of the pages that have not expired. */
  long spanMicros() {
    return live.isEmpty() ? 0 : live.get(live.size() - 1).window - live.get(0).window;
  }

  /** At least the number of copies that have not expired. */
  long mostCopies() {
    return (long) live.size() * EventPage.MAX_EVENTS;
  }

  long memoryBytes() {
    return memoryBytes;
  }
}
