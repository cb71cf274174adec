package io.tidemark.simulator.old.join;

import java.util.function.IntToLongFunction;

/** Items in the order of a key, by a stable radix sort. Its arrays are used again and again. */
final class RadixSort {
  private static final int MAX_BITS = 11;

  long[] keys = new long[0];
  int[] items = new int[0];
  int size;

  private long[] spareKeys = new long[0];
  private int[] spareItems = new int[0];

  /** Starts again with the items 0 to {@code size - 1}. */
  RadixSort reset(int size) {
    if (keys.length < size) {
      int capacity = size + size / 4;
      keys = new long[capacity];
      items = new int[capacity];
      spareKeys = new long[capacity];
      spareItems = new int[capacity];
    }
    this.size = size;
    for (int i = 0; i < size; i++) {
      items[i] = i;
    }
    return this;
  }

  /** Items with equal keys stay in the order that they had. */
  RadixSort sortBy(IntToLongFunction keyOfItem) {
    long least = Long.MAX_VALUE;
    long most = Long.MIN_VALUE;
    for (int i = 0; i < size; i++) {
      long key = keyOfItem.applyAsLong(items[i]);
      keys[i] = key;
      least = Math.min(least, key);
      most = Math.max(most, key);
    }
    int digitBits = Math.min(MAX_BITS, Integer.SIZE + 1 - Integer.numberOfLeadingZeros(size));
    for (int shift = 0;
        size > 1 && shift < 64 && (most - least) >>> shift != 0;
        shift += digitBits) {
      distribute(least, shift, (1 << digitBits) - 1);
    }
    return this;
  }

  private void distribute(long least, int shift, int mask) {
    long[] fromKeys = keys;
    int[] fromItems = items;
    int[] next = new int[mask + 2];
    for (int i = 0; i < size; i++) {
      next[((int) ((fromKeys[i] - least) >>> shift) & mask) + 1]++;
    }
    for (int digit = 0; digit < mask; digit++) {
      next[digit + 1] += next[digit];
    }
    keys = spareKeys;
    items = spareItems;
    for (int i = 0; i < size; i++) {
      int to = next[(int) ((fromKeys[i] - least) >>> shift) & mask]++;
      keys[to] = fromKeys[i];
      items[to] = fromItems[i];
    }
    spareKeys = fromKeys;
    spareItems = fromItems;
  }
}
