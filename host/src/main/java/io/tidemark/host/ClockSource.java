package io.tidemark.host;

import io.tidemark.time.Stamp;
import org.jspecify.annotations.Nullable;

/** This node's own clock, which may be wrong. */
public interface ClockSource {
  /** The interval that it claims holds the true time, or null if it knows no bound. */
  @Nullable Stamp read();

  /**
   * Whether this machine's monotonic clock is known to stay within 500 ppm of true time. A time
   * daemon may slew it far faster, and then peers' readings can't be carried forward on it.
   */
  default boolean keepsDrift() {
    return true;
  }
}
