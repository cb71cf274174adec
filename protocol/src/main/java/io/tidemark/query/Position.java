package io.tidemark.query;

import java.util.Map;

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

  public long next(int partition) {
    return ahead.getOrDefault(partition, window);
  }
}
