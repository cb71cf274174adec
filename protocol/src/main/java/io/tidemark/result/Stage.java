package io.tidemark.result;

/** How much of a result is final. */
public enum Stage {
  PROVISIONAL,
  /** The totals are final, and the pairs provisional. */
  TOTALS_FINAL,
  FINAL;

  /** Whether a result that has come this far, with or without pairs, has a provisional part. */
  public boolean leavesOpen(boolean hasPairs) {
    return this == PROVISIONAL || (this == TOTALS_FINAL && hasPairs);
  }

  Stage orEarlier(Stage other) {
    return compareTo(other) <= 0 ? this : other;
  }

  /** No part of a result is final before it has all its events. */
  void requireWithin(Stage settled) {
    if (compareTo(settled) > 0) {
      throw new IllegalArgumentException("stage=%s is beyond settled=%s".formatted(this, settled));
    }
  }
}
