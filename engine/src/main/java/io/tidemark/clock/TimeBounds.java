package io.tidemark.clock;

/** True time was at least {@code earliest} at one moment, and at most {@code latest} at one. */
record TimeBounds(long earliest, ClockInstant earliestAt, long latest, ClockInstant latestAt) {
  long earliest(ClockInstant now) {
    return earliest + now.leastMicrosSince(earliestAt);
  }

  long latest(ClockInstant now) {
    return latest + now.mostMicrosSince(latestAt);
  }

  /** Since the question that gave these bounds. */
  long ageMicros(ClockInstant now) {
    return now.afterMicros() - latestAt.beforeMicros();
  }

  boolean contradicts(TimeBounds other, ClockInstant now) {
    return earliest(now) > other.latest(now) || other.earliest(now) > latest(now);
  }
}
