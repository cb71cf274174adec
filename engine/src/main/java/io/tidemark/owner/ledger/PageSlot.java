package io.tidemark.owner.ledger;

import io.tidemark.owner.archive.Arrivals;
import io.tidemark.owner.archive.Extent;
import io.tidemark.owner.archive.Marks;
import io.tidemark.owner.archive.Page;
import io.tidemark.owner.archive.PageView;
import io.tidemark.time.Micros;

/** A numbered page in a shard's care: in memory, on the disk, or both. Used on the shard's loop. */
public final class PageSlot {
  final int number;
  public final long window;
  public final Marks marks;
  Page page;
  Extent extent;
  int count;

  /** What the page takes while it is in memory. Summing these reads no page. */
  long memoryBytes;

  private long earliest = Micros.NEVER;
  private long latest = Micros.BEGINNING;
  private long lastEarliest = Micros.BEGINNING;
  private long narrowest = Micros.NEVER;

  PageSlot(int number, long window, Page page) {
    this.number = number;
    this.window = window;
    this.marks = new Marks(page.capacity());
    this.page = page;
    this.memoryBytes = page.memoryBytes();
  }

  PageSlot(int number, PageView stored) {
    this.number = number;
    this.window = stored.window();
    this.marks = stored.marks();
    this.extent = stored.extent();
    this.count = stored.count();
    this.earliest = stored.earliest();
    this.latest = stored.latest();
    this.lastEarliest = stored.lastEarliest();
    this.narrowest = stored.narrowest();
  }

  public int count() {
    return count;
  }

  /** Names one copy in 32 bits. Locators wrap around, long after they have expired. */
  int locator(int index) {
    return number << Page.INDEX_BITS | index;
  }

  public static int indexOf(int locator) {
    return locator & Page.MOST_EVENTS - 1;
  }

  /** Appends a stretch, or a part of one. */
  void append(Arrivals arrivals, int from, int to) {
    page.append(arrivals, from, to);
    count += to - from;
    long start = arrivals.events.earliest[from];
    long end = arrivals.events.latest[from];
    earliest = Math.min(earliest, start);
    latest = Math.max(latest, end);
    lastEarliest = Math.max(lastEarliest, start);
    narrowest = Math.min(narrowest, end - start);
  }

  boolean overlaps(long from, long to) {
    return earliest <= to && latest >= from;
  }

  public PageView view() {
    return new PageView(
        window, count, earliest, latest, lastEarliest, narrowest, marks, page, extent);
  }
}
