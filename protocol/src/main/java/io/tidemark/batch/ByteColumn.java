package io.tidemark.batch;

import io.tidemark.wire.LittleEndian;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * Strings of bytes, end to end in one growing array. At least 16 bytes follow the last, so a value
 * can be read by whole words. Encoded, the prefix that all values share is written once:
 *
 * <pre>
 * prefix:bytes  lengths:IntColumn  (the rest of a value)*
 * </pre>
 */
public final class ByteColumn {
  private static final int SPARE_BYTES = 16;

  /** With this limit, and a byte left to each value, a column can't hide how large it is. */
  private static final int MAX_PREFIX_BYTES = 32;

  private byte[] bytes = new byte[SPARE_BYTES];
  private int[] starts = new int[1];
  private int count;

  /** 0 while no value has had a byte: all rows then share the first start, and take no memory. */
  private int rowMask;

  public int count() {
    return count;
  }

  /** The live array, until the next value is added. */
  public byte[] bytes() {
    return bytes;
  }

  /** Where each value starts, and then where the last one ends. It is as live as the bytes. */
  public int[] starts() {
    reserve(0, 0);
    return starts;
  }

  public int start(int row) {
    return starts[row & rowMask];
  }

  public int length(int row) {
    return start(row + 1) - start(row);
  }

  /** Of all values together. */
  public int sizeBytes() {
    return start(count);
  }

  public long memoryBytes() {
    return bytes.length + 4L * starts.length;
  }

  public String text(int row) {
    return new String(bytes, start(row), length(row), StandardCharsets.UTF_8);
  }

  /** Orders two values by their unsigned bytes, which is the order of their code points. */
  public int compare(int row, ByteColumn other, int otherRow) {
    return Arrays.compareUnsigned(
        bytes,
        start(row),
        start(row + 1),
        other.bytes,
        other.start(otherRow),
        other.start(otherRow + 1));
  }

  /** Quicker than {@link #compare} for the short values that most are. */
  boolean isEqual(int row, ByteColumn other, int otherRow) {
    int length = length(row);
    long difference = length ^ other.length(otherRow);
    for (int at = 0; at < length && difference == 0; at += Long.BYTES) {
      difference =
          LittleEndian.getFirst(bytes, start(row) + at, length - at)
              ^ LittleEndian.getFirst(other.bytes, other.start(otherRow) + at, length - at);
    }
    return difference == 0;
  }

  public void add(byte[] source, int offset, int length) {
    if ((length | rowMask) == 0) {
      count++;
      return;
    }
    int at = reserve(1, length);
    LittleEndian.copyShort(source, offset, bytes, at, length);
    starts[++count] = at + length;
  }

  public void add(byte[] value) {
    add(value, 0, value.length);
  }

  public void add(ByteColumn source, int row) {
    add(source.bytes, source.start(row), source.length(row));
  }

  /** Adds one value: the four bytes of a number, and then another column's value. */
  public void addAfter(int number, ByteColumn source, int row) {
    int length = source.length(row);
    int at = reserve(1, Integer.BYTES + length);
    LittleEndian.setLong(bytes, at, number);
    LittleEndian.copyShort(source.bytes, source.start(row), bytes, at + Integer.BYTES, length);
    starts[++count] = at + Integer.BYTES + length;
  }

  /** Adds another column's values from {@code from} up to {@code to}. */
  void addAll(ByteColumn source, int from, int to) {
    int first = source.start(from);
    int size = source.start(to) - first;
    if (size == 0) {
      padTo(count + to - from);
      return;
    }
    int at = reserve(to - from, size);
    System.arraycopy(source.bytes, first, bytes, at, size);
    for (int row = from; row < to; row++) {
      starts[count + 1 + row - from] = source.starts[row + 1] + (at - first);
    }
    count += to - from;
  }

  /** Adds the listed values that the numbers name, from the index {@code from} up to {@code to}. */
  void addNumbered(ByteColumn listed, int[] numbers, int from, int to) {
    int at = reserve(to - from, 0);
    int[] theirStarts = listed.starts;
    int shift = count + 1 - from;
    for (int i = from; i < to; i++) {
      int number = numbers[i];
      int length = theirStarts[number + 1] - theirStarts[number];
      if (length > bytes.length - SPARE_BYTES - at) {
        grow(0, Math.addExact(at, length + SPARE_BYTES));
      }
      LittleEndian.copyShort(listed.bytes, theirStarts[number], bytes, at, length);
      at += length;
      starts[i + shift] = at;
    }
    count += to - from;
  }

  /** Keeps only so many values. */
  public void truncate(int newCount) {
    count = Math.min(count, newCount);
  }

  /** Adds empty values until there are so many. */
  void padTo(int newCount) {
    if (newCount > count && rowMask != 0) {
      int end = reserve(newCount - count, 0);
      Arrays.fill(starts, count + 1, newCount + 1, end);
    }
    count = Math.max(count, newCount);
  }

  /** Makes room for more values, and returns where the first of them will start. */
  int reserve(int values, int valueBytes) {
    int at = start(count);
    if (values >= starts.length - count || valueBytes > bytes.length - SPARE_BYTES - at) {
      grow(count + values + 1, Math.addExact(at, valueBytes + SPARE_BYTES));
    }
    rowMask = -1;
    return at;
  }

  private void grow(int startCount, int byteCount) {
    if (startCount > starts.length) {
      starts = Arrays.copyOf(starts, Math.max(startCount, 2 * starts.length));
    }
    if (byteCount > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(byteCount, 2 * bytes.length));
    }
  }

  /** Ends a value that was written into room from {@link #reserve}. */
  void endValue(int end) {
    starts[++count] = end;
  }

  /** Whether any of the chosen values has a byte. */
  boolean hasAny(int[] rows, int from, int to) {
    for (int i = from; i < to && sizeBytes() > 0; i++) {
      if (length(rows[i]) > 0) {
        return true;
      }
    }
    return false;
  }

  /**
   * Writes the values {@code rows[from]} to {@code rows[to - 1]}, but not their number. It changes
   * only {@code lengths}, which needs room for as many, so several threads may write one column.
   */
  public void write(int[] rows, int from, int to, long[] lengths, WireWriter out) {
    int values = to - from;
    int first = values == 0 ? 0 : start(rows[from]);
    int firstLength = values == 0 ? 0 : length(rows[from]);
    int total = 0;
    int least = firstLength;
    for (int i = 0; i < values; i++) {
      int length = length(rows[from + i]);
      lengths[i] = length;
      total += length;
      least = Math.min(least, length);
    }
    int most = values < 2 ? 0 : Math.max(0, Math.min(least - 1, MAX_PREFIX_BYTES));
    int prefix = sharedBytes(rows, from, to, most);
    out.varint(prefix).raw(bytes, first, prefix);
    if (total == least * values) {
      IntColumn.writeEqual(least, out);
    } else {
      IntColumn.write(lengths, values, out);
    }
    int at = out.claim(total - values * prefix);
    byte[] target = out.array();
    for (int i = 0; i < values; i++) {
      int rest = (int) lengths[i] - prefix;
      LittleEndian.copyShort(bytes, start(rows[from + i]) + prefix, target, at, rest);
      at += rest;
    }
  }

  private int sharedBytes(int[] rows, int from, int to, int most) {
    for (int at = 0; at < most; at += Long.BYTES) {
      long first = LittleEndian.getLong(bytes, start(rows[from]) + at);
      long different = 0;
      for (int i = from + 1; i < to && (different & 0xFF) == 0; i++) {
        different |= first ^ LittleEndian.getLong(bytes, start(rows[i]) + at);
      }
      if (different != 0) {
        return Math.min(most, at + Long.numberOfTrailingZeros(different) / Byte.SIZE);
      }
    }
    return most;
  }

  /** Reads a column of so many values, each of a length within the limits, and adds them all. */
  public void read(WireReader in, int values, int leastLength, int mostLength) {
    read(in, values, leastLength, mostLength, 0, values);
  }

  /** The same, but it adds only the values from the index {@code from} up to {@code to}. */
  public void read(WireReader in, int values, int leastLength, int mostLength, int from, int to) {
    int prefix = readPrefixBytes(in);
    int prefixAt = in.skip(prefix);
    IntColumn lengths = IntColumn.read(in, values);
    int least = prefix == 0 ? leastLength : Math.max(leastLength, prefix + 1);
    in.skip(restBytes(lengths, 0, from, least, mostLength, prefix));
    int restBytes = restBytes(lengths, from, to, least, mostLength, prefix);
    int restsAt = in.skip(restBytes);
    in.skip(restBytes(lengths, to, values, least, mostLength, prefix));

    int at = reserve(to - from, restBytes + (to - from) * prefix);
    noteEnds(lengths, from, to);
    if (prefix == 0) {
      System.arraycopy(in.array(), restsAt, bytes, at, restBytes);
    } else {
      expand(in.array(), prefixAt, prefix, restsAt, count + to - from);
    }
    count += to - from;
  }

  /** Reads how many bytes of each value a written column has only once. */
  public static int readPrefixBytes(WireReader in) {
    return in.below(MAX_PREFIX_BYTES + 1);
  }

  private static int restBytes(
      IntColumn lengths, int from, int to, int least, int most, int prefix) {
    long total = 0;
    if (lengths.areEqual() && to > from) {
      total = (long) (to - from) * (lengths.getWithin(0, least, most) - prefix);
    } else {
      for (int i = from; i < to; i++) {
        total += lengths.getWithin(i, least, most) - prefix;
      }
    }
    if (total > Integer.MAX_VALUE) {
      throw new MalformedException("A column is too long.");
    }
    return (int) total;
  }

  private void noteEnds(IntColumn lengths, int from, int to) {
    int end = starts[count];
    int shift = count + 1 - from;
    if (lengths.areEqual()) {
      int length = (int) lengths.get(0);
      for (int i = from; i < to; i++) {
        end += length;
        starts[i + shift] = end;
      }
    } else {
      for (int i = from; i < to; i++) {
        end += (int) lengths.get(i);
        starts[i + shift] = end;
      }
    }
  }

  private void expand(byte[] source, int prefixAt, int prefix, int restsAt, int endRow) {
    long shortPrefix = LittleEndian.getLongOrLess(source, prefixAt);
    byte[] target = bytes;
    int[] ends = starts;
    for (int row = count, at = ends[row]; row < endRow; row++) {
      int end = ends[row + 1];
      int rest = end - at - prefix;
      if (prefix <= Long.BYTES) {
        LittleEndian.setLong(target, at, shortPrefix);
      } else {
        LittleEndian.copyShort(source, prefixAt, target, at, prefix);
      }
      LittleEndian.copyShort(source, restsAt, target, at + prefix, rest);
      restsAt += rest;
      at = end;
    }
  }
}
