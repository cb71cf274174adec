package io.tidemark.owner.state;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * Says of most keys that a run lacks them, in one read of memory. It never says so of one that it
 * has.
 */
final class BloomFilter {
  private static final int BITS_PER_KEY = 14;

  private final int firstLength;
  private long[] words;
  private int halvings;

  private BloomFilter(long bytes) {
    firstLength = (int) Math.min(1 << 30, 1 + bytes / Long.BYTES);
    words = new long[firstLength];
  }

  /** It takes at most about {@code mostBytes}, and errs more often if that is little. */
  static BloomFilter forKeys(long count, long mostBytes) {
    return new BloomFilter(Math.min(mostBytes, count * BITS_PER_KEY / Byte.SIZE));
  }

  void add(long key) {
    long mixed = HashCommon.murmurHash3(key);
    words[wordOf(mixed)] |= bitsOf(mixed);
  }

  boolean mayHave(long key) {
    long mixed = HashCommon.murmurHash3(key);
    return (~words[wordOf(mixed)] & bitsOf(mixed)) == 0;
  }

  private int wordOf(long mixed) {
    return (int) (((mixed >>> Integer.SIZE) * firstLength) >>> Integer.SIZE) >> halvings;
  }

  private static long bitsOf(long mixed) {
    return 1L << mixed
        | 1L << (mixed >>> 6)
        | 1L << (mixed >>> 12)
        | 1L << (mixed >>> 18)
        | 1L << (mixed >>> 24);
  }

  /** Gives up half of its memory. */
  void halve() {
    long[] half = new long[(words.length + 1) / 2];
    for (int i = 0; i < words.length; i++) {
      half[i / 2] |= words[i];
    }
    words = half;
    halvings++;
  }

  /** What halving it again and again would free. */
  long heapBytes() {
    return Long.BYTES * (words.length - 1L);
  }
}
