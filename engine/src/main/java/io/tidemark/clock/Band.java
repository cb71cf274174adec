package io.tidemark.clock;

import io.tidemark.time.Stamp;
import java.util.List;

/**
 * Bounds on true time less monotonic time, as found at {@code takenAt}. That difference is nearly
 * constant, so a band can be carried forward whatever the clocks do meanwhile.
 */
record Band(long low, long high, long takenAt) {
  /** Monotonic time is assumed to drift by at most one part in this many. */
  private static final long DRIFT = 5_000;

  /** From a reading that was made at some moment between two monotonic times. */
  static Band of(Stamp reading, long askedAt, long answeredAt) {
    return new Band(reading.earliest() - answeredAt, reading.latest() - askedAt, answeredAt);
  }

  Band carriedTo(long now) {
    long slack = (now - takenAt) / DRIFT;
    return new Band(low - slack, high + slack, now);
  }

  boolean meets(Band other) {
    return low <= other.high && other.low <= high;
  }

  boolean holds(long point) {
    return low <= point && point <= high;
  }

  Band span(Band other) {
    return new Band(Math.min(low, other.low), Math.max(high, other.high), takenAt);
  }

  /**
   * The span of every point that {@code quorum} of the bands hold, or null. It holds the truth if
   * that many are honest; their narrowest overlap might not.
   */
  static Band agreed(List<Band> bands, int quorum, long now) {
    long[] points =
        bands.stream()
            .flatMap(band -> List.of(band.low, band.high).stream())
            .filter(point -> bands.stream().filter(band -> band.holds(point)).count() >= quorum)
            .mapToLong(point -> point)
            .sorted()
            .toArray();
    return points.length == 0 ? null : new Band(points[0], points[points.length - 1], now);
  }
}
