package io.tidemark.clock;

/**
 * A moment on this node, by both of its clocks. The time between two moments is bounded by
 * whichever clock gives the safer answer, so the bounds hold even if one of them is set or stands
 * still in between.
 *
 * @param before the monotonic clock, just before the wall clock was read; {@code after} likewise
 * @param wall the middle of the wall clock's interval
 */
record Moment(long before, long wall, long after) {
  /** Covers the rounding of each reading to a microsecond. */
  private static final long ROUNDING_MICROS = 2;

  long leastMicrosSince(Moment earlier) {
    long elapsed = Math.min(before - earlier.after, wall - earlier.wall);
    return elapsed - Band.driftOver(after - earlier.before) - ROUNDING_MICROS;
  }

  long mostMicrosSince(Moment earlier) {
    long elapsed = Math.max(after - earlier.before, wall - earlier.wall);
    return elapsed + Band.driftOver(after - earlier.before) + ROUNDING_MICROS;
  }
}
