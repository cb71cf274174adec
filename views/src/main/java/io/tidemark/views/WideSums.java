package io.tidemark.views;

import io.tidemark.views.expr.Exact;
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

  /** Adds so many times 2^63. */
  void addCarries(int index, long carries) {
    wrap(index, (carries + 1) >> 1);
    add(index, carries % 2 == 0 ? 0 : Long.MIN_VALUE);
  }

  int compare(int index, long other) {
    return wraps(index) == 0 ? Long.compare(sums[index], other) : Long.signum(wraps(index));
  }

  /** As a number of {@link Exact}. */
  Object get(int index) {
    return wraps(index) == 0
        ? (Object) sums[index]
        : Exact.add(sums[index], Exact.of(BigInteger.valueOf(wraps(index)).shiftLeft(Long.SIZE)));
  }

  void addFrom(WideSums other, int index) {
    add(index, other.sums[index]);
    wrap(index, other.wraps(index));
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
