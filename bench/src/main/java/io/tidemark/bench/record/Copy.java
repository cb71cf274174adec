package io.tidemark.bench.record;

import io.tidemark.time.Stamp;

/**
 * A saved copy's stamp.
 *
 * @param node whose clock it is from, or {@link #NO_NODE} if the event's own or not known
 */
public record Copy(long earliest, long latest, int node) {
  public static final int NO_NODE = -1;

  public Copy(Stamp stamp, int node) {
    this(stamp.earliest(), stamp.latest(), node);
  }

  /**
   * The one that counts; either may be null. Our copies never differ in content, and {@code sent}
   * keeps them within two horizons of each other, so the stamps decide.
   */
  public static Copy first(Copy a, Copy b) {
    if (a == null || b == null) {
      return a == null ? b : a;
    }
    return b.earliest < a.earliest || b.earliest == a.earliest && b.latest < a.latest ? b : a;
  }
}
