package io.tidemark.event;

import io.tidemark.time.Stamp;
import io.tidemark.wire.Writer;

/**
 * Writes a run of events: the one format of producers' batches, lane entries and feeds.
 *
 * <pre>
 * flags  [earliest:int64 width:zigzag]  [sent:int64]  key id [device] [amount:zigzag]
 * </pre>
 *
 * A stamp or a {@code sent} that repeats the one before is left out. The first event of a run
 * always spells them out, so runs can be joined end to end without being read.
 */
public final class EventWriter {
  static final int SIGNAL = 1;
  static final int DEVICE = 2;
  static final int STAMPED = 4;
  static final int NEW_STAMP = 8;
  static final int SENT = 16;
  static final int NEW_SENT = 32;

  private final Writer out;
  private int count;
  private boolean stampWritten;
  private long lastEarliest;
  private long lastLatest;
  private boolean sentWritten;
  private long lastSent;

  public EventWriter(int capacity) {
    out = new Writer(capacity);
  }

  /** Writes any event, valid or not: judging it is the node's job. */
  public void add(Event event) {
    int flags =
        (event.kind() == Kind.SIGNAL ? SIGNAL : 0)
            | (event.device() != null ? DEVICE : 0)
            | (event.stamp() != null ? STAMPED : 0)
            | (event.sent() != null ? SENT : 0);
    Stamp stamp = event.stamp();
    head(
        flags,
        stamp == null ? 0 : stamp.earliest(),
        stamp == null ? 0 : stamp.latest(),
        event.sent() == null ? 0 : event.sent());
    out.string(event.key()).string(event.id());
    if (event.device() != null) {
      out.string(event.device());
    }
    if (event.kind() == Kind.AUTHORIZATION) {
      out.zigzag(event.amount());
    }
  }

  /** Writes an event without a stamp, and makes no objects. {@code device} may be null. */
  public void add(Kind kind, byte[] key, byte[] id, byte[] device, long amount, long sent) {
    head((kind == Kind.SIGNAL ? SIGNAL : 0) | (device != null ? DEVICE : 0) | SENT, 0, 0, sent);
    out.bytes(key).bytes(id);
    if (device != null) {
      out.bytes(device);
    }
    if (kind == Kind.AUTHORIZATION) {
      out.zigzag(amount);
    }
  }

  /** Copies the cursor's event under the stamp that it is saved with. Its {@code sent} is spent. */
  public void addStamped(EventCursor event, long earliest, long latest) {
    head(event.flags() & (SIGNAL | DEVICE) | STAMPED, earliest, latest, 0);
    out.raw(event.array(), event.bodyOffset(), event.bodyLength());
  }

  /** Copies the cursor's event as it is, for a resend. */
  public void add(EventCursor event) {
    head(event.flags() & ~(NEW_STAMP | NEW_SENT), event.earliest(), event.latest(), event.sent());
    out.raw(event.array(), event.bodyOffset(), event.bodyLength());
  }

  private void head(int flags, long earliest, long latest, long sent) {
    boolean newStamp =
        (flags & STAMPED) != 0
            && !(stampWritten && earliest == lastEarliest && latest == lastLatest);
    boolean newSent = (flags & SENT) != 0 && !(sentWritten && sent == lastSent);
    out.int8(flags | (newStamp ? NEW_STAMP : 0) | (newSent ? NEW_SENT : 0));
    if (newStamp) {
      out.int64(earliest).zigzag(latest - earliest);
      stampWritten = true;
      lastEarliest = earliest;
      lastLatest = latest;
    }
    if (newSent) {
      out.int64(sent);
      sentWritten = true;
      lastSent = sent;
    }
    count++;
  }

  public int count() {
    return count;
  }

  public int size() {
    return out.size();
  }

  public byte[] array() {
    return out.array();
  }

  public byte[] toBytes() {
    return out.toBytes();
  }

  public void clear() {
    out.clear();
    count = 0;
    stampWritten = false;
    sentWritten = false;
  }
}
