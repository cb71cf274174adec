package io.tidemark.simulator.old.owner.archive;

import io.tidemark.event.Event;
import io.tidemark.event.EventCursor;
import io.tidemark.event.EventWriter;
import io.tidemark.host.TableHash;

/**
 * A batch of saved events, read and hashed once, on its way into pages and totals. A node stamps
 * many events at once, so they are passed on in stretches that share a stamp.
 */
public final class DecodedBatch {
  /** The columns, over the bytes that the events came in. */
  public final EventPage events;

  public final long[] tableIdentities;
  public final long[] amounts;
  private final TableHash hash;
  private final int[] ends;
  private int count;

  public DecodedBatch(int capacity, TableHash hash) {
    events = EventPage.forReading(capacity, hash);
    this.hash = hash;
    tableIdentities = new long[capacity];
    amounts = new long[capacity];
    ends = new int[capacity];
  }

  public static DecodedBatch of(Event event, TableHash hash) {
    EventWriter writer = new EventWriter(64);
    writer.add(event);
    DecodedBatch one = new DecodedBatch(1, hash);
    one.read(new EventCursor(writer.array(), 0, writer.size()), Long.MIN_VALUE);
    return one;
  }

  /**
   * Reads the next batch, without events before {@code fromMicros}. Returns false if there is none.
   */
  public boolean read(EventCursor event, long fromMicros) {
    events.startOver(event.array());
    count = 0;
    while (count < ends.length && event.next()) {
      if (event.earliest() >= fromMicros) {
        events.index(event);
        tableIdentities[count] = EventPage.tableIdentity(event, hash);
        amounts[count] = event.amount();
        ends[count++] = event.bodyOffset() + event.bodyLength();
      }
    }
    return count > 0;
  }

  public int count() {
    return count;
  }

  /**
   * Where the stretch ends that starts at {@code first}: nothing but flags lies between its bodies.
   */
  public int stretchEnd(int first) {
    int end = first + 1;
    while (end < count && events.bodyOffset(end) == ends[end - 1] + 1) {
      end++;
    }
    return end;
  }

  /** Writes a stretch as it came. */
  public void copyTo(EventWriter out, int from, int to) {
    events.copyTo(out, from, ends[to - 1]);
  }

  int bodyEnd(int i) {
    return ends[i];
  }
}
