package io.tidemark.host;

/** A node's value for each {@link SizeLimit}. It never changes, and any thread may read it. */
public interface Tuning {
  Tuning USUAL = SizeLimit::usual;

  int get(SizeLimit size);

  /**
   * The usual values from a heap of 240 MB on. Below that, what is on its way to an owner, and what
   * that may take beyond its budget, shrinks evenly, to a tenth at 96 MB.
   */
  static Tuning forHeap(long heapBytes) {
    long percent = Math.max(10, Math.min(100, ((heapBytes >> 20) - 80) * 100 / 160));
    return size ->
        switch (size) {
          case LANE_READ_BYTES,
              RELAY_BATCH_BYTES,
              RELAY_BACKLOG_BYTES,
              STREAM_CREDIT_BYTES,
              OWNER_BACKLOG_BYTES,
              LONG_OWNER_QUEUE_BYTES,
              SHARD_SLACK_PERCENT ->
              (int) (size.usual() * percent / 100);
          default -> size.usual();
        };
  }

  /** What shards get of an amount that they may usually take beyond their budget. */
  default long slackBytes(long usualBytes) {
    return usualBytes * get(SizeLimit.SHARD_SLACK_PERCENT) / 100;
  }
}
