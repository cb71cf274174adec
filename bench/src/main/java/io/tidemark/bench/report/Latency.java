package io.tidemark.bench.report;

import java.util.Arrays;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * In milliseconds. A percentile is the nearest rank, so with under 100 samples p99 is the worst.
 */
record Latency(@Nullable Double p50, @Nullable Double p99, @Nullable Double max) {
  private static final Latency NONE = new Latency(null, null, null);

  static Latency of(Histogram micros) {
    return micros.getTotalCount() == 0
        ? NONE
        : new Latency(
            ms(micros.getValueAtPercentile(50)),
            ms(micros.getValueAtPercentile(99)),
            ms(micros.getMaxValue()));
  }

  static Latency of(long[] micros) {
    long[] sorted = Arrays.stream(micros).sorted().toArray();
    return sorted.length == 0
        ? NONE
        : new Latency(percentile(sorted, 50), percentile(sorted, 99), percentile(sorted, 100));
  }

  private static double percentile(long[] sorted, int percent) {
    return ms(sorted[(sorted.length * percent + 99) / 100 - 1]);
  }

  static double ms(double micros) {
    return Math.round(micros / 100) / 10.0;
  }
}
