package io.tidemark.batch;

import io.tidemark.wire.LittleEndian;
import java.util.Arrays;

/**
 * Numbers the different values among a block's rows. It remembers one value for each slot of a
 * hash, and lists a forgotten one again. So values that collide cost bytes, and never time.
 */
final class DistinctValues {
  private static final int SLOTS_PER_ROW = 4;
  private static final int SHORT_BYTES = 15;
  private static final long FACTOR = 0x9E3779B97F4A7C15L;

  /** For each number, the row that has its value. */
  final int[] listed;

  private final short[] slots;

  /** For each number, its value's first 15 bytes, and its length up to 16. */
  private final long[] heads;

  DistinctValues(int mostRows) {
    listed = new int[mostRows];
    slots = new short[SLOTS_PER_ROW * mostRows];
    heads = new long[2 * mostRows];
  }

  /**
   * Gives {@code rows[from]} to {@code rows[to - 1]} their numbers, and returns how many it has
   * listed.
   */
  int number(ByteColumn column, int[] rows, int from, int to, long[] numbers) {
    byte[] bytes = column.bytes();
    int slotCount = SLOTS_PER_ROW * (to - from);
    Arrays.fill(slots, 0, slotCount, (short) 0);
    heads[1] = -1;
    int count = 0;
    for (int i = from; i < to; i++) {
      int row = rows[i];
      int start = column.start(row);
      int length = column.start(row + 1) - start;
      int headBytes = Math.min(length, SHORT_BYTES);
      long first = LittleEndian.getFirstOfWord(bytes, start, headBytes);
      long second =
          LittleEndian.getFirstOfWord(bytes, start + Long.BYTES, headBytes - Long.BYTES)
                  << Byte.SIZE
              | Math.min(length, SHORT_BYTES + 1);
      long hash = mix(mix(0, first), second);
      for (int at = SHORT_BYTES; at < length; at += Long.BYTES) {
        hash = mix(hash, LittleEndian.getFirst(bytes, start + at, length - at));
      }
      int slot = (int) (((hash >>> Integer.SIZE) * slotCount) >>> Integer.SIZE);
      int known = slots[slot];
      long difference = (heads[2 * known] ^ first) | (heads[2 * known + 1] ^ second);
      if (length > SHORT_BYTES && difference == 0 && !column.isEqual(row, column, listed[known])) {
        difference = 1;
      }
      // Whether it is new follows no pattern. So it is listed anyway, and perhaps overwritten.
      int isNew = (int) ((difference | -difference) >>> 63);
      int number = known + isNew * (count - known);
      listed[count] = row;
      heads[2 * count] = first;
      heads[2 * count + 1] = second;
      slots[slot] = (short) number;
      numbers[i - from] = number;
      count += isNew;
    }
    return count;
  }

  private static long mix(long hash, long word) {
    return (Long.rotateLeft(hash, Integer.SIZE) + word) * FACTOR;
  }
}
