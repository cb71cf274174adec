package io.tidemark.host;

import io.tidemark.time.Stamp;

/** This node's own clock, which may be wrong. */
public interface ClockSource {
  /** The interval that it claims holds the true time, or null if it knows no bound. */
  Stamp read();
}
