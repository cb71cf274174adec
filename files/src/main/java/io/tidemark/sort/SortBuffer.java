package io.tidemark.sort;

import io.tidemark.wire.LittleEndian;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Byte strings in one array. It sorts numbers, each made of five bytes of a string and the string's
 * index, and then sorts ties by their next five bytes. Comparing the strings themselves would miss
 * the cache at nearly every step. See journal/replay-speed.md.
 */
final class SortBuffer {
  private static final int DIGIT_BYTES = 5;
  private static final int INDEX_MASK = (1 << 24) - 1;
  private static final int OVERHEAD_BYTES = Integer.BYTES + Long.BYTES;
  private static final int MAX_FOR_INSERTION = 6;

  private final int budgetBytes;
  private byte[] bytes = new byte[256];

  /** String i lies from starts[i] to starts[i + 1]. */
  private int[] starts = new int[16];

  private int count;

  SortBuffer(long budgetBytes) {
    this.budgetBytes = (int) Math.min(budgetBytes, 1 << 29);
  }

  /** An empty buffer has room for any one string. */
  boolean hasRoomFor(int length) {
    long needed = starts[count] + (long) length + (count + 1L) * OVERHEAD_BYTES;
    return count == 0 || (needed <= budgetBytes && count < INDEX_MASK);
  }

  void add(byte[] string, int length) {
    int end = starts[count] + length;
    if (end > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(end, Math.min(2 * end, budgetBytes)));
    }
    if (count + 1 == starts.length) {
      starts = Arrays.copyOf(starts, 2 * starts.length);
    }
    System.arraycopy(string, 0, bytes, starts[count], length);
    starts[++count] = end;
  }

  void moveSortedTo(SpillFile spill) throws IOException {
    for (long entry : order()) {
      spill.writeAlone(bytes, starts[indexOf(entry)], lengthOf(indexOf(entry)));
    }
    count = 0;
  }

  /** Holds until the buffer is next changed. */
  ExternalSorter.Source sorted() {
    long[] order = order();
    return new ExternalSorter.Source() {
      private int next;

      @Override
      public byte @Nullable [] next() {
        if (next == order.length) {
          return null;
        }
        int index = indexOf(order[next++]);
        return Arrays.copyOfRange(bytes, starts[index], starts[index + 1]);
      }
    };
  }

  /** The first eight bytes, filled up with zeros, as a number that compares as they do. */
  static long prefix(byte[] bytes, int from, int to) {
    long prefix = 0;
    if (to - from >= Long.BYTES) {
      prefix = Long.reverseBytes(LittleEndian.getLong(bytes, from));
    } else {
      for (int i = from; i < to; i++) {
        prefix |= (bytes[i] & 0xFFL) << (56 - 8 * (i - from));
      }
    }
    return prefix ^ Long.MIN_VALUE;
  }

  private long[] order() {
    long[] order = new long[count];
    Arrays.setAll(order, index -> index);
    sort(order, 0, count, 0);
    return order;
  }

  /** The strings, filled up with zeros, agree in their first {@code depth} bytes. */
  private void sort(long[] order, int from, int to, int depth) {
    if (to - from <= MAX_FOR_INSERTION) {
      sortByInsertion(order, from, to);
      return;
    }
    int longest = 0;
    for (int i = from; i < to; i++) {
      int index = indexOf(order[i]);
      longest = Math.max(longest, lengthOf(index));
      order[i] = (prefix(bytes, starts[index] + depth, starts[index + 1]) & ~INDEX_MASK) | index;
    }
    if (longest <= depth) {
      for (int i = from; i < to; i++) {
        order[i] = ((long) lengthOf(indexOf(order[i])) << Integer.SIZE) | indexOf(order[i]);
      }
      Arrays.sort(order, from, to);
      return;
    }
    Arrays.sort(order, from, to);
    int tieFrom = from;
    for (int i = from + 1; i <= to; i++) {
      if (i == to || ((order[i] ^ order[tieFrom]) & ~INDEX_MASK) != 0) {
        if (i - tieFrom > 1) {
          sort(order, tieFrom, i, depth + DIGIT_BYTES);
        }
        tieFrom = i;
      }
    }
  }

  private void sortByInsertion(long[] order, int from, int to) {
    for (int i = from + 1; i < to; i++) {
      long moved = order[i];
      int place = i;
      for (; place > from && compare(indexOf(order[place - 1]), indexOf(moved)) > 0; place--) {
        order[place] = order[place - 1];
      }
      order[place] = moved;
    }
  }

  private int compare(int a, int b) {
    return Arrays.compareUnsigned(bytes, starts[a], starts[a + 1], bytes, starts[b], starts[b + 1]);
  }

  private int lengthOf(int index) {
    return starts[index + 1] - starts[index];
  }

  private static int indexOf(long entry) {
    return (int) entry & INDEX_MASK;
  }
}
