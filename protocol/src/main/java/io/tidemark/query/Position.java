package io.tidemark.query;

import java.util.Map;
import java.util.TreeMap;

/**
 * Where a {@link Subscription} stands. A new one from here misses and repeats nothing.
 *
 * @param window every window before this has been delivered, for all partitions
 * @param ahead for the partitions that are further on, the first window not yet delivered
 */
public record Position(long window, Map<Integer, Long> ahead) {
  public static Position at(long window) {
    return new Position(window, Map.of());
  }

  /**
   * This position without the windows before {@code laterWindow}, as for going on after {@link
   * Answer.Lost}. Unlike {@link #at}, it repeats nothing of the partitions that are further on.
   */
  public Position skipTo(long laterWindow) {
    Map<Integer, Long> stillAhead = new TreeMap<>(ahead);
    stillAhead.values().removeIf(next -> next <= laterWindow);
    return new Position(Math.max(window, laterWindow), stillAhead);
  }

  /** This position, but with that partition's results from that window on not delivered yet. */
  public Position backTo(int partition, long earlierWindow) {
    Map<Integer, Long> stillAhead = new TreeMap<>(ahead);
    stillAhead.put(partition, earlierWindow);
    stillAhead.values().removeIf(next -> next <= window);
    return new Position(window, stillAhead);
  }

  public long next(int partition) {
    return ahead.getOrDefault(partition, window);
  }
}
