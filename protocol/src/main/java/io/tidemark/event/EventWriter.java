package io.tidemark.event;

import io.tidemark.time.Stamp;
import io.tidemark.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * Writes a run of events as rows: the format of producers' batches.
 *
 * <pre>
 * flags  [earliest:int64 width:zigzag]  [sent:int64]  key id [device] [amount:zigzag]
 * </pre>
 *
 * A stamp or a {@code sent} that repeats the one before is left out. The first event of a run
 * always spells them out, so runs can be joined end to end without being read.
 */
public final class EventWriter {
  private final WireWriter out;
  private final byte[] packedId = new byte[IdCodec.ROOM_BYTES];
  private int count;
  private boolean stampWritten;
  private long lastEarliest;
  private long lastLatest;
  private boolean sentWritten;
  private long lastSent;

  public EventWriter(int capacity) {
    out = new WireWriter(capacity);
  }

  /**
   * Writes any event, valid or not: judging it is the node's job.
   *
   * @throws IllegalArgumentException for a signal with an amount, which the format can't carry
   */
  public void add(Event event) {
    requireNoAmountOfSignal(event.kind(), event.amount());
    byte[] id = WireWriter.utf8(event.id());
    int form = IdCodec.pack(id, 0, id.length, packedId, 0);
    int flags =
        form
            | (event.kind() == Kind.SIGNAL ? EventFlags.SIGNAL : 0)
            | (event.device() != null ? EventFlags.DEVICE : 0)
            | (event.stamp() != null ? EventFlags.STAMPED : 0)
            | (event.sent() != null ? EventFlags.SENT : 0);
    Stamp stamp = event.stamp();
    head(
        flags,
        stamp == null ? 0 : stamp.earliest(),
        stamp == null ? 0 : stamp.latest(),
        event.sent() == null ? 0 : event.sent());
    out.string(event.key());
    writeId(form, id);
    if (event.device() != null) {
      out.string(event.device());
    }
    if (event.kind() == Kind.AUTHORIZATION) {
      out.zigzag(event.amount());
    }
  }

  /** Writes an event without a stamp, and makes no objects. {@code device} may be null. */
  public void add(
      Kind kind, byte[] key, byte[] id, byte @Nullable [] device, long amount, long sent) {
    requireNoAmountOfSignal(kind, amount);
    int form = IdCodec.pack(id, 0, id.length, packedId, 0);
    head(
        form
            | (kind == Kind.SIGNAL ? EventFlags.SIGNAL : 0)
            | (device != null ? EventFlags.DEVICE : 0)
            | EventFlags.SENT,
        0,
        0,
        sent);
    out.bytes(key);
    writeId(form, id);
    if (device != null) {
      out.bytes(device);
    }
    if (kind == Kind.AUTHORIZATION) {
      out.zigzag(amount);
    }
  }

  /** Copies a body, and any saved events behind it that share its stamp. They count as one. */
  public void addStretch(int flags, long earliest, long latest, byte[] bytes, int from, int to) {
    head((flags & EventFlags.OF_BODY) | EventFlags.STAMPED, earliest, latest, 0);
    out.raw(bytes, from, to - from);
  }

  /** Copies the cursor's event as it is, for a resend. */
  public void add(EventCursor event) {
    head(
        event.flags() & ~(EventFlags.NEW_STAMP | EventFlags.NEW_SENT),
        event.earliest(),
        event.latest(),
        event.sent());
    out.raw(event.array(), event.bodyOffset(), event.bodyLength());
  }

  private void writeId(int form, byte[] text) {
    int length = IdCodec.packedLength(form, text.length);
    out.varint(length).raw(form == IdCodec.TEXT ? text : packedId, 0, length);
  }

  private static void requireNoAmountOfSignal(Kind kind, long amount) {
    if (kind == Kind.SIGNAL && amount != 0) {
      throw new IllegalArgumentException(
          "A signal has no amount, but this one has " + amount + ".");
    }
  }

  private void head(int flags, long earliest, long latest, long sent) {
    boolean newStamp =
        (flags & EventFlags.STAMPED) != 0
            && !(stampWritten && earliest == lastEarliest && latest == lastLatest);
    boolean newSent = (flags & EventFlags.SENT) != 0 && !(sentWritten && sent == lastSent);
    out.int8(flags | (newStamp ? EventFlags.NEW_STAMP : 0) | (newSent ? EventFlags.NEW_SENT : 0));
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

  /** A view of what has been written. It is valid until {@link #clear}. */
  public EventBatch batch() {
    return new EventBatch(out.array(), 0, out.size());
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
