package io.tidemark.result;

/** How sure a pair is, best first. Each grade includes the ones before it. */
public enum Grade {
  CERTAIN,
  LIKELY,
  POSSIBLE
}
