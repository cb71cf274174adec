package io.tidemark.owner.state;

/**
 * What a shard holds on the heap, in bytes.
 *
 * @param idBytes its table of ids, and its listing of windows and pages
 * @param windowBytes all its pages, totals and finals
 * @param unfinishedBytes the part of that which is not stored yet
 */
public record ShardMemoryUsage(long idBytes, long windowBytes, long unfinishedBytes) {
  public static final ShardMemoryUsage NONE = new ShardMemoryUsage(0, 0, 0);

  public ShardMemoryUsage plus(ShardMemoryUsage other) {
    return new ShardMemoryUsage(
        idBytes + other.idBytes,
        windowBytes + other.windowBytes,
        unfinishedBytes + other.unfinishedBytes);
  }

  public ShardMemoryUsage minus(ShardMemoryUsage other) {
    return new ShardMemoryUsage(
        idBytes - other.idBytes,
        windowBytes - other.windowBytes,
        unfinishedBytes - other.unfinishedBytes);
  }

  public long totalBytes() {
    return idBytes + windowBytes;
  }

  /** Ids and windows may each take half of a budget, and what the other leaves. */
  boolean hasTooManyIds(long budget) {
    return idBytes + windowBytes > budget && idBytes > budget / 2;
  }

  boolean hasTooManyWindows(long budget) {
    return idBytes + windowBytes > budget && windowBytes > budget / 2;
  }
}
