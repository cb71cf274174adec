package io.tidemark.result;

/** How much of a result is final. */
public enum Stage {
  PROVISIONAL,
  /** The totals are final, and the pairs provisional. */
  TOTALS_FINAL,
  FINAL
}
