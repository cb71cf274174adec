package io.tidemark.result;

import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/**
 * One key's totals in one window. The sums are exact however large. One that does not fit in 64
 * bits is given only by the {@code exact} methods, and the others throw an {@link
 * ArithmeticException}.
 *
 * @param large the sums, if any of them does not fit in 64 bits
 */
public record Totals(
    long count, long sum, long sumLow, long sumHigh, long signals, @Nullable LargeSums large) {
  public static final Totals ZERO = new Totals(0, 0, 0, 0, 0);

  public record LargeSums(BigInteger sum, BigInteger sumLow, BigInteger sumHigh) {}

  public Totals(long count, long sum, long sumLow, long sumHigh, long signals) {
    this(count, sum, sumLow, sumHigh, signals, null);
  }

  public static Totals of(
      long count, BigInteger sum, BigInteger sumLow, BigInteger sumHigh, long signals) {
    return fits(sum) && fits(sumLow) && fits(sumHigh)
        ? new Totals(count, sum.longValue(), sumLow.longValue(), sumHigh.longValue(), signals)
        : new Totals(count, 0, 0, 0, signals, new LargeSums(sum, sumLow, sumHigh));
  }

  /** Whether {@link #sum}, {@link #sumLow} and {@link #sumHigh} may all be called. */
  public boolean fitsInLongs() {
    return large == null;
  }

  @Override
  public long sum() {
    return large == null ? sum : narrow(large.sum());
  }

  @Override
  public long sumLow() {
    return large == null ? sumLow : narrow(large.sumLow());
  }

  @Override
  public long sumHigh() {
    return large == null ? sumHigh : narrow(large.sumHigh());
  }

  public BigInteger exactSum() {
    return large == null ? BigInteger.valueOf(sum) : large.sum();
  }

  public BigInteger exactSumLow() {
    return large == null ? BigInteger.valueOf(sumLow) : large.sumLow();
  }

  public BigInteger exactSumHigh() {
    return large == null ? BigInteger.valueOf(sumHigh) : large.sumHigh();
  }

  private static boolean fits(BigInteger cents) {
    return cents.bitLength() < Long.SIZE;
  }

  private static long narrow(BigInteger cents) {
    if (!fits(cents)) {
      throw new ArithmeticException(
          "A sum of %d cents does not fit in a long. Use the exact methods of Totals."
              .formatted(cents));
    }
    return cents.longValue();
  }

  @Override
  public String toString() {
    return "Totals[count=%d, sum=%d, sumLow=%d, sumHigh=%d, signals=%d]"
        .formatted(count, exactSum(), exactSumLow(), exactSumHigh(), signals);
  }
}
