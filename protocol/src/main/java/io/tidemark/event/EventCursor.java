package io.tidemark.event;

import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import java.nio.charset.StandardCharsets;

/** Walks over what {@link EventWriter} wrote, without allocating for each event. */
public final class EventCursor {
  private final WireReader in;
  private int flags;
  private long earliest;
  private long latest;
  private long sent;
  private long amount;
  private int bodyOffset;
  private int keyOffset;
  private int keyLength;
  private int idOffset;
  private int idLength;
  private int deviceOffset;
  private int deviceLength;
  private int fieldsOffset;
  private int fieldsLength;

  public EventCursor(byte[] bytes) {
    this(bytes, 0, bytes.length);
  }

  public EventCursor(byte[] bytes, int offset, int length) {
    in = new WireReader(bytes, offset, length);
  }

  public boolean hasNext() {
    return in.remaining() > 0;
  }

  /** Moves to the next event, or returns false at the end. */
  public boolean next() {
    if (in.remaining() == 0) {
      return false;
    }
    flags = in.int8();
    fieldsLength = 0;
    if (flags == EventFlags.FIELDS_MARK) {
      fieldsLength = in.count();
      fieldsOffset = in.skip(fieldsLength);
      flags = in.int8();
    }
    if ((flags & EventFlags.NEW_STAMP) != 0) {
      earliest = in.int64();
      latest = earliest + in.zigzag();
    }
    if ((flags & EventFlags.NEW_SENT) != 0) {
      sent = in.int64();
    }
    bodyOffset = in.position();
    keyLength = in.count();
    keyOffset = in.skip(keyLength);
    idLength = in.count();
    idOffset = in.skip(idLength);
    deviceLength = hasDevice() ? in.count() : 0;
    deviceOffset = in.skip(deviceLength);
    amount = in.zigzagIf(~flags & EventFlags.SIGNAL);
    return true;
  }

  /** Fails unless a node could have saved this event. Only then may the owners' tables see it. */
  public void requireSaved() {
    if (!hasStamp()
        || latest < earliest
        || !Micros.isTime(earliest)
        || !Micros.isTime(latest)
        || !hasReadableNames()) {
      throw new MalformedException("A saved event has a wrong stamp, or too long a name.");
    }
  }

  private boolean hasReadableNames() {
    return IdCodec.textLength(flags, idLength) >= 0
        && idLength <= Event.MAX_NAME_LENGTH
        && Math.max(keyLength, deviceLength) <= Event.MAX_KEY_BYTES;
  }

  public Event toEvent() {
    if (latest < earliest) {
      throw new MalformedException("An event's stamp runs backwards.");
    }

    return new Event(
        new String(id(), StandardCharsets.UTF_8),
        text(keyOffset, keyLength),
        isSignal() ? Kind.SIGNAL : Kind.AUTHORIZATION,
        amount,
        hasDevice() ? text(deviceOffset, deviceLength) : null,
        hasSent() ? sent : null,
        hasStamp() ? new Stamp(earliest, latest) : null,
        AddedFields.decode(array(), fieldsOffset, fieldsLength));
  }

  private String text(int offset, int length) {
    return new String(array(), offset, length, StandardCharsets.UTF_8);
  }

  /** The id as its producer gave it. */
  public byte[] id() {
    return IdCodec.text(flags, array(), idOffset, idLength);
  }

  public boolean isIdPacked() {
    return (flags & EventFlags.ID_FORM) != 0;
  }

  public int flags() {
    return flags;
  }

  public boolean isSignal() {
    return (flags & EventFlags.SIGNAL) != 0;
  }

  public boolean hasDevice() {
    return (flags & EventFlags.DEVICE) != 0;
  }

  public boolean hasStamp() {
    return (flags & EventFlags.STAMPED) != 0;
  }

  public boolean hasSent() {
    return (flags & EventFlags.SENT) != 0;
  }

  public long earliest() {
    return earliest;
  }

  public long latest() {
    return latest;
  }

  public long sent() {
    return sent;
  }

  public long amount() {
    return amount;
  }

  /** The array that the offsets point into. */
  public byte[] array() {
    return in.array();
  }

  /** The body is the key, id, device and amount, as written. */
  public int bodyOffset() {
    return bodyOffset;
  }

  public int bodyLength() {
    return in.position() - bodyOffset;
  }

  public int keyOffset() {
    return keyOffset;
  }

  public int keyLength() {
    return keyLength;
  }

  /** Of the id as it is spelled here, which may be packed. */
  public int idOffset() {
    return idOffset;
  }

  public int idLength() {
    return idLength;
  }

  public int deviceOffset() {
    return deviceOffset;
  }

  public int deviceLength() {
    return deviceLength;
  }

  /** Of the {@link AddedFields}. */
  public int fieldsOffset() {
    return fieldsOffset;
  }

  /** 0 if it has none. */
  public int fieldsLength() {
    return fieldsLength;
  }
}
