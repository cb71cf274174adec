package io.tidemark.owner.archive;

import io.tidemark.batch.ByteColumn;
import io.tidemark.batch.EventColumns;
import io.tidemark.batch.IdSpelling;
import io.tidemark.batch.Identities;
import io.tidemark.event.Event;
import io.tidemark.time.Stamp;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Up to {@link #MAX_EVENTS} copies of one window, in the order in which they came. A job is given
 * only a page that no longer grows, or a {@link #copy}.
 */
public final class EventPage {
  public static final int INDEX_BITS = 10;
  public static final int MAX_EVENTS = 1 << INDEX_BITS;

  /** A page is read and written whole, so it also ends with the copy that takes it past this. */
  public static final int FULL_BYTES = 480 << 10;

  public final EventColumns events = new EventColumns();

  private long[] identities = {};
  private int[] rows = {};

  /** How many copies have their identities. A page from the disk gets them only when asked. */
  private int identified;

  private boolean hasRows;

  /** A bit for each copy that starts a run, noted while it is in the cache. Only appending does. */
  private long @Nullable [] runStarts;

  public static EventPage of(List<Event> events) {
    EventPage page = new EventPage();
    events.forEach(page.events::add);
    return page;
  }

  /** An empty page that need not grow to take what the other has. */
  public static EventPage sizedLike(EventPage other) {
    EventPage page = new EventPage();
    page.events.reserveLike(other.events);
    page.reserve(other.count());
    return page;
  }

  public int count() {
    return events.count();
  }

  public boolean isFull() {
    return count() == MAX_EVENTS || events.roughSizeBytes() >= FULL_BYTES;
  }

  /** Appends {@code chosen[from]} to {@code chosen[to - 1]} of the source. */
  public void append(EventColumns source, int[] chosen, int from, int to, Identities hasher) {
    int first = count();
    events.add(source, chosen, from, to);
    identify(hasher);
    if (first == 0) {
      runStarts = new long[MAX_EVENTS / Long.SIZE];
    }
    if (runStarts != null) {
      events.markRunStarts(first, runStarts);
    }
  }

  /** As {@link EventColumns#runEnd}, mostly without reading the rows. */
  public int runEnd(int i) {
    if (runStarts == null) {
      return events.runEnd(i);
    }
    for (int next = i + 1; next < count(); next = (next | Long.SIZE - 1) + 1) {
      long later = runStarts[next >> 6] >>> next;
      if (later != 0) {
        return next + Long.numberOfTrailingZeros(later);
      }
    }
    return count();
  }

  private void identify(Identities hasher) {
    reserve(count());
    hasher.fill(events, identified, count(), identities);
    identified = count();
  }

  private void reserve(int count) {
    if (identities.length < count) {
      int capacity = Math.max(count, Math.min(MAX_EVENTS, 2 * identities.length));
      identities = Arrays.copyOf(identities, capacity);
      rows = Arrays.copyOf(rows, capacity);
    }
  }

  /** Notes the {@link #rows} of the copies from that index on. */
  public void setRows(int index, int[] source, int from, int to) {
    System.arraycopy(source, from, rows, index, to - from);
    hasRows = true;
  }

  /**
   * Each key's row in the totals of the page's window, as long as those have never been dropped.
   */
  public int @Nullable [] rows() {
    return hasRows ? rows : null;
  }

  /** The same on every node, so digests are made of them. Producers can make them collide. */
  public long[] identities() {
    if (identified < count()) {
      identify(new Identities());
    }
    return identities;
  }

  public EventPage copy() {
    EventPage copy = new EventPage();
    copy.events.addAll(events, 0, count());
    copy.identities = Arrays.copyOf(identities(), count());
    copy.rows = Arrays.copyOf(rows, count());
    copy.identified = count();
    copy.hasRows = hasRows;
    copy.runStarts = runStarts == null ? null : runStarts.clone();
    return copy;
  }

  public void clear() {
    events.clear();
    identified = 0;
    hasRows = false;
    runStarts = null;
  }

  public long earliest(int i) {
    return events.earliest()[i];
  }

  public long latest(int i) {
    return events.latest()[i];
  }

  public long midpointMicros(int i) {
    return Stamp.midpoint(earliest(i), latest(i));
  }

  /** 1 for a signal and 0 for an authorization, so that callers need not branch. */
  public int signal(int i) {
    return events.signal(i);
  }

  /** The id as its producer gave it. */
  public byte[] id(int i) {
    return IdSpelling.text(events.ids().bytes(), events.ids().start(i), events.ids().length(i));
  }

  public boolean hasKey(int i, byte[] key) {
    return holds(events.keys(), i, key);
  }

  public boolean hasId(int i, byte[] id) {
    return Arrays.equals(id(i), id);
  }

  /** No device is an empty one. */
  public boolean hasDevice(int i, byte[] device) {
    return holds(events.devices(), i, device);
  }

  private static boolean holds(ByteColumn column, int i, byte[] name) {
    return column.length(i) == name.length
        && Arrays.equals(
            column.bytes(), column.start(i), column.start(i + 1), name, 0, name.length);
  }

  public Event event(int i) {
    return events.event(i);
  }

  public long memoryBytes() {
    return 12L * identities.length + events.memoryBytes();
  }
}
