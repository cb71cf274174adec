package io.tidemark.cli.audit;

import io.tidemark.event.EventCursor;
import io.tidemark.lane.LaneEntry;
import io.tidemark.time.Micros;
import io.tidemark.wire.LittleEndian;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * Reads an entry's events as {@code docs/internals/formats.md} describes them. It shares no code
 * with the package {@code batch}: every owner reads through that, so all would agree on its
 * mistakes. One thread at a time may use an instance.
 */
final class EntryDecoder {
  private static final int PROPOSAL = Integer.MAX_VALUE - 1;
  private static final int MAX_BLOCK_EVENTS = 1024;

  private final IntPredicate isWanted;
  private final WireWriter rows = new WireWriter();
  private final IntArrayList partitions = new IntArrayList();

  private final long[] earliest = new long[MAX_BLOCK_EVENTS];
  private final long[] widths = new long[MAX_BLOCK_EVENTS];
  private final long[] sides = new long[MAX_BLOCK_EVENTS];
  private final long[] stamps = new long[MAX_BLOCK_EVENTS];
  private final long[] runLengths = new long[MAX_BLOCK_EVENTS];
  private final long[] amounts = new long[MAX_BLOCK_EVENTS];
  private final long[] keyPlaces = new long[MAX_BLOCK_EVENTS];
  private final Strings keys = new Strings();
  private final Strings ids = new Strings();
  private final Strings devices = new Strings();
  private final Strings fields = new Strings();
  private final WireWriter id = new WireWriter();

  /** It leaves out the copies of other partitions than these. */
  EntryDecoder(IntPredicate isWanted) {
    this.isWanted = isWanted;
  }

  /** The copies, which are valid until the next call. It fails by {@link MalformedException}. */
  CopyRow decode(LaneEntry entry) {
    rows.clear();
    partitions.clear();
    byte[] bytes = entry.array();
    WireReader in = new WireReader(bytes, entry.offset(), entry.sizeBytes());
    int start = in.skip(LaneEntry.HEADER_BYTES) + LaneEntry.HEADER_BYTES;
    boolean inColumns = in.remaining() >= 2 && bytes[start] == (byte) 0x80 && bytes[start + 1] == 0;
    in.skip(inColumns ? 2 : 0);

    while (in.remaining() > 0) {
      int partition = in.natural();
      int further = inColumns && partition != PROPOSAL ? in.below(PROPOSAL - partition) : 0;
      int length = in.count();
      int at = in.skip(length);
      if (partition == PROPOSAL || (further == 0 && !isWanted.test(partition))) {
        continue;
      }
      if (inColumns) {
        for (WireReader blocks = new WireReader(bytes, at, length); blocks.remaining() > 0; ) {
          readBlock(blocks, partition, further);
        }
      } else {
        readRows(new EventCursor(bytes, at, length), partition);
      }
    }
    return new CopyRow().over(rows.array(), 0, rows.size());
  }

  /** That of the last entry's copy with this index. */
  int partition(int index) {
    return partitions.getInt(index);
  }

  private void readRows(EventCursor row, int partition) {
    while (row.next()) {
      byte[] text = row.id();
      CopyRow.begin(
          rows,
          row.isSignal(),
          row.hasStamp() ? row.earliest() : Micros.NEVER,
          row.latest(),
          row.amount(),
          row.keyLength(),
          text.length,
          row.deviceLength(),
          0);
      rows.raw(row.array(), row.keyOffset(), row.keyLength()).raw(text);
      rows.raw(row.array(), row.deviceOffset(), row.deviceLength());
      partitions.add(partition);
    }
  }

  private void readBlock(WireReader in, int firstPartition, int further) {
    int count = in.below(MAX_BLOCK_EVENTS + 1);
    int runs = in.below(count + 1);
    int stampCount = in.below(runs + 1);
    int optional = in.below(8);
    readIntegers(in, stampCount, earliest);
    readIntegers(in, stampCount, widths);
    readIntegers(in, runs, sides);
    readIntegers(in, runs, stamps);
    readIntegers(in, runs, runLengths);

    int events = 0;
    int authorizations = 0;
    for (int run = 0; run < runs; run++) {
      events += within(runLengths[run], 1, count - events);
      authorizations += sides[run] % 2 == 0 ? (int) runLengths[run] : 0;
    }
    within(events, count, count);
    readIntegers(in, authorizations, amounts);
    readKeys(in, count, (optional & 4) != 0);
    ids.read(in, count, true);
    devices.read(in, count, (optional & 1) != 0);
    fields.read(in, count, (optional & 2) != 0);

    for (int run = 0, row = 0, amount = 0; run < runs; run++) {
      int partition = firstPartition + within(sides[run] >> 1, 0, further);
      int stamp = within(stamps[run], 0, stampCount - 1);
      boolean signal = sides[run] % 2 == 1;
      int length = (int) runLengths[run];
      for (int i = isWanted.test(partition) ? 0 : length; i < length; i++) {
        write(row + i, signal, stamp, signal ? 0 : amounts[amount + i]);
        partitions.add(partition);
      }
      row += length;
      amount += signal ? 0 : length;
    }
  }

  private void readKeys(WireReader in, int count, boolean areListed) {
    int listed = areListed ? in.below(count + 1) : count;
    keys.read(in, listed, true);
    if (areListed) {
      readIntegers(in, count, keyPlaces);
    }
    for (int row = 0; row < count; row++) {
      keyPlaces[row] = areListed ? within(keyPlaces[row], 0, listed - 1) : row;
    }
  }

  private void write(int row, boolean signal, int stamp, long amount) {
    int key = (int) keyPlaces[row];
    id.clear();
    ids.write(row, id);
    int idBytes = SpelledIds.textLength(id.array()[0], id.size());
    CopyRow.begin(
        rows,
        signal,
        earliest[stamp],
        earliest[stamp] + widths[stamp],
        amount,
        keys.length(key),
        idBytes,
        devices.length(row),
        fields.length(row));
    keys.write(key, rows);
    SpelledIds.writeText(id.array(), 0, idBytes, rows);
    devices.write(row, rows);
    fields.write(row, rows);
  }

  private static void readIntegers(WireReader in, int count, long[] values) {
    int head = in.int8();
    int width = (head & 0x7F) == Long.SIZE ? Long.SIZE : within(head & 0x7F, 0, 56);
    long base = head > 0x7F ? in.zigzag() : 0;
    long mask = width == Long.SIZE ? -1 : (1L << width) - 1;
    int offset = in.skip((count * width + 7) / 8);
    for (int i = 0, bit = 0; i < count; i++, bit += width) {
      values[i] =
          base + (LittleEndian.getLongOrLess(in.array(), offset + (bit >> 3)) >>> (bit & 7) & mask);
    }
  }

  private static int within(long value, int least, int most) {
    if (value < least || value > most) {
      throw new MalformedException(
          "It has %d where %d to %d belongs".formatted(value, least, most));
    }
    return (int) value;
  }

  /** A view of one of a block's columns of strings. */
  private static final class Strings {
    /** Where each value's rest starts, and then where the last one ends. */
    private final int[] rests = new int[MAX_BLOCK_EVENTS + 1];

    private final long[] lengths = new long[MAX_BLOCK_EVENTS];
    private byte[] bytes = {};
    private int prefixAt;
    private int prefixBytes;

    void read(WireReader in, int count, boolean isPresent) {
      if (!isPresent) {
        Arrays.fill(lengths, 0, count, 0);
        return;
      }
      bytes = in.array();
      prefixBytes = in.below(33);
      prefixAt = in.skip(prefixBytes);
      readIntegers(in, count, lengths);
      for (int i = 0; i < count; i++) {
        rests[i] = in.skip(within(lengths[i] - prefixBytes, 0, in.remaining()));
      }
      rests[count] = in.position();
    }

    int length(int row) {
      return (int) lengths[row];
    }

    void write(int row, WireWriter out) {
      if (lengths[row] > 0) {
        int at = out.claim(length(row));
        LittleEndian.copyShort(bytes, prefixAt, out.array(), at, prefixBytes);
        LittleEndian.copyShort(
            bytes, rests[row], out.array(), at + prefixBytes, rests[row + 1] - rests[row]);
      }
    }
  }
}
