package io.tidemark.simulator.old.owner.state;

import java.util.Arrays;

/**
 * Numbered arrays of slots, each a fingerprint of 32 bits and a locator of 64. There is no object
 * for each, because reaching a slot through one would cost another cache miss.
 */
final class SlotArrays {
  private static final int INTS = 3;
  static final int SLOT_BYTES = INTS * Integer.BYTES;

  private static final int[] NONE = new int[INTS];

  private final int[][] arrays;
  private final int[] sizes;
  private long total;

  /** Each starts as one slot of zeros, which must not be set. */
  SlotArrays(int count) {
    arrays = new int[count][];
    sizes = new int[count];
    Arrays.fill(arrays, NONE);
    Arrays.fill(sizes, 1);
    total = count;
  }

  int fingerprint(int array, int at) {
    return arrays[array][INTS * at];
  }

  long locator(int array, int at) {
    int[] ints = arrays[array];
    return (long) ints[INTS * at + 1] << 32 | Integer.toUnsignedLong(ints[INTS * at + 2]);
  }

  void set(int array, int at, int fingerprint, long locator) {
    int[] ints = arrays[array];
    ints[INTS * at] = fingerprint;
    ints[INTS * at + 1] = (int) (locator >>> 32);
    ints[INTS * at + 2] = (int) locator;
  }

  int size(int array) {
    return sizes[array];
  }

  void clear(int array) {
    Arrays.fill(arrays[array], 0);
  }

  void renew(int array, int size) {
    total += size - sizes[array];
    arrays[array] = new int[Math.multiplyExact(INTS, size)];
    sizes[array] = size;
  }

  /** Makes it as it was at the start. */
  void release(int array) {
    total += 1 - sizes[array];
    arrays[array] = NONE;
    sizes[array] = 1;
  }

  long total() {
    return total;
  }
}
