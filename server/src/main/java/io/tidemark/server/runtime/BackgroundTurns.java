package io.tidemark.server.runtime;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Lets one background write at a time go to the disk. A disk serves its queue in order, so the
 * journal then waits behind one piece of a chunk or an archive, and not behind those of every lane
 * and partition.
 */
final class BackgroundTurns {
  /** A write that takes longer may hang, and must not hold up those to other files. */
  private static final long LONGEST_TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final Semaphore turn = new Semaphore(1, true);
  private volatile long takenAtNanos = System.nanoTime();

  void run(DiskCalls.Action write) throws IOException {
    boolean hasTurn = await();
    try {
      write.make();
    } finally {
      if (hasTurn) {
        takenAtNanos = System.nanoTime();
        turn.release();
      }
    }
  }

  private boolean await() throws InterruptedIOException {
    try {
      long leftNanos = 0;
      do {
        if (turn.tryAcquire(leftNanos, TimeUnit.NANOSECONDS)) {
          takenAtNanos = System.nanoTime();
          return true;
        }
        leftNanos = takenAtNanos + LONGEST_TURN_NANOS - System.nanoTime();
      } while (leftNanos > 0);
      return false;
    } catch (InterruptedException stopped) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }
}
