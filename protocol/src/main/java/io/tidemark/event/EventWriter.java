package io.tidemark.event;

import io.tidemark.time.Stamp;
import io.tidemark.wire.LittleEndian;
import io.tidemark.wire.WireWriter;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes a run of events as rows: the format of producers' batches.
 *
 * <pre>
 * [C0 fields:bytes]  flags  [earliest:int64 width:zigzag]  [sent:int64]  key id [device] [amount:zigzag]
 * </pre>
 *
 * A stamp or a {@code sent} that repeats the one before is left out. The first event of a run
 * always spells them out, so runs can be joined end to end without being read.
 */
public final class EventWriter {
  private static final byte[] NO_FIELDS = {};

  private final WireWriter out;
  private final byte[] packedId = new byte[IdCodec.ROOM_BYTES];
  private final RowParts parts = new RowParts();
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
    Stamp stamp = event.stamp();
    parts.hasStamp = stamp != null;
    parts.earliest = stamp == null ? 0 : stamp.earliest();
    parts.latest = stamp == null ? 0 : stamp.latest();
    parts.hasSent = event.sent() != null;
    parts.sent = event.sent() == null ? 0 : event.sent();
    setFields(event.fields());
    add(
        event.kind(),
        WireWriter.utf8(event.key()),
        WireWriter.utf8(event.id()),
        event.device() == null ? null : WireWriter.utf8(event.device()),
        event.amount());
  }

  /** Writes an event without a stamp, and makes no objects. {@code device} may be null. */
  public void add(
      Kind kind, byte[] key, byte[] id, byte @Nullable [] device, long amount, long sent) {
    add(kind, key, id, device, amount, sent, Collections.emptyList());
  }

  /** The same, with {@link Event#fields}. */
  public void add(
      Kind kind,
      byte[] key,
      byte[] id,
      byte @Nullable [] device,
      long amount,
      long sent,
      List<@Nullable Object> fields) {
    parts.hasStamp = false;
    parts.hasSent = true;
    parts.sent = sent;
    setFields(fields);
    add(kind, key, id, device, amount);
  }

  private void add(Kind kind, byte[] key, byte[] id, byte @Nullable [] device, long amount) {
    requireNoAmountOfSignal(kind, amount);
    parts.isSignal = kind == Kind.SIGNAL;
    parts.amount = amount;
    parts.key.set(key);
    parts.id.set(id);
    parts.hasDevice = device != null;
    if (device != null) {
      parts.device.set(device);
    }
    add(parts);
  }

  /** Writes an event whose names lie in other arrays. A signal's amount is ignored. */
  public void add(RowParts event) {
    RowParts.Text id = event.id;
    int form = IdCodec.pack(id.bytes, id.offset, id.length, packedId, 0);
    writeFields(event.fields.bytes, event.fields.offset, event.fields.length);
    head(
        form
            | (event.isSignal ? EventFlags.SIGNAL : 0)
            | (event.hasDevice ? EventFlags.DEVICE : 0)
            | (event.hasStamp ? EventFlags.STAMPED : 0)
            | (event.hasSent ? EventFlags.SENT : 0),
        event.earliest,
        event.latest,
        event.sent);
    write(event.key.bytes, event.key.offset, event.key.length);
    if (form == IdCodec.TEXT) {
      write(id.bytes, id.offset, id.length);
    } else {
      write(packedId, 0, IdCodec.packedLength(form, id.length));
    }
    if (event.hasDevice) {
      write(event.device.bytes, event.device.offset, event.device.length);
    }
    if (!event.isSignal) {
      out.zigzag(event.amount);
    }
  }

  private void setFields(List<@Nullable Object> fields) {
    parts.fields.set(fields.isEmpty() ? NO_FIELDS : AddedFields.encode(fields));
  }

  private void writeFields(byte[] bytes, int offset, int length) {
    if (length > 0) {
      out.int8(EventFlags.FIELDS_MARK);
      write(bytes, offset, length);
    }
  }

  private void write(byte[] name, int offset, int length) {
    if (length < 0x80) {
      int at = out.claim(1 + length);
      out.array()[at] = (byte) length;
      LittleEndian.copyShort(name, offset, out.array(), at + 1, length);
    } else {
      out.varint(length).raw(name, offset, length);
    }
  }

  /** Copies a body, and any saved events behind it that share its stamp. They count as one. */
  public void addStretch(int flags, long earliest, long latest, byte[] bytes, int from, int to) {
    head((flags & EventFlags.OF_BODY) | EventFlags.STAMPED, earliest, latest, 0);
    out.raw(bytes, from, to - from);
  }

  /** Copies the cursor's event as it is, for a resend. */
  public void add(EventCursor event) {
    writeFields(event.array(), event.fieldsOffset(), event.fieldsLength());
    head(
        event.flags() & ~(EventFlags.NEW_STAMP | EventFlags.NEW_SENT),
        event.earliest(),
        event.latest(),
        event.sent());
    out.raw(event.array(), event.bodyOffset(), event.bodyLength());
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
