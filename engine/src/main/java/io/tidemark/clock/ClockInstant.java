package io.tidemark.clock;

/**
 * A moment on this machine, by both of its clocks. The time between two moments is bounded by
 * whichever clock gives the safer answer, so the bounds hold even if one of them is set or stands
 * still in between.
 *
 * @param beforeMicros the monotonic clock, just before the wall clock was read; {@code afterMicros}
 *     likewise
 * @param wallMicros the middle of the wall clock's interval
 */
public record ClockInstant(long beforeMicros, long wallMicros, long afterMicros) {
  /** Covers the rounding of each reading to a microsecond. */
  private static final long ROUNDING_MICROS = 2;

  long leastMicrosSince(ClockInstant earlier) {
    long elapsed = Math.min(beforeMicros - earlier.afterMicros, wallMicros - earlier.wallMicros);
    return elapsed - OffsetBounds.driftOver(afterMicros - earlier.beforeMicros) - ROUNDING_MICROS;
  }

  long mostMicrosSince(ClockInstant earlier) {
    long elapsed = Math.max(afterMicros - earlier.beforeMicros, wallMicros - earlier.wallMicros);
    return elapsed + OffsetBounds.driftOver(afterMicros - earlier.beforeMicros) + ROUNDING_MICROS;
  }

  /** By how much, at least, the two clocks differ about the time that has passed. */
  long disagreementMicrosSince(ClockInstant earlier) {
    long byWall = wallMicros - earlier.wallMicros;
    long byMonotonic =
        Math.max(
            beforeMicros - earlier.afterMicros,
            Math.min(byWall, afterMicros - earlier.beforeMicros));
    return Math.abs(byWall - byMonotonic);
  }
}
