package io.tidemark.batch;

import io.tidemark.wire.WireWriter;
import java.util.Arrays;

/**
 * Writes events as blocks, each of up to {@link #MAX_EVENTS}. A block needs nothing outside itself,
 * so blocks can be joined end to end without being read.
 *
 * <pre>
 * events:varint  runs:varint  stamps:varint  has:byte
 * earliest:ints  width:ints                 for each stamp
 * side:ints  stamp:ints  events:ints        for each run
 * amount:ints                               for each authorization
 * key:bytes                                 or else: keys:varint  key:bytes  number:ints
 * id:bytes  [device:bytes]  [fields:bytes]
 * </pre>
 *
 * The columns are {@link IntColumn}s and {@link ByteColumn}s. A <i>run</i> is a stretch of events
 * with one stamp and one side. The side is twice the partition, counted from the section's first,
 * plus 1 for signals. Sides never fall. If a quarter or more repeat, keys are listed once, and each
 * event has its key's number. One thread at a time may use an instance. It only reads the events.
 */
public final class BlockWriter {
  public static final int MAX_EVENTS = 1024;

  static final int HAS_DEVICES = 1;
  static final int HAS_FIELDS = 2;
  static final int HAS_KEY_NUMBERS = 4;

  private static final int STAMP_SLOT_BITS = 8;

  /** By a stamp's hash, where it may be in the table. If it is not, it is listed once more. */
  private final short[] stampSlots = new short[1 << STAMP_SLOT_BITS];

  private int[] byKind = {};
  private long[] earliest = {};
  private long[] widths = {};
  private long[] runSides = {};
  private long[] runStamps = {};
  private long[] runEvents = {};
  private long[] amounts = {};
  private long[] keyNumbers = {};
  private DistinctValues keys = new DistinctValues(0);
  private int[] runStarts = {};
  private int runs;
  private int stamps;
  private int authorizations;

  /** Writes all rows as those of one partition, with the authorizations first. */
  public void write(EventColumns events, WireWriter out) {
    int[] all = new int[events.count()];
    Arrays.setAll(all, row -> row);
    write(events, all, 0, all.length, out);
  }

  /** The same for {@code rows[from]} to {@code rows[to - 1]}. Each kind keeps its order. */
  public void write(EventColumns events, int[] rows, int from, int to, WireWriter out) {
    if (byKind.length < to - from) {
      byKind = new int[to - from];
    }
    int count = 0;
    for (int signal = 0; signal <= 1; signal++) {
      for (int i = from; i < to && count < to - from; i++) {
        byKind[count] = rows[i];
        count += 1 ^ signal ^ events.signal(rows[i]);
      }
    }
    writeBlocks(events, byKind, 0, count, 1, 0, out);
  }

  /** Writes the rows of the partitions from {@code first} up to {@code end}, for one section. */
  public void write(EventColumns events, RowOrder order, int first, int end, WireWriter out) {
    writeBlocks(events, order.rows(), order.start(first), order.start(end), -1, 2 * first, out);
  }

  private void writeBlocks(
      EventColumns events,
      int[] rows,
      int from,
      int to,
      int sideMask,
      int firstSide,
      WireWriter out) {
    for (int start = from; start < to; start += MAX_EVENTS) {
      int end = Math.min(to, start + MAX_EVENTS);
      reserve(end - start);
      findRuns(events, rows, start, end);
      describeRuns(events, rows, sideMask, firstSide);
      boolean hasDevices = events.devices().hasAny(rows, start, end);
      boolean hasFields = events.fields().hasAny(rows, start, end);

      int listedKeys = listKeys(events.keys(), rows, start, end);
      out.varint(end - start).varint(runs).varint(stamps);
      out.int8(
          (hasDevices ? HAS_DEVICES : 0)
              | (hasFields ? HAS_FIELDS : 0)
              | (listedKeys > 0 ? HAS_KEY_NUMBERS : 0));
      IntColumn.write(earliest, stamps, out);
      IntColumn.write(widths, stamps, out);
      IntColumn.write(runSides, runs, out);
      IntColumn.write(runStamps, runs, out);
      IntColumn.write(runEvents, runs, out);
      IntColumn.write(amounts, authorizations, out);
      // Those have been written, so their array is free.
      long[] lengths = amounts;
      if (listedKeys > 0) {
        events.keys().write(keys.listed, 0, listedKeys, lengths, out.varint(listedKeys));
        IntColumn.write(keyNumbers, end - start, out);
      } else {
        events.keys().write(rows, start, end, lengths, out);
      }
      events.ids().write(rows, start, end, lengths, out);
      if (hasDevices) {
        events.devices().write(rows, start, end, lengths, out);
      }
      if (hasFields) {
        events.fields().write(rows, start, end, lengths, out);
      }
    }
  }

  private void reserve(int events) {
    if (amounts.length < events) {
      int capacity = Math.min(MAX_EVENTS, 2 * events);
      earliest = new long[capacity];
      widths = new long[capacity];
      runSides = new long[capacity];
      runStamps = new long[capacity];
      runEvents = new long[capacity];
      amounts = new long[capacity];
      keyNumbers = new long[capacity];
      keys = new DistinctValues(capacity);
      runStarts = new int[capacity + 1];
    }
  }

  /** Returns how many keys it has listed, or 0 if too few repeat to pay for the numbers. */
  private int listKeys(ByteColumn column, int[] rows, int from, int to) {
    int listed = keys.number(column, rows, from, to, keyNumbers);
    return 4 * listed <= 3 * (to - from) ? listed : 0;
  }

  /** Gathers the amounts too. Runs may be of any length, so nothing here branches on their ends. */
  private void findRuns(EventColumns events, int[] rows, int from, int to) {
    long[] allEarliest = events.earliest();
    long[] allLatest = events.latest();
    long[] allAmounts = events.amounts();
    int[] sides = events.sides();
    int found = 0;
    int gathered = 0;
    long lastEarliest = 0;
    long lastLatest = 0;
    int lastSide = -1;
    for (int i = from; i < to; i++) {
      int row = rows[i];
      long change =
          (allEarliest[row] ^ lastEarliest)
              | (allLatest[row] ^ lastLatest)
              | (sides[row] ^ lastSide);
      lastEarliest = allEarliest[row];
      lastLatest = allLatest[row];
      lastSide = sides[row];
      runStarts[found] = i;
      found += (int) ((change | -change) >>> 63);
      amounts[gathered] = allAmounts[row];
      gathered += ~lastSide & 1;
    }
    runStarts[found] = to;
    runs = found;
    authorizations = gathered;
  }

  private void describeRuns(EventColumns events, int[] rows, int sideMask, int firstSide) {
    stamps = 0;
    for (int run = 0; run < runs; run++) {
      int row = rows[runStarts[run]];
      runSides[run] = (long) (events.sides()[row] & sideMask) - firstSide;
      runStamps[run] = list(events.earliest()[row], events.latest()[row] - events.earliest()[row]);
      runEvents[run] = (long) runStarts[run + 1] - runStarts[run];
    }
  }

  private int list(long earliestMicros, long widthMicros) {
    long hash = (earliestMicros + (widthMicros << 32)) * 0x9E3779B97F4A7C15L;
    int slot = (int) (hash >>> (Long.SIZE - STAMP_SLOT_BITS));
    int known = stampSlots[slot];
    if (known < stamps && earliest[known] == earliestMicros && widths[known] == widthMicros) {
      return known;
    }
    stampSlots[slot] = (short) stamps;
    earliest[stamps] = earliestMicros;
    widths[stamps] = widthMicros;
    return stamps++;
  }
}
