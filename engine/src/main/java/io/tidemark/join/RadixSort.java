package io.tidemark.join;

import java.util.function.IntToLongFunction;

/** Items in the order of a key, by a stable radix sort. Its arrays are used again and again. */
public final class RadixSort {
  private static final int MAX_BITS = 11;

  long[] keys = new long[0];
  int[] items = new int[0];
  int size;

  private long[] spare = new long[0];

  /** Starts again with the items 0 to {@code size - 1}. */
  public RadixSort reset(int size) {
    if (keys.length < size) {
      int capacity = size + size / 4;
      keys = new long[capacity];
      items = new int[capacity];
      spare = new long[capacity];
    }
    this.size = size;
    for (int i = 0; i < size; i++) {
      items[i] = i;
    }
    return this;
  }

  /** Items with equal keys stay in the order that they had. It may ask for a key more than once. */
  public RadixSort sortBy(IntToLongFunction keyOfItem) {
    long least = Long.MAX_VALUE;
    long most = Long.MIN_VALUE;
    for (int i = 0; i < size; i++) {
      long key = keyOfItem.applyAsLong(items[i]);
      keys[i] = key;
      least = Math.min(least, key);
      most = Math.max(most, key);
    }
    long range = size == 0 ? 0 : most - least;
    sortByHalf(least, 0, range);
    if (range >>> Integer.SIZE == 0) {
      for (int i = 0; i < size; i++) {
        keys[i] = least + (keys[i] >>> Integer.SIZE);
      }
    } else {
      fillKeys(keyOfItem);
      sortByHalf(least, Integer.SIZE, range);
      fillKeys(keyOfItem);
    }
    return this;
  }

  /** The item at that place in the order. */
  public int item(int place) {
    return items[place];
  }

  /** Whether there is such a place in the order, and its key is no higher. */
  boolean isAtMost(int place, long key) {
    return place < size && keys[place] <= key;
  }

  private void fillKeys(IntToLongFunction keyOfItem) {
    for (int i = 0; i < size; i++) {
      keys[i] = keyOfItem.applyAsLong(items[i]);
    }
  }

  /**
   * Orders the items by 32 bits of their keys' distance from the least, from the bit {@code lowest}
   * on. Those bits and the item move as one word, which takes the place of the key.
   */
  private void sortByHalf(long least, int lowest, long range) {
    for (int i = 0; i < size; i++) {
      keys[i] = (keys[i] - least) >>> lowest << Integer.SIZE | items[i];
    }
    int bits = Math.min(Integer.SIZE, Long.SIZE - Long.numberOfLeadingZeros(range >>> lowest));
    int mostBits = Math.min(MAX_BITS, Integer.SIZE + 1 - Integer.numberOfLeadingZeros(size));
    for (int passes = (bits + mostBits - 1) / mostBits, done = 0; passes > 0; passes--) {
      int digitBits = (bits - done + passes - 1) / passes;
      distribute(Integer.SIZE + done, (1 << digitBits) - 1);
      done += digitBits;
    }
    for (int i = 0; i < size; i++) {
      items[i] = (int) keys[i];
    }
  }

  private void distribute(int shift, int mask) {
    long[] from = keys;
    long[] to = spare;
    int[] next = new int[mask + 2];
    for (int i = 0; i < size; i++) {
      next[((int) (from[i] >>> shift) & mask) + 1]++;
    }
    for (int digit = 0; digit < mask; digit++) {
      next[digit + 1] += next[digit];
    }
    for (int i = 0; i < size; i++) {
      to[next[(int) (from[i] >>> shift) & mask]++] = from[i];
    }
    keys = to;
    spare = from;
  }
}
