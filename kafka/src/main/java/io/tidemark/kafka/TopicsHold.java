package io.tidemark.kafka;

import static java.util.stream.Collectors.joining;

import io.tidemark.time.Micros;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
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
  private final String pattern;

  /** The listed topics that may lack a hold. */
  private volatile Set<String> unheld;

  private volatile boolean isNeeded = true;
  private volatile boolean isSeenUnneeded;
  private long liftAtMicros = Micros.BEGINNING;

  /** {@code listed} is empty for a pattern. */
  TopicsHold(String name, Set<String> listed, String pattern) {
    this.name = name;
    this.listed = listed;
    this.pattern = pattern;
    unheld = listed;
  }

  String name() {
    return name;
  }

  /** Takes all partitions that the topics have now, and whether each has a hold. For any thread. */
  void update(Set<TopicPartition> all, boolean areHeld) {
    Set<String> lacking = new TreeSet<>(listed);
    if (areHeld) {
      lacking.removeAll(Bookmarks.topicsOf(all));
    }
    unheld = lacking;
    isNeeded = listed.isEmpty() || !lacking.isEmpty();
    isSeenUnneeded = !isNeeded;
  }

  /** A pattern of the topics that this hold is needed for. Empty if there are none. */
  String awaited() {
    return listed.isEmpty() ? pattern : unheld.stream().map(Pattern::quote).collect(joining("|"));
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
