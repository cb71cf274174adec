package io.tidemark.bench.traffic;

/**
 * Draws ranks with weight {@code rank^-exponent} and no table, by Hörmann and Derflinger's
 * rejection-inversion. It uses StrictMath, because another machine must draw the same.
 */
final class Zipf {
  private final int count;
  private final double exponent;
  private final double lowestArea;
  private final double highestArea;
  private final double surelyAccepted;

  Zipf(int count, double exponent) {
    this.count = count;
    this.exponent = exponent;
    lowestArea = area(1.5) - 1;
    highestArea = area(count + 0.5);
    surelyAccepted = 2 - inverseArea(area(2.5) - weight(2));
  }

  /** From 1 to {@code count}. */
  int rank(long seed) {
    for (int n = 1; ; n++) {
      double area =
          highestArea
              + StatelessRandom.share(StatelessRandom.roll(seed, n)) * (lowestArea - highestArea);
      double x = inverseArea(area);
      int rank = Math.max(1, Math.min(count, (int) (x + 0.5)));
      if (rank - x <= surelyAccepted || area >= area(rank + 0.5) - weight(rank)) {
        return rank;
      }
    }
  }

  /** Roughly the share of draws that give this rank. */
  double share(int rank) {
    return weight(rank) / (highestArea - lowestArea);
  }

  private double weight(double x) {
    return StrictMath.pow(x, -exponent);
  }

  /** The integral of the weight from 1 to {@code x}. */
  private double area(double x) {
    double log = StrictMath.log(x);
    return exponent == 1 ? log : StrictMath.expm1((1 - exponent) * log) / (1 - exponent);
  }

  private double inverseArea(double area) {
    return StrictMath.exp(
        exponent == 1
            ? area
            : StrictMath.log1p(Math.max(-1, (1 - exponent) * area)) / (1 - exponent));
  }
}
