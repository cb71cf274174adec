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

    return size ->
        switch (size) {
          case UNCONFIRMED_BYTES -> (int) Math.min(size.usual(), heapBytes / 24);
          case REPLICATION_WINDOW_BYTES -> (int) Math.min(size.usual(), heapBytes / 48);
          case LANE_READ_BYTES, RELAY_BATCH_BYTES -> (int) Math.min(size.usual(), heapBytes / 512);
          case COLD_OBJECT_BYTES, COLD_CACHE_BYTES -> (int) Math.min(size.usual(), heapBytes / 48);
          default -> size.usual();
        };
  }
}
