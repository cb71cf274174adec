package io.tidemark.bench.traffic;

/** Randomness without state: any draw can be made again, in any order, on any machine. */
public final class StatelessRandom {
  private static final long GOLDEN = 0x9E3779B97F4A7C15L;

  private StatelessRandom() {}

  /** SplitMix64's finalizer, which is one to one. */
  public static long mix(long x) {
    x = (x ^ x >>> 30) * 0xBF58476D1CE4E5B9L;
    x = (x ^ x >>> 27) * 0x94D049BB133111EBL;
    return x ^ x >>> 31;
  }

  static long unmix(long x) {
    x = (x ^ x >>> 31 ^ x >>> 62) * 0x319642B2D24D8EC3L;
    x = (x ^ x >>> 27 ^ x >>> 54) * 0x96DE1B173F119089L;
    return x ^ x >>> 30 ^ x >>> 60;
  }

  /** The {@code n}th roll of the die that {@code seed} names. */
  static long roll(long seed, long n) {
    return mix(seed + n * GOLDEN);
  }

  /** From 0 up to, but not including, 1. */
  static double share(long roll) {
    return (roll >>> 11) * 0x1p-53;
  }

  static int below(long roll, int bound) {
    return (int) (share(roll) * bound);
  }

  /** Counts uniform draws until their product is small, in steps that keep it from underflow. */
  static int poisson(long seed, double mean) {
    int count = 0;
    long n = 0;
    for (double left = mean; left > 0; left -= 500) {
      double limit = StrictMath.exp(-Math.min(left, 500));
      for (double product = share(roll(seed, ++n)); product > limit; count++) {
        product *= share(roll(seed, ++n));
      }
    }
    return count;
  }
}
