package io.tidemark.kafka;

import io.tidemark.time.Micros;
import java.util.HashMap;
import java.util.Map;

/**
 * How far in event time a task's partitions have got. Each follows the times of its records, or the
 * present once it has been silent for a while. But none gets beyond the last moment up to which it
 * is known to have been read, so neither a wrong clock nor a lack of records hides a backlog.
 */
final class StreamProgress<P> {
  private static final class Mark {
    long timeMicros = Micros.BEGINNING;
    long readUntilMicros = Micros.BEGINNING;

    /** Never, until its broker has answered. */
    long silentFromMicros = Micros.NEVER;

    /** The time of the last poll's records if they were stale, and otherwise never. */
    long staleMicros = Micros.NEVER;
  }

  private final long slackMicros;

  /** How long a silence must last, and the age from which a record is stale. */
  private final long silenceMicros;

  private final Map<P, Mark> marks = new HashMap<>();

  private long allAssignedAtMicros = Micros.BEGINNING;
  private long resendsUntilMicros = Micros.BEGINNING;

  /** {@code slackMicros} is how late, or how far out of order, a record may be. */
  StreamProgress(long slackMicros) {
    this.slackMicros = slackMicros;
    this.silenceMicros = Math.max(slackMicros, Micros.SECOND);
  }

  /** Its backlog may be of any age. */
  void assigned(P partition) {
    marks.put(partition, new Mark());
  }

  void revoked(P partition) {
    marks.remove(partition);
  }

  /**
   * A poll's records were saved or came too late, and {@code timeMicros} is their median. After
   * stale records, a lone fresh one looks like progress, so it takes two polls to show any.
   */
  void settled(P partition, long timeMicros, long nowMicros) {
    Mark mark = marks.get(partition);
    if (mark != null) {
      mark.timeMicros = Math.min(timeMicros, mark.staleMicros);
      mark.staleMicros = nowMicros - timeMicros > silenceMicros ? timeMicros : Micros.NEVER;
      mark.silentFromMicros = nowMicros;
    }
  }

  /** The task has dealt with every record that the partition had at {@code atMicros}. */
  void readUntil(P partition, long atMicros) {
    Mark mark = marks.get(partition);
    if (mark != null) {
      mark.readUntilMicros = atMicros;
      if (mark.silentFromMicros == Micros.NEVER) {
        mark.silentFromMicros = atMicros;
      } else if (atMicros - mark.silentFromMicros >= silenceMicros) {
        mark.timeMicros = atMicros;
      }
    }
  }

  /** Each of the intake's partitions had a task then. A task without any gets no further. */
  void allAssignedAt(long atMicros) {
    allAssignedAtMicros = atMicros;
  }

  /** A broker does not answer. Producers may not reach it either, so silence starts again. */
  void interrupted() {
    marks.values().forEach(mark -> mark.silentFromMicros = Micros.NEVER);
  }

  /**
   * Records that Kafka gets before that time may have waited for a {@link LostBrokers lost broker}.
   */
  void allowForResendsUntil(long timeMicros) {
    resendsUntilMicros = timeMicros;
  }

  /** No record still to come is expected to have an {@code earliest} before this. */
  long lowWaterMicros(long nowMicros) {
    long latestMicros = marks.isEmpty() ? Math.min(allAssignedAtMicros, nowMicros) : nowMicros;
    long reachedMicros =
        marks.values().stream()
            .mapToLong(mark -> Math.min(mark.timeMicros, mark.readUntilMicros))
            .reduce(latestMicros, Math::min);
    boolean awaitsResends = reachedMicros > Micros.BEGINNING && reachedMicros < resendsUntilMicros;
    return reachedMicros - slackMicros - (awaitsResends ? LostBrokers.RESEND_MICROS : 0);
  }
}
