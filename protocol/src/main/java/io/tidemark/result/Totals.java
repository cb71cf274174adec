package io.tidemark.result;

/** One key's totals in one window. */
public record Totals(long count, long sum, long sumLow, long sumHigh, long signals) {
  public static final Totals ZERO = new Totals(0, 0, 0, 0, 0);
}
