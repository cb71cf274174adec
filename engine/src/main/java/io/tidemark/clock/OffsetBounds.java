package io.tidemark.clock;

import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Bounds on true time less monotonic time, as found at {@code takenAtMicros}. That difference is
 * nearly constant, so the bounds can be carried forward whatever the clocks do meanwhile.
 */
record OffsetBounds(long lowMicros, long highMicros, long takenAtMicros) {
  /** Monotonic time is assumed to drift by at most one part in this many: 500 ppm. */
  private static final long DRIFT = 2_000;

  /** From a reading that was made at some moment between two monotonic times. */
  static OffsetBounds of(Stamp reading, long askedAtMicros, long answeredAtMicros) {
    return new OffsetBounds(
        reading.earliest() - answeredAtMicros, reading.latest() - askedAtMicros, answeredAtMicros);
  }

  OffsetBounds carriedTo(long nowMicros) {
    long slack = driftOver(nowMicros - takenAtMicros);
    return new OffsetBounds(lowMicros - slack, highMicros + slack, nowMicros);
  }

  static long driftOver(long elapsedMicros) {
    return elapsedMicros / DRIFT;
  }

  /** The interval that these bounds give for the true time at a monotonic time. */
  Stamp at(long nowMicros) {
    OffsetBounds carried = carriedTo(nowMicros);
    return new Stamp(nowMicros + carried.lowMicros, nowMicros + carried.highMicros);
  }

  static long timeToDriftMicros(long micros) {
    return Math.min(micros, Micros.NEVER / DRIFT) * DRIFT;
  }

  long widthMicros() {
    return highMicros - lowMicros;
  }

  long nearestTo(long pointMicros) {
    return Math.max(lowMicros, Math.min(highMicros, pointMicros));
  }

  long middleMicros() {
    return Stamp.midpoint(lowMicros, highMicros);
  }

  long distanceTo(long point) {
    return Math.abs(point - nearestTo(point));
  }

  long edgeFarthestFrom(long pointMicros) {
    return pointMicros > middleMicros() ? lowMicros : highMicros;
  }

  boolean meets(OffsetBounds other) {
    return lowMicros <= other.highMicros && other.lowMicros <= highMicros;
  }

  boolean holds(long pointMicros) {
    return lowMicros <= pointMicros && pointMicros <= highMicros;
  }

  boolean covers(OffsetBounds other) {
    return lowMicros <= other.lowMicros && other.highMicros <= highMicros;
  }

  OffsetBounds span(OffsetBounds other) {
    return new OffsetBounds(
        Math.min(lowMicros, other.lowMicros),
        Math.max(highMicros, other.highMicros),
        takenAtMicros);
  }

  /**
   * The span of every point that {@code quorum} of the bounds hold, or null. It holds the truth if
   * that many are honest; their narrowest overlap might not.
   */
  static @Nullable OffsetBounds agreed(List<OffsetBounds> allBounds, int quorum, long nowMicros) {
    return backed(allBounds.stream().map(List::of).toList(), quorum, nowMicros);
  }

  /** As {@link #agreed}, for voters that each back every point in any of several bounds. */
  static @Nullable OffsetBounds backed(
      List<List<OffsetBounds>> voters, int quorum, long nowMicros) {
    long[] points =
        voters.stream()
            .flatMap(List::stream)
            .flatMapToLong(bounds -> LongStream.of(bounds.lowMicros, bounds.highMicros))
            .filter(point -> countVotes(voters, point) >= quorum)
            .sorted()
            .toArray();
    return points.length == 0
        ? null
        : new OffsetBounds(points[0], points[points.length - 1], nowMicros);
  }

  private static int countVotes(List<List<OffsetBounds>> voters, long pointMicros) {
    int backers = 0;
    for (List<OffsetBounds> allBounds : voters) {
      backers += allBounds.stream().anyMatch(bounds -> bounds.holds(pointMicros)) ? 1 : 0;
    }
    return backers;
  }
}
