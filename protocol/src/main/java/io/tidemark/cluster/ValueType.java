package io.tidemark.cluster;

/** What numbers one of a view's values has. The order of the constants is part of a saved plan. */
public enum ValueType {
  /** Whole, and never null. */
  INTEGER,
  /** Whole, or null. */
  OPTIONAL_INTEGER,
  /** With up to six decimal places and 15 digits, or null. */
  DECIMAL
}
