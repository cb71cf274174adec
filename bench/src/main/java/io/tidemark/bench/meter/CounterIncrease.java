package io.tidemark.bench.meter;

import java.util.HashMap;
import java.util.Map;

/**
 * Adds up how much some counters grow, although each starts from 0 again when its node restarts.
 */
final class CounterIncrease {
  private final Map<Long, Double> last = new HashMap<>();
  private double total;

  void read(long source, double value) {
    double before = last.getOrDefault(source, 0.0);
    total += value >= before ? value - before : value;
    last.put(source, value);
  }

  /** Forgets the growth so far. */
  void zero() {
    total = 0;
  }

  double total() {
    return total;
  }
}
