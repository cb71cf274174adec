package io.tidemark.route;

import io.tidemark.host.SizeLimit;
import io.tidemark.host.Timing;
import io.tidemark.host.Tuning;
import io.tidemark.time.Micros;

/**
 * Says whether an owner's events have just become far more. It goes by the events' own time, so the
 * backlog after a pause is no surge, and all owners of a partition see the same.
 */
final class Surge {
  private static final double FACTOR = 2;
  private static final long RECENT_MICROS = Timing.QUEUE_MICROS;
  private static final long USUAL_MICROS = 2 * Timing.REFRESH_MICROS;

  /** Fewer events are no surge, however few there were before. */
  private static final int LEAST_PER_TRICKLE = 8;

  /** In bytes per microsecond. */
  private final double least;

  private double recent;
  private double usual;

  /** What the usual rate is the mean of. The time before the feeds were opened was no lull. */
  private long seenMicros = 1;

  Surge(Tuning tuning) {
    least =
        (double) LEAST_PER_TRICKLE
            * tuning.get(SizeLimit.MIN_INTAKE_BYTES_PER_SECOND)
            / Micros.SECOND;
  }

  /** So many bytes have come, and have moved the frontier of one of the rows by a step. */
  void fed(long bytes, long stepMicros, int rows) {
    long advanceMicros = stepMicros / rows;
    // A long step ends a stall, whose events have come ahead of it.
    double allBytes =
        stepMicros > Timing.RETRY_MICROS ? Math.max(bytes, usual * advanceMicros) : bytes;
    recent += (allBytes - recent * advanceMicros) / (advanceMicros + RECENT_MICROS);
    usual += (allBytes - usual * advanceMicros) / (advanceMicros + seenMicros);
    seenMicros = Math.min(USUAL_MICROS, seenMicros + advanceMicros);
  }

  boolean isOn() {
    return recent > Math.max(least, FACTOR * usual);
  }
}
