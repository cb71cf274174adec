package io.tidemark.clock;

import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Bounds on true time less monotonic time, as found at {@code takenAt}. That difference is nearly
 * constant, so a band can be carried forward whatever the clocks do meanwhile.
 */
record Band(long low, long high, long takenAt) {
  /** Monotonic time is assumed to drift by at most one part in this many: 500 ppm. */
  private static final long DRIFT = 2_000;

  /** From a reading that was made at some moment between two monotonic times. */
  static Band of(Stamp reading, long askedAt, long answeredAt) {
    return new Band(reading.earliest() - answeredAt, reading.latest() - askedAt, answeredAt);
  }

  Band carriedTo(long now) {
    long slack = driftOver(now - takenAt);
    return new Band(low - slack, high + slack, now);
  }

  static long driftOver(long elapsedMicros) {
    return elapsedMicros / DRIFT;
  }

  /** The interval that this band gives for the true time at a monotonic time. */
  Stamp at(long now) {
    Band carried = carriedTo(now);
    return new Stamp(now + carried.low, now + carried.high);
  }

  static long timeToDrift(long micros) {
    return Math.min(micros, Micros.NEVER / DRIFT) * DRIFT;
  }

  long width() {
    return high - low;
  }

  long nearestTo(long point) {
    return Math.max(low, Math.min(high, point));
  }

  long middle() {
    return Stamp.midpoint(low, high);
  }

  long distanceTo(long point) {
    return Math.abs(point - nearestTo(point));
  }

  long edgeFarthestFrom(long point) {
    return point > middle() ? low : high;
  }

  boolean meets(Band other) {
    return low <= other.high && other.low <= high;
  }

  boolean holds(long point) {
    return low <= point && point <= high;
  }

  boolean covers(Band other) {
    return low <= other.low && other.high <= high;
  }

  Band span(Band other) {
    return new Band(Math.min(low, other.low), Math.max(high, other.high), takenAt);
  }

  /**
   * The span of every point that {@code quorum} of the bands hold, or null. It holds the truth if
   * that many are honest; their narrowest overlap might not.
   */
  static Band agreed(List<Band> bands, int quorum, long now) {
    return backed(bands.stream().map(List::of).toList(), quorum, now);
  }

  /** As {@link #agreed}, for voters that each back every point in any of several bands. */
  static Band backed(List<List<Band>> voters, int quorum, long now) {
    long[] points =
        voters.stream()
            .flatMap(List::stream)
            .flatMapToLong(band -> LongStream.of(band.low, band.high))
            .filter(point -> backers(voters, point) >= quorum)
            .sorted()
            .toArray();
    return points.length == 0 ? null : new Band(points[0], points[points.length - 1], now);
  }

  private static int backers(List<List<Band>> voters, long point) {
    int backers = 0;
    for (List<Band> bands : voters) {
      backers += bands.stream().anyMatch(band -> band.holds(point)) ? 1 : 0;
    }
    return backers;
  }
}
