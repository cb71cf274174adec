package io.tidemark.kafka;

import io.tidemark.time.Micros;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;

/**
 * Says when a task needs the hold for its list of topics. Tasks of the same name may have other
 * lists, and move the hold that all share without knowing of this one's topics.
 *
 * <p>The holds of a topic's partitions cover the whole topic. So a list needs a hold only while a
 * topic has none, and a pattern always does. At other times there is none that a crash and a change
 * of the list could leave behind.
 */
final class TopicsHold {
  /** It lifts again now and then, for a task that has died while it was starting. */
  private static final long LIFT_PERIOD_MICROS = 10 * Micros.SECOND;

  private final String name;
  private final Set<String> listed;
  private volatile boolean isNeeded = true;
  private volatile boolean isSeenUnneeded;
  private long liftAtMicros = Micros.BEGINNING;

  /** {@code listed} is empty for a pattern. */
  TopicsHold(String name, Set<String> listed) {
    this.name = name;
    this.listed = listed;
  }

  String name() {
    return name;
  }

  /** Takes all partitions that the topics have now, and whether each has a hold. For any thread. */
  void update(Set<TopicPartition> all, boolean areHeld) {
    isNeeded = !areHeld || listed.isEmpty() || !Bookmarks.topicsOf(all).containsAll(listed);
    isSeenUnneeded = !isNeeded;
  }

  boolean isNeeded() {
    return isNeeded;
  }

  /** Call it before each round of moves. It takes a new {@link #update} to say yes again. */
  boolean isToBeLifted(long nowMicros) {
    if (isNeeded) {
      liftAtMicros = Micros.BEGINNING;
    }
    boolean isDue = isSeenUnneeded && nowMicros >= liftAtMicros;
    isSeenUnneeded = false;
    if (isDue) {
      liftAtMicros = nowMicros + LIFT_PERIOD_MICROS;
    }
    return isDue;
  }
}
