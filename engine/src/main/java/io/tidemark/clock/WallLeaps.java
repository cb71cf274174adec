package io.tidemark.clock;

import io.tidemark.host.Timing;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import org.jspecify.annotations.Nullable;

/**
 * Notices when the wall clock leaps ahead of monotonic time. Either the clock has gone wrong, or
 * the machine was suspended and has missed that time. Only peers can say which.
 */
final class WallLeaps {
  /** The most by which the wall clock may be ahead of monotonic time, as of the last look. */
  private long aheadMicros = Micros.NEVER;

  private long unexplainedAtMicros = Micros.NEVER;

  /** A clock that has lost its bound may have leapt by any amount. */
  void look(@Nullable Stamp reading, long nowMicros) {
    long ahead = reading == null ? Micros.NEVER : reading.latest() - nowMicros;
    if (ahead - aheadMicros > Timing.ROUND_TRIP_MICROS) {
      unexplainedAtMicros = nowMicros;
    }
    aheadMicros = ahead;
  }

  /** When the last leap was seen, or {@link Micros#NEVER} if peers have told the time since. */
  long unexplainedAtMicros() {
    return unexplainedAtMicros;
  }

  void markExplained() {
    unexplainedAtMicros = Micros.NEVER;
  }
}
