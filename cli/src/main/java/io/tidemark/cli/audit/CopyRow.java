package io.tidemark.cli.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hasher64;
import io.tidemark.batch.ByteColumn;
import io.tidemark.batch.EventColumns;
import io.tidemark.cluster.Settings;
import io.tidemark.event.AddedFields;
import io.tidemark.event.Event;
import io.tidemark.event.Kind;
import io.tidemark.sort.SortKey;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import io.tidemark.wire.LittleEndian;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.Arrays;

/**
 * A view of one saved copy in an array of them. Equal copies have equal bytes, in whichever format
 * they were saved. The bytes from {@code kind} to {@code id} are the event's identity.
 *
 * <pre>
 * earliest:int64  (width, key's length, device's length):int64  (amount, fields' length):int64
 * (kind, id's length):byte  key  id  device  fields
 * </pre>
 */
final class CopyRow {
  private static final int WIDTH_AT = 8;
  private static final int AMOUNT_AT = 16;
  private static final int KIND_AT = 24;
  private static final int NAME_BITS = 10;
  private static final int NAME_MASK = (1 << NAME_BITS) - 1;
  private static final int FIELDS_BITS = 16;
  private static final int FIELDS_MASK = (1 << FIELDS_BITS) - 1;

  private byte[] bytes = {};
  private int start;
  private int end;
  private int limit;
  private long widthAndLengths;

  /** Begins a row. The caller then writes its key, its id, its device and its fields. */
  static void begin(
      WireWriter out,
      boolean signal,
      long earliest,
      long latest,
      long amount,
      int keyBytes,
      int idBytes,
      int deviceBytes,
      int fieldBytes) {
    long width = latest - earliest;
    if (earliest <= Micros.BEGINNING
        || earliest >= Micros.NEVER
        || width >>> (Long.SIZE - 2 * NAME_BITS) != 0) {
      throw new MalformedException("An event has no valid stamp");
    } else if (Math.max(keyBytes, deviceBytes) > Event.MAX_KEY_BYTES
        || idBytes > Event.MAX_NAME_LENGTH
        || fieldBytes > FIELDS_MASK
        || amount << FIELDS_BITS >> FIELDS_BITS != amount) {
      throw new MalformedException("An event has a value that is too large");
    }
    out.int64(earliest)
        .int64((width << NAME_BITS | keyBytes) << NAME_BITS | deviceBytes)
        .int64(amount << FIELDS_BITS | fieldBytes)
        .int8(idBytes << 1 | (signal ? 1 : 0));
  }

  /**
   * Stands before the rows of a page that an owner has stored. They replace what is in the room.
   */
  static CopyRow allOf(EventColumns page, WireWriter room) {
    room.clear();
    for (int row = 0; row < page.count(); row++) {
      write(page, row, room);
    }
    return new CopyRow().over(room.array(), 0, room.size());
  }

  static void write(EventColumns page, int row, WireWriter out) {
    ByteColumn ids = page.ids();
    int idBytes = SpelledIds.textLength(ids.bytes()[ids.start(row)], ids.length(row));
    begin(
        out,
        page.signal(row) == 1,
        page.earliest()[row],
        page.latest()[row],
        page.amounts()[row],
        page.keys().length(row),
        idBytes,
        page.devices().length(row),
        page.fields().length(row));
    write(page.keys(), row, out);
    SpelledIds.writeText(ids.bytes(), ids.start(row), idBytes, out);
    write(page.devices(), row, out);
    write(page.fields(), row, out);
  }

  private static void write(ByteColumn column, int row, WireWriter out) {
    if (column.length(row) > 0) {
      out.raw(column.bytes(), column.start(row), column.length(row));
    }
  }

  /** Stands before the first of the rows between these offsets. */
  CopyRow over(byte[] rows, int from, int until) {
    bytes = rows;
    end = from;
    limit = until;
    return this;
  }

  /** Moves to the next row, or returns false at the end. */
  boolean next() {
    if (end == limit) {
      return false;
    }
    start = end;
    widthAndLengths = LittleEndian.getLong(bytes, start + WIDTH_AT);
    end = fieldsAt() + ((int) LittleEndian.getLong(bytes, start + AMOUNT_AT) & FIELDS_MASK);
    return true;
  }

  byte[] bytes() {
    return bytes;
  }

  int start() {
    return start;
  }

  int end() {
    return end;
  }

  long earliest() {
    return LittleEndian.getLong(bytes, start);
  }

  long widthMicros() {
    return widthAndLengths >>> (2 * NAME_BITS);
  }

  long latest() {
    return earliest() + widthMicros();
  }

  long midpointMicros() {
    return ResultCalculator.midpointMicros(earliest(), latest());
  }

  long amount() {
    return LittleEndian.getLong(bytes, start + AMOUNT_AT) >> FIELDS_BITS;
  }

  boolean isSignal() {
    return (bytes[start + KIND_AT] & 1) == 1;
  }

  int keyAt() {
    return start + KIND_AT + 1;
  }

  int idAt() {
    return keyAt() + ((int) widthAndLengths >>> NAME_BITS & NAME_MASK);
  }

  int deviceAt() {
    return idAt() + ((bytes[start + KIND_AT] & 0xFF) >> 1);
  }

  int fieldsAt() {
    return deviceAt() + ((int) widthAndLengths & NAME_MASK);
  }

  long hash(Hasher64 hasher) {
    return hasher.hashBytesToLong(bytes, start, end - start);
  }

  long hashOfIdentity(Hasher64 hasher) {
    return hasher.hashBytesToLong(bytes, start + KIND_AT, deviceAt() - start - KIND_AT);
  }

  boolean hasIdentityOf(CopyRow other) {
    return Arrays.equals(
        bytes, start + KIND_AT, deviceAt(), other.bytes, other.start + KIND_AT, other.deviceAt());
  }

  /** Whether it is a further copy of the event of one that is no later. */
  boolean repeats(CopyRow before, Settings settings) {
    return hasIdentityOf(before) && earliest() - before.earliest() <= 2 * settings.horizonMicros();
  }

  /** A resend gets a stamp of its own, so stamps are not compared. */
  boolean hasContentOf(CopyRow other) {
    return amount() == other.amount()
        && Arrays.equals(bytes, deviceAt(), end, other.bytes, other.deviceAt(), other.end);
  }

  /** Appends what sorts as the key does. */
  SortKey sortByKey(SortKey row) {
    row.tail().raw(bytes, keyAt(), idAt() - keyAt()).int8(0);
    return row;
  }

  SortKey sortById(SortKey row) {
    row.tail().raw(bytes, idAt(), deviceAt() - idAt()).int8(0);
    return row.flag(isSignal());
  }

  /** Appends what sorts as the contract orders the copies of one event. */
  SortKey sortAmongCopies(SortKey row) {
    WireWriter out = row.number(earliest()).number(latest()).number(amount()).tail();
    out.raw(bytes, deviceAt(), fieldsAt() - deviceAt()).int8(0);
    for (WireReader in = new WireReader(bytes, fieldsAt(), end - fieldsAt());
        in.remaining() > 0; ) {
      int tag = in.natural();
      out.int8(1 + Math.min(tag, 2));
      if (tag == 1) {
        row.number(in.zigzag());
      }
      // A string may have any byte, so a flag before each says that it goes on.
      for (int left = tag - 2; left > 0; left--) {
        out.bool(true).int8(in.int8());
      }
      out.bool(false);
    }
    return row.flag(false);
  }

  /** Ends a row to be sorted with this copy, for {@link #attachedTo}. */
  SortKey attachTo(SortKey row) {
    row.tail().raw(bytes, start, end - start).int32(end - start);
    return row;
  }

  static CopyRow attachedTo(byte[] sorted) {
    int until = sorted.length - Integer.BYTES;
    int length = new WireReader(sorted, until, Integer.BYTES).int32();
    CopyRow copy = new CopyRow().over(sorted, until - length, until);
    copy.next();
    return copy;
  }

  Event toEvent() {
    return new Event(
        text(idAt(), deviceAt()),
        text(keyAt(), idAt()),
        isSignal() ? Kind.SIGNAL : Kind.AUTHORIZATION,
        amount(),
        deviceAt() == fieldsAt() ? null : text(deviceAt(), fieldsAt()),
        null,
        new Stamp(earliest(), latest()),
        AddedFields.decode(bytes, fieldsAt(), end - fieldsAt()));
  }

  String text(int from, int until) {
    return new String(bytes, from, until - from, UTF_8);
  }
}
