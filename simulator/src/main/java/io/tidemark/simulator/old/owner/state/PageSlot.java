package io.tidemark.simulator.old.owner.state;

import static java.util.Objects.requireNonNull;

import io.tidemark.simulator.old.owner.archive.CopyFlags;
import io.tidemark.simulator.old.owner.archive.DecodedBatch;
import io.tidemark.simulator.old.owner.archive.EventPage;
import io.tidemark.simulator.old.owner.archive.PageLocation;
import io.tidemark.simulator.old.owner.archive.PageView;
import io.tidemark.time.Micros;
import org.jspecify.annotations.Nullable;

/** A numbered page in a shard's care: in memory, on the disk, or both. Used on the shard's loop. */
public final class PageSlot {
  final long number;
  public final long window;
  public final CopyFlags marks;
  @Nullable EventPage page;
  @Nullable PageLocation location;
  int count;

  /** What the page takes while it is in memory. Summing these reads no page. */
  long memoryBytes;

  private long earliest = Micros.NEVER;
  private long latest = Micros.BEGINNING;
  private long lastEarliest = Micros.BEGINNING;
  private long narrowestMicros = Micros.NEVER;

  PageSlot(long number, long window, EventPage page) {
    this.number = number;
    this.window = window;
    this.marks = new CopyFlags(page.capacity());
    this.page = page;
    this.memoryBytes = page.memoryBytes();
  }

  PageSlot(long number, PageView stored) {
    this.number = number;
    this.window = stored.window();
    this.marks = stored.marks();
    this.location = stored.location();
    this.count = stored.count();
    this.earliest = stored.earliest();
    this.latest = stored.latest();
    this.lastEarliest = stored.lastEarliest();
    this.narrowestMicros = stored.narrowestMicros();
  }

  public int count() {
    return count;
  }

  /** How many more events fit. The page must be in memory. */
  int room() {
    return requireNonNull(page).room();
  }

  /** Names one copy. No other is ever given the same locator. */
  long locator(int index) {
    return number << EventPage.INDEX_BITS | index;
  }

  public static int indexOf(long locator) {
    return (int) locator & EventPage.MAX_EVENTS - 1;
  }

  /** Appends a stretch, or a part of one. */
  void append(DecodedBatch batch, int from, int to) {
    requireNonNull(page).append(batch, from, to);
    count += to - from;
    long start = batch.events.earliest[from];
    long end = batch.events.latest[from];
    earliest = Math.min(earliest, start);
    latest = Math.max(latest, end);
    lastEarliest = Math.max(lastEarliest, start);
    narrowestMicros = Math.min(narrowestMicros, end - start);
  }

  boolean overlaps(long fromMicros, long toMicros) {
    return earliest <= toMicros && latest >= fromMicros;
  }

  /** False only if no copy's {@code earliest} is in this closed range. */
  boolean startsAny(long fromMicros, long toMicros) {
    return earliest <= toMicros && lastEarliest >= fromMicros;
  }

  public PageView view() {
    return new PageView(
        window, count, earliest, latest, lastEarliest, narrowestMicros, marks, page, location);
  }
}
