package io.tidemark.gossip;

import io.tidemark.host.Timing;

/**
 * How much of the last few seconds was spent at each level of delay. Level 0 is under 25 ms, and
 * each further level reaches twice as far.
 *
 * <p>A delay counts by the time that it stands for, so many quick turns between two long waits do
 * not hide those. But no single delay counts for more than a quarter: one pause is no pattern.
 */
final class RecentDelays {
  static final int LEVELS = 16;

  private static final long FIRST_LEVEL_MICROS = Timing.TICK_MICROS / 2;
  private static final long MEMORY_MICROS = 3 * Timing.REFRESH_MICROS;
  private static final double MAX_SHARE = 0.25;

  private final double[] shares = new double[LEVELS];
  private long addedAtMicros;

  RecentDelays(long nowMicros) {
    addedAtMicros = nowMicros;
  }

  static int levelOf(long delayMicros) {
    long steps = Math.max(0, delayMicros) / FIRST_LEVEL_MICROS;
    return Math.min(LEVELS - 1, Long.SIZE - Long.numberOfLeadingZeros(steps));
  }

  /** The delay stands for the time since the one before. */
  void add(long nowMicros, long delayMicros) {
    double share = Math.min(MAX_SHARE, (double) (nowMicros - addedAtMicros) / MEMORY_MICROS);
    addedAtMicros = nowMicros;
    for (int level = 1; level < LEVELS; level++) {
      // Arithmetic on numbers that have faded to almost nothing is slow.
      shares[level] = shares[level] < 1e-9 ? 0 : shares[level] * (1 - share);
    }
    int level = levelOf(delayMicros);
    if (level > 0) {
      shares[level] += share;
    }
  }

  /** The highest level that was reached for at least that share of the time. */
  int levelFor(double share) {
    double reached = 0;
    for (int level = LEVELS - 1; level > 0; level--) {
      reached += shares[level];
      if (reached >= share) {
        return level;
      }
    }
    return 0;
  }
}
