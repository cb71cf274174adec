package io.tidemark.ingest;

import java.util.Collections;
import java.util.Map;

/**
 * How much later than usual a lane's events are worked through, for the partitions that lag. It
 * covers every link, follower, relay and owner on their way.
 */
public record PartitionLags(Map<Integer, Long> micros) {
  public static final PartitionLags NONE = new PartitionLags(Map.of());

  public long of(int partition) {
    return micros.getOrDefault(partition, 0L);
  }

  public long longestMicros() {
    return micros.isEmpty() ? 0 : Collections.max(micros.values());
  }
}
