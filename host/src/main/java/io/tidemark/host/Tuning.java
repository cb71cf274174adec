package io.tidemark.host;

/** A node's value for each {@link SizeLimit}. It never changes, and any thread may read it. */
public interface Tuning {
  Tuning USUAL = SizeLimit::usual;

  int get(SizeLimit size);

  /**
   * The usual values from a heap of 768 MB on. In a smaller one, no window or batch is large beside
   * the part of the {@link MemoryBudget} that it fills.
   */
  static Tuning forHeap(long heapBytes) {
    long percent = Math.max(10, Math.min(100, ((heapBytes >> 20) - 80) * 100 / 160));
    return size ->
        switch (size) {
          case UNCONFIRMED_BYTES -> (int) Math.min(size.usual(), heapBytes / 24);
          case REPLICATION_WINDOW_BYTES -> (int) Math.min(size.usual(), heapBytes / 48);
          case LANE_READ_BYTES, RELAY_BATCH_BYTES -> (int) Math.min(size.usual(), heapBytes / 512);
          case COLD_OBJECT_BYTES, COLD_CACHE_BYTES -> (int) Math.min(size.usual(), heapBytes / 48);
          case SHARD_SLACK_PERCENT -> (int) (size.usual() * percent / 100);
          default -> size.usual();
        };
  }

  /** What shards get of an amount that they may usually take beyond their budget. */
  default long slackBytes(long usualBytes) {
    return usualBytes * get(SizeLimit.SHARD_SLACK_PERCENT) / 100;
  }
}
