package io.tidemark.event;

/** The two sides of the join. Their names on the outside are a setting. */
public enum Kind {
  AUTHORIZATION,
  SIGNAL
}
