package io.tidemark.owner.state;

import java.util.Arrays;

/**
 * Numbered arrays of 64-bit slots. There is no object for each, because reaching a slot through one
 * would cost another cache miss.
 */
final class SlotArrays {
  private static final long[] NONE = new long[1];

  private final long[][] arrays;
  private final int[] sizes;
  private long total;

  /** Each starts as one empty slot, which must not be set. */
  SlotArrays(int count) {
    arrays = new long[count][];
    sizes = new int[count];
    Arrays.fill(arrays, NONE);
    Arrays.fill(sizes, 1);
    total = count;
  }

  long get(int array, int at) {
    return arrays[array][at];
  }

  void set(int array, int at, long slot) {
    arrays[array][at] = slot;
  }

  int size(int array) {
    return sizes[array];
  }

  void clear(int array) {
    Arrays.fill(arrays[array], 0);
  }

  void renew(int array, int size) {
    total += size - sizes[array];
    arrays[array] = new long[size];
    sizes[array] = size;
  }

  long total() {
    return total;
  }
}
