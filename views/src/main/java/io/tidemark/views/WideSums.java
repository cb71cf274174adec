package io.tidemark.views;

import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.math.BigInteger;
import java.util.Arrays;

/**
 * Numbered sums that never overflow. Each is a long, plus 2^64 times how often that has wrapped.
 */
final class WideSums {
  private final long[] sums;
  private final long[] wraps;

  WideSums(int count) {
    sums = new long[count];
    wraps = new long[count];
  }

  void add(int index, long addend) {
    long before = sums[index];
    long after = before + addend;
    sums[index] = after;
    if (((before ^ after) & (addend ^ after)) < 0) {
      wraps[index] += Long.signum(addend);
    }
  }

  int compare(int index, long other) {
    return wraps[index] == 0 ? Long.compare(sums[index], other) : Long.signum(wraps[index]);
  }

  BigInteger get(int index) {
    BigInteger sum = BigInteger.valueOf(sums[index]);
    return wraps[index] == 0 ? sum : sum.add(BigInteger.valueOf(wraps[index]).shiftLeft(Long.SIZE));
  }

  void write(WireWriter out) {
    for (int i = 0; i < sums.length; i++) {
      out.zigzag(sums[i]).zigzag(wraps[i]);
    }
  }

  void addWritten(WireReader in) {
    for (int i = 0; i < sums.length; i++) {
      add(i, in.zigzag());
      wraps[i] += in.zigzag();
    }
  }

  void clear() {
    Arrays.fill(sums, 0);
    Arrays.fill(wraps, 0);
  }
}
