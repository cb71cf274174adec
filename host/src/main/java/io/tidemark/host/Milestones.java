package io.tidemark.host;

import java.util.EnumMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * When this node reached each {@link Milestone} for the last few windows. Any thread may use it.
 */
public final class Milestones {
  private static final Logger LOG = LoggerFactory.getLogger(Milestones.class);
  private static final int WINDOWS = 31;

  private final Map<Milestone, TreeMap<Long, Long>> reachedAt = new EnumMap<>(Milestone.class);

  /** {@code nowMicros} is loop time. Of several times for one window, the last stands. */
  synchronized void reached(Milestone milestone, long windowEndMicros, long nowMicros) {
    LOG.debug("{} {}", milestone, windowEndMicros);
    TreeMap<Long, Long> times = reachedAt.computeIfAbsent(milestone, first -> new TreeMap<>());
    times.put(windowEndMicros, nowMicros);
    if (times.size() > WINDOWS) {
      times.pollFirstEntry();
    }
  }

  /**
   * The median time from a window's end, given how far the real time is ahead of loop time. It is
   * empty for a role that the node has since lost, as when it stood in for a relay while the
   * cluster started.
   */
  public synchronized OptionalLong usualDelay(Milestone milestone, long loopToRealTimeMicros) {
    TreeMap<Long, Long> times = reachedAt.getOrDefault(milestone, new TreeMap<>());
    TreeMap<Long, Long> promised = reachedAt.get(Milestone.PROMISED);
    return times
        .tailMap(promised == null ? Long.MIN_VALUE : promised.firstKey())
        .entrySet()
        .stream()
        .mapToLong(time -> time.getValue() + loopToRealTimeMicros - time.getKey())
        .sorted()
        .skip(times.size() / 2)
        .findFirst();
  }
}
