package io.tidemark.views;

/** The three numbers that each aggregate has. */
public enum Measure {
  /** From the events whose midpoints lie in the window. */
  VALUE,
  /** The least from taking each event that straddles an edge of the window as in or out. */
  LOW,
  /** The greatest from the same. */
  HIGH;

  static final int COUNT = values().length;

  Measure opposite() {
    return this == VALUE ? VALUE : this == LOW ? HIGH : LOW;
  }
}
