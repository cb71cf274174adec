package io.tidemark.batch;

import io.tidemark.event.AddedFields;
import io.tidemark.event.Event;
import io.tidemark.event.EventBatch;
import io.tidemark.event.EventCursor;
import io.tidemark.event.EventFlags;
import io.tidemark.event.IdCodec;
import io.tidemark.event.Kind;
import io.tidemark.time.Stamp;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireWriter;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Saved events in flat arrays, one row for each: what a {@link BlockWriter} writes, and a {@link
 * BlockReader} fills. It grows at the end, and is meant to be used again. An array that it hands
 * out is valid until the next row is added.
 */
public final class EventColumns {
  /** Fewer rows than this are copied faster one by one. */
  private static final int FEW_ROWS = 4;

  private final ByteColumn keys = new ByteColumn();
  private final ByteColumn ids = new ByteColumn();
  private final ByteColumn devices = new ByteColumn();
  private final ByteColumn fields = new ByteColumn();
  private long[] earliest = {};
  private long[] latest = {};
  private long[] amounts = {};

  /** Twice the partition, plus 1 for a signal. A block's rows are in this order. */
  private int[] sides = {};

  private int count;

  public int count() {
    return count;
  }

  public long[] earliest() {
    return earliest;
  }

  public long[] latest() {
    return latest;
  }

  /** A signal's is 0. */
  public long[] amounts() {
    return amounts;
  }

  /** 1 for a signal and 0 for an authorization, so that callers need not branch. */
  public int signal(int row) {
    return sides[row] & 1;
  }

  /** 0 in a row that was added or read without one. */
  public int partition(int row) {
    return sides[row] >>> 1;
  }

  int[] sides() {
    return sides;
  }

  public ByteColumn keys() {
    return keys;
  }

  /** Each in its {@link IdSpelling}. */
  public ByteColumn ids() {
    return ids;
  }

  /** An empty one is absent. */
  public ByteColumn devices() {
    return devices;
  }

  /** Equal added fields have equal bytes, and an event without any has none. */
  public ByteColumn fields() {
    return fields;
  }

  /** The first later row that has another stamp, kind or partition, or the count. */
  public int runEnd(int row) {
    int end = row + 1;
    while (end < count && isSameRun(row, end)) {
      end++;
    }
    return end;
  }

  /** Sets the bit of each row from that one on which has another run than the row before. */
  public void markRunStarts(int from, long[] bits) {
    for (int row = Math.max(1, from); row < count; row++) {
      if (!isSameRun(row - 1, row)) {
        bits[row >> 6] |= 1L << row;
      }
    }
  }

  private boolean isSameRun(int row, int other) {
    return earliest[row] == earliest[other]
        && latest[row] == latest[other]
        && sides[row] == sides[other];
  }

  /** About what the rows take as blocks. */
  public int roughSizeBytes() {
    return keys.sizeBytes()
        + ids.sizeBytes()
        + devices.sizeBytes()
        + fields.sizeBytes()
        + 4 * count;
  }

  /** One row's part of {@link #roughSizeBytes()}. */
  private int roughSizeBytes(int row) {
    return keys.length(row) + ids.length(row) + devices.length(row) + fields.length(row) + 4;
  }

  /**
   * Where {@code rows[from]} to {@code rows[to - 1]} have come to so many bytes, or else {@code
   * to}. It takes at least one of them.
   */
  public int endAfterBytes(int[] rows, int from, int to, long bytes) {
    if (roughSizeBytes() <= bytes) {
      return to;
    }
    int end = from;
    for (long left = Math.max(1, bytes); end < to && left > 0; end++) {
      left -= roughSizeBytes(rows[end]);
    }
    return end;
  }

  public long memoryBytes() {
    return 28L * sides.length
        + keys.memoryBytes()
        + ids.memoryBytes()
        + devices.memoryBytes()
        + fields.memoryBytes();
  }

  public void clear() {
    truncate(0);
  }

  /** Keeps only so many rows. */
  public void truncate(int newCount) {
    count = Math.min(count, newCount);
    keys.truncate(count);
    ids.truncate(count);
    devices.truncate(count);
    fields.truncate(count);
  }

  /** Adds an event that has a stamp. */
  public void add(Event event) {
    add(0, event);
  }

  public void add(int partition, Event event) {
    Stamp stamp = event.savedStamp();
    if (!event.fields().isEmpty()) {
      fields.add(AddedFields.encode(event.fields()));
    }
    byte[] id = WireWriter.utf8(event.id());
    keys.add(WireWriter.utf8(event.key()));
    IdSpelling.add(IdCodec.TEXT, id, 0, id.length, ids);
    if (event.device() != null) {
      devices.add(WireWriter.utf8(event.device()));
    }
    int signal = event.kind() == Kind.SIGNAL ? 1 : 0;
    endRow(partition, signal, stamp.earliest(), stamp.latest(), event.amount());
  }

  public void add(EventColumns source, int row) {
    add(source.partition(row), source, row);
  }

  public void add(int partition, EventColumns source, int row) {
    keys.add(source.keys, row);
    ids.add(source.ids, row);
    devices.add(source.devices, row);
    fields.add(source.fields, row);
    endRow(
        partition,
        source.signal(row),
        source.earliest[row],
        source.latest[row],
        source.amounts[row]);
  }

  /** Adds the source's rows {@code rows[first]} to {@code rows[end - 1]}. */
  public void add(EventColumns source, int[] rows, int first, int end) {
    for (int from = first, to; from < end; from = to) {
      to = from + 1;
      while (to < end && rows[to] == rows[to - 1] + 1) {
        to++;
      }
      if (to - from < FEW_ROWS) {
        for (int i = from; i < to; i++) {
          add(source, rows[i]);
        }
      } else {
        addAll(source, rows[from], rows[from] + to - from);
      }
    }
  }

  /** Adds the source's rows from {@code from} up to {@code to}. */
  public void addAll(EventColumns source, int from, int to) {
    reserve(to - from);
    System.arraycopy(source.sides, from, sides, count, to - from);
    System.arraycopy(source.earliest, from, earliest, count, to - from);
    System.arraycopy(source.latest, from, latest, count, to - from);
    System.arraycopy(source.amounts, from, amounts, count, to - from);
    keys.addAll(source.keys, from, to);
    ids.addAll(source.ids, from, to);
    devices.addAll(source.devices, from, to);
    fields.addAll(source.fields, from, to);
    count += to - from;
  }

  /** Adds a producer's event, which has been checked, under this stamp. */
  public void add(int partition, EventCursor event, long earliestMicros, long latestMicros) {
    byte[] bytes = event.array();
    keys.add(bytes, event.keyOffset(), event.keyLength());
    IdSpelling.add(
        event.flags() & EventFlags.ID_FORM, bytes, event.idOffset(), event.idLength(), ids);
    devices.add(bytes, event.deviceOffset(), event.deviceLength());
    if (event.fieldsLength() > 0) {
      fields.add(bytes, event.fieldsOffset(), event.fieldsLength());
    }
    endRow(
        partition, event.flags() & EventFlags.SIGNAL, earliestMicros, latestMicros, event.amount());
  }

  /** Adds events that format 8 saved as rows, in an entry or an archive. */
  public void addRows(EventBatch rows) {
    for (EventCursor event = rows.cursor(); event.next(); ) {
      event.requireSaved();
      if (event.keyLength() == 0 || event.idLength() == 0) {
        throw new MalformedException("A saved event has an empty name.");
      }
      add(0, event, event.earliest(), event.latest());
    }
  }

  /** Ends a row whose key and id have been added, and its device and fields if it has any. */
  public void endRow(
      int partition, int signal, long earliestMicros, long latestMicros, long amount) {
    reserve(1);
    sides[count] = 2 * partition + signal;
    earliest[count] = earliestMicros;
    latest[count] = latestMicros;
    amounts[count++] = amount;
    devices.padTo(count);
    fields.padTo(count);
  }

  /** Makes room for about as many more rows as the other has, with keys and ids like its. */
  public void reserveLike(EventColumns other) {
    reserve(other.count);
    keys.reserve(other.count, other.keys.sizeBytes() + other.keys.sizeBytes() / 16);
    ids.reserve(other.count, other.ids.sizeBytes() + other.ids.sizeBytes() / 16);
  }

  void reserve(int rows) {
    if (rows > sides.length - count) {
      grow(Math.max(count + rows, 2 * sides.length));
    }
  }

  private void grow(int capacity) {
    sides = Arrays.copyOf(sides, capacity);
    earliest = Arrays.copyOf(earliest, capacity);
    latest = Arrays.copyOf(latest, capacity);
    amounts = Arrays.copyOf(amounts, capacity);
  }

  /** Ends rows that were written into the arrays, in room from {@link #reserve}. */
  void endRows(int rows) {
    count += rows;
    devices.padTo(count);
    fields.padTo(count);
  }

  public Event event(int row) {
    byte[] id = IdSpelling.text(ids.bytes(), ids.start(row), ids.length(row));
    return new Event(
        new String(id, StandardCharsets.UTF_8),
        keys.text(row),
        signal(row) == 1 ? Kind.SIGNAL : Kind.AUTHORIZATION,
        amounts[row],
        devices.length(row) == 0 ? null : devices.text(row),
        null,
        new Stamp(earliest[row], latest[row]),
        fieldsOf(row));
  }

  public List<Event> toEvents() {
    return IntStream.range(0, count).mapToObj(this::event).toList();
  }

  /** The added fields, up to the last that is not absent. */
  public List<@Nullable Object> fieldsOf(int row) {
    return AddedFields.decode(fields.bytes(), fields.start(row), fields.length(row));
  }

  /** Whether two rows are copies of one event. */
  public boolean sameIdentity(int row, EventColumns other, int otherRow) {
    return signal(row) == other.signal(otherRow)
        && ids.isEqual(row, other.ids, otherRow)
        && keys.isEqual(row, other.keys, otherRow);
  }

  /** Whether two copies of one event differ in nothing but their stamps. */
  public boolean sameContent(int row, EventColumns other, int otherRow) {
    return amounts[row] == other.amounts[otherRow]
        && devices.isEqual(row, other.devices, otherRow)
        && fields.isEqual(row, other.fields, otherRow);
  }

  /** The contract's order among the copies of one event. The first counts. */
  public int compareCopies(int row, EventColumns other, int otherRow) {
    int order = Long.compare(earliest[row], other.earliest[otherRow]);
    order = order != 0 ? order : Long.compare(latest[row], other.latest[otherRow]);
    order = order != 0 ? order : Long.compare(amounts[row], other.amounts[otherRow]);
    order = order != 0 ? order : devices.compare(row, other.devices, otherRow);
    return order != 0 || fields.compare(row, other.fields, otherRow) == 0
        ? order
        : AddedFields.compare(fieldsOf(row), other.fieldsOf(otherRow));
  }
}
