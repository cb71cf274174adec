package io.tidemark.simulator.old.owner.state;

/**
 * The memory that a node's jobs share while they count windows. All partitions count at the same
 * moment, and any of them may be hot. A job that gets little is slower, and comes to the same
 * result. Any thread may use it.
 */
public final class WorkMemory {
  private long takenBytes;

  /** Takes up to half of what is left of {@code poolBytes}, or if that is less, the even share. */
  synchronized long take(long wantedBytes, long poolBytes, long shareBytes) {
    long bytes = Math.min(wantedBytes, Math.max(shareBytes, (poolBytes - takenBytes) / 2));
    takenBytes += bytes;
    return bytes;
  }

  synchronized void giveBack(long bytes) {
    takenBytes -= bytes;
  }
}
