package io.tidemark.connect;

import io.tidemark.time.Micros;
import java.util.HashMap;
import java.util.Map;

/**
 * How far in stamped time a task's partitions have got. A partition that has been silent for a
 * while is taken as caught up. All times are the worker's, in microseconds.
 */
final class StreamProgress<P> {
  /** The extra time that a partition gets for its first records to arrive. */
  private static final long FIRST_FETCH = 4 * Micros.SECOND;

  private record Mark(long earliest, long at) {}

  private final long slack;
  private final Map<P, Mark> marks = new HashMap<>();

  /** {@code slack} is how late, or how far out of order, a record may be. */
  StreamProgress(long slack) {
    this.slack = slack;
  }

  /** Its backlog may be of any age until its first record says otherwise. */
  void assigned(P partition, long now) {
    marks.put(partition, new Mark(Micros.BEGINNING, now + FIRST_FETCH));
  }

  void revoked(P partition) {
    marks.remove(partition);
  }

  void settled(P partition, long earliest, long now) {
    marks.put(partition, new Mark(earliest, now));
  }

  boolean hasPartitions() {
    return !marks.isEmpty();
  }

  /** No record still to come is expected to have an {@code earliest} before this. */
  long lowWater(long now) {
    long silence = Math.max(slack, Micros.SECOND);
    return marks.values().stream()
            .filter(mark -> now - mark.at() < silence)
            .mapToLong(Mark::earliest)
            .reduce(now, Math::min)
        - slack;
  }
}
