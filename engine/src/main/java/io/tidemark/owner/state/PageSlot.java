package io.tidemark.owner.state;

import static java.util.Objects.requireNonNull;

import io.tidemark.batch.EventColumns;
import io.tidemark.owner.archive.CopyFlags;
import io.tidemark.owner.archive.EventPage;
import io.tidemark.owner.archive.PageView;
import io.tidemark.time.Micros;
import org.jspecify.annotations.Nullable;

/** A page that a shard has filled or read at its start. It outlasts the page's stay in memory. */
final class PageSlot {
  final long window;
  final long number;

  /** Both are null once the page has left the memory, to which it never returns. */
  @Nullable EventPage page;

  @Nullable CopyFlags marks;

  /** What the page has been counted with in {@link OpenWindows#pageBytes}. */
  long chargedBytes;

  /** How many checks of its copies wait for the disk. It stays in memory for those. */
  int pendingChecks;

  /** Whether a job is spilling it, and may have written its marks already. */
  boolean isLeaving;

  /** The table of ids that listed it last, and its place in that list. */
  int listedIn = -1;

  int listedAt;

  /**
   * The range of its copies' {@code earliest}. A job that spills ids may read them as they widen.
   */
  volatile long firstEarliest = Micros.NEVER;

  volatile long lastEarliest = Micros.BEGINNING;

  /** The copies that have been given a place, and are not appended yet: at most what they take. */
  private int promised;

  private long promisedBytes;

  private long latest = Micros.BEGINNING;
  private long narrowestMicros = Micros.NEVER;

  PageSlot(long window, long number, EventPage page) {
    this.window = window;
    this.number = number;
    this.page = page;
    this.marks = new CopyFlags(EventPage.MAX_EVENTS);
  }

  PageSlot(PageView stored) {
    this.window = stored.window();
    this.number = stored.number();
    this.firstEarliest = stored.earliest();
    this.lastEarliest = stored.lastEarliest();
  }

  EventPage page() {
    return requireNonNull(page, "The page has left the memory.");
  }

  CopyFlags marks() {
    return requireNonNull(marks, "The page has left the memory.");
  }

  /** How many copies it will have once those that were promised a place are appended. */
  int promisedCount() {
    return page().count() + promised;
  }

  boolean hasRoom() {
    return promisedCount() < EventPage.MAX_EVENTS && roomBytes() > 0;
  }

  /**
   * Promises the next places to {@code rows[from]} to {@code rows[to - 1]} of the source, as far as
   * they fit, and returns where that is. It must have room, and takes at least one.
   */
  int promise(EventColumns source, int[] rows, int from, int to) {
    int most = Math.min(to, from + EventPage.MAX_EVENTS - promisedCount());
    int end = source.endAfterBytes(rows, from, most, roomBytes());
    promised += end - from;
    promisedBytes += source.roughSizeBytes();
    return end;
  }

  private long roomBytes() {
    return EventPage.FULL_BYTES - page().events.roughSizeBytes() - promisedBytes;
  }

  /** Widens its bounds for the copies from that index on, which were promised their places. */
  void noteAppended(int from) {
    promised -= page().count() - from;
    promisedBytes = promised == 0 ? 0 : promisedBytes;
    long[] starts = page().events.earliest();
    long[] ends = page().events.latest();
    long first = firstEarliest;
    long last = lastEarliest;
    for (int i = from, count = page().count(); i < count; i++) {
      first = Math.min(first, starts[i]);
      last = Math.max(last, starts[i]);
      latest = Math.max(latest, ends[i]);
      narrowestMicros = Math.min(narrowestMicros, ends[i] - starts[i]);
    }
    firstEarliest = first;
    lastEarliest = last;
  }

  boolean overlaps(long fromMicros, long toMicros) {
    return firstEarliest <= toMicros && latest >= fromMicros;
  }

  /** A page that {@code mayGrow} is copied, so that a job never reads what the loop writes. */
  PageView view(boolean mayGrow) {
    return new PageView(
        window,
        number,
        page().count(),
        firstEarliest,
        latest,
        lastEarliest,
        narrowestMicros,
        marks(),
        mayGrow ? page().copy() : page,
        null);
  }
}
