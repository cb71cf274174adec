package io.tidemark.liveview;

/**
 * Bounds the partials that a node's shards have been sent and have not stored, however many shards
 * are behind. Each may always have an even share, so cheap views go on. Used on the node's loop.
 */
final class PartialBacklog {
  private static final int JOBS = 8;

  private final ViewMemory memory;
  private long bytes;
  private int parts;

  PartialBacklog(ViewMemory memory) {
    this.memory = memory;
  }

  /** One shard's. */
  final class Part {
    private long ownBytes;

    Part() {
      parts++;
    }

    void set(long newBytes) {
      bytes += newBytes - ownBytes;
      ownBytes = newBytes;
    }

    boolean hasRoomFor(long moreBytes) {
      long limit = JOBS * memory.jobBytes();
      return bytes <= limit || ownBytes + moreBytes <= limit / parts;
    }

    void close() {
      set(0);
      parts--;
    }
  }
}
