package io.tidemark.owner.state;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.stream.Stream;

/**
 * Says of most keys that a run lacks them, in one read of memory. It never says so of one that it
 * has. It has a part for each {@linkplain IdTable#sliceOf slice} of the keys, which takes no memory
 * until it gets one.
 */
final class BloomFilter {
  private static final int BITS_PER_KEY = 14;
  private static final long[] NO_WORDS = {};

  private final int firstLength;
  private final long[][] parts;
  private int halvings;

  /** It takes at most about {@code mostBytes}, and errs more often if that is little. */
  BloomFilter(long keys, long mostBytes, int slices) {
    long bytes = Math.min(mostBytes, fullBytes(keys));
    firstLength = (int) Math.min(1 << 30, 1 + bytes / slices / Long.BYTES);
    parts = new long[slices][];
    Arrays.fill(parts, NO_WORDS);
  }

  static long fullBytes(long keys) {
    return keys * BITS_PER_KEY / Byte.SIZE;
  }

  /** Whether it has clearly less than so many keys need. */
  boolean isUndersized(long keys) {
    return heapBytes() + (long) Long.BYTES * parts.length < fullBytes(keys) * 3 / 4;
  }

  int slices() {
    return parts.length;
  }

  /** Only before it is halved. */
  void add(long key) {
    int slice = IdTable.sliceOf(key, parts.length);
    if (parts[slice] == NO_WORDS) {
      parts[slice] = new long[firstLength];
    }
    long mixed = HashCommon.murmurHash3(key);
    parts[slice][wordOf(mixed)] |= bitsOf(mixed);
  }

  /** Takes over a slice from a filter that was made like this one, and has not been halved. */
  void adopt(BloomFilter other, int slice) {
    parts[slice] = other.parts[slice];
    for (int i = 0; i < halvings; i++) {
      parts[slice] = half(parts[slice]);
    }
  }

  boolean mayHave(long key) {
    long[] words = parts[IdTable.sliceOf(key, parts.length)];
    long mixed = HashCommon.murmurHash3(key);
    return words != NO_WORDS && (~words[wordOf(mixed)] & bitsOf(mixed)) == 0;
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
    Arrays.setAll(parts, slice -> half(parts[slice]));
    halvings++;
  }

  private static long[] half(long[] words) {
    long[] half = words == NO_WORDS ? NO_WORDS : new long[(words.length + 1) / 2];
    for (int i = 0; i < words.length; i++) {
      half[i / 2] |= words[i];
    }
    return half;
  }

  /** What halving it again and again would free. */
  long heapBytes() {
    return Long.BYTES * Stream.of(parts).mapToLong(words -> Math.max(0, words.length - 1)).sum();
  }
}
