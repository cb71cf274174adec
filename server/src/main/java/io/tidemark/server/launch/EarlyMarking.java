package io.tidemark.server.launch;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Keeps the memory that a node uses near what it needs. G1 looks for old garbage only when that has
 * filled a share of the heap, which here has its full size from the start. This asks for a marking
 * once old objects have grown by a share of their own least size. See journal/fresh-memory.md.
 */
final class EarlyMarking {
  /** In each second. Both of a marking's pauses then fall between windows' ends. */
  private static final long AT_MILLIS = 450;

  private final long youngBytes;
  private final long freeingCollections;

  /** Since the last marking began. */
  private long leastBytes;

  /** An earlier marking would end the freeing of what the last one has found. */
  private long freedAfterCollections;

  EarlyMarking(long youngBytes, long freeingCollections) {
    this.youngBytes = youngBytes;
    this.freeingCollections = freeingCollections;
  }

  static void start(G1Old old) {
    var marking = new EarlyMarking(old.youngBytes(), old.freeingCollections());
    new Thread(
            () -> {
              while (true) {
                long waitMillis =
                    1000L - Math.floorMod(System.currentTimeMillis() - AT_MILLIS, 1000L);
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(waitMillis));
                if (marking.isDue(old.usedBytes(), old.collections())) {
                  old.mark();
                }
              }
            },
            "marking")
        .start();
  }

  /** {@code collections} counts those of new objects, since the process began. */
  boolean isDue(long oldBytes, long collections) {
    leastBytes = Math.min(leastBytes, oldBytes);
    if (collections < freedAfterCollections
        || oldBytes <= leastBytes + leastBytes / 4 + youngBytes / 4) {
      return false;
    }
    leastBytes = oldBytes;
    freedAfterCollections = collections + freeingCollections;
    return true;
  }
}
