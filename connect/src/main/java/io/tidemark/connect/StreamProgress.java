package io.tidemark.connect;

import io.tidemark.time.Micros;
import java.util.HashMap;
import java.util.Map;

/**
 * How far in event time a task's partitions have got. A partition that has been silent for a while
 * is taken as caught up. All times are in microseconds.
 */
final class StreamProgress<P> {
  /** The extra time that a partition gets for its first records to arrive. */
  private static final long FIRST_FETCH = 4 * Micros.SECOND;

  /** More than this between two polls was spent on other things than listening. */
  private static final long LONGEST_POLL = 250 * Micros.MILLI;

  private record Mark(long time, long heardAt) {}

  private final long slack;
  private final Map<P, Mark> marks = new HashMap<>();
  private long polledAt = Micros.NEVER;

  /** Silence is measured by this, so that a worker that stood still has heard none. */
  private long listened;

  /** {@code slack} is how late, or how far out of order, a record may be. */
  StreamProgress(long slack) {
    this.slack = slack;
  }

  /** Its backlog may be of any age until its first record says otherwise. */
  void assigned(P partition) {
    marks.put(partition, new Mark(Micros.BEGINNING, listened + FIRST_FETCH));
  }

  void revoked(P partition) {
    marks.remove(partition);
  }

  void polled(long now) {
    listened += Math.max(0, Math.min(now - polledAt, LONGEST_POLL));
    polledAt = now;
  }

  void settled(P partition, long time) {
    marks.put(partition, new Mark(time, listened));
  }

  boolean hasPartitions() {
    return !marks.isEmpty();
  }

  /** No record still to come is expected to have an {@code earliest} before this. */
  long lowWater(long now) {
    long silence = Math.max(slack, Micros.SECOND);
    return marks.values().stream()
            .filter(mark -> listened - mark.heardAt() < silence)
            .mapToLong(Mark::time)
            .reduce(now, Math::min)
        - slack;
  }
}
