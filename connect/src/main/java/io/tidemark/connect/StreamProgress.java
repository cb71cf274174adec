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
  private static final long FIRST_FETCH_MICROS = 4 * Micros.SECOND;

  /** More than this between two polls was spent on other things than listening. */
  private static final long MAX_POLL_MICROS = 250 * Micros.MILLI;

  private record Mark(long timeMicros, long heardAtMicros) {}

  private final long slackMicros;
  private final Map<P, Mark> marks = new HashMap<>();
  private long polledAtMicros = Micros.NEVER;

  /** Silence is measured by this, so that a worker that stood still has heard none. */
  private long listenedMicros;

  /** {@code slackMicros} is how late, or how far out of order, a record may be. */
  StreamProgress(long slackMicros) {
    this.slackMicros = slackMicros;
  }

  /** Its backlog may be of any age until its first record says otherwise. */
  void assigned(P partition) {
    marks.put(partition, new Mark(Micros.BEGINNING, listenedMicros + FIRST_FETCH_MICROS));
  }

  void revoked(P partition) {
    marks.remove(partition);
  }

  void polled(long nowMicros) {
    listenedMicros += Math.max(0, Math.min(nowMicros - polledAtMicros, MAX_POLL_MICROS));
    polledAtMicros = nowMicros;
  }

  void settled(P partition, long timeMicros) {
    marks.put(partition, new Mark(timeMicros, listenedMicros));
  }

  boolean hasPartitions() {
    return !marks.isEmpty();
  }

  /** No record still to come is expected to have an {@code earliest} before this. */
  long lowWaterMicros(long nowMicros) {
    long silence = Math.max(slackMicros, Micros.SECOND);
    return marks.values().stream()
            .filter(mark -> listenedMicros - mark.heardAtMicros() < silence)
            .mapToLong(Mark::timeMicros)
            .reduce(nowMicros, Math::min)
        - slackMicros;
  }
}
