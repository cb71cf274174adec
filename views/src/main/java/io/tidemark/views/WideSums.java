package io.tidemark.views;

import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.math.BigInteger;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Numbered sums that never overflow. Each is a long, plus 2^64 times how often that has wrapped.
 */
final class WideSums {
  private final long[] sums;

  /** Null until a sum has wrapped. */
  private long @Nullable [] wraps;

  WideSums(int count) {
    sums = new long[count];
  }

  void add(int index, long addend) {
    long before = sums[index];
    long after = before + addend;
    sums[index] = after;
    if (((before ^ after) & (addend ^ after)) < 0) {
      wrap(index, Long.signum(addend));
    }
  }

  int compare(int index, long other) {
    return wraps(index) == 0 ? Long.compare(sums[index], other) : Long.signum(wraps(index));
  }

  BigInteger get(int index) {
    BigInteger sum = BigInteger.valueOf(sums[index]);
    return wraps(index) == 0 ? sum : sum.add(BigInteger.valueOf(wraps(index)).shiftLeft(Long.SIZE));
  }

  void write(WireWriter out) {
    for (int i = 0; i < sums.length; i++) {
      out.zigzag(sums[i]).zigzag(wraps(i));
    }
  }

  void addWritten(WireReader in) {
    for (int i = 0; i < sums.length; i++) {
      add(i, in.zigzag());
      wrap(i, in.zigzag());
    }
  }

  void clear() {
    Arrays.fill(sums, 0);
    wraps = null;
  }

  boolean areZero() {
    for (int i = 0; i < sums.length; i++) {
      if (compare(i, 0) != 0) {
        return false;
      }
    }
    return true;
  }

  private long wraps(int index) {
    return wraps == null ? 0 : wraps[index];
  }

  private void wrap(int index, long times) {
    if (times != 0) {
      wraps = wraps == null ? new long[sums.length] : wraps;
      wraps[index] += times;
    }
  }
}
