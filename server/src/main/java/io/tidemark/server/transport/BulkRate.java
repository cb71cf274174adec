package io.tidemark.server.transport;

import io.tidemark.time.Micros;
import java.util.function.LongSupplier;

/**
 * How fast a node may send bulk, to all peers together. As in LEDBAT, it rises while no queue shows
 * in the network, and falls as soon as one does, which is long before TCP would yield.
 */
final class BulkRate {
  /** Round trips may rise by this much. */
  static final long TARGET_QUEUE_MICROS = 25 * Micros.MILLI;

  /** A copy must end even on a path that others keep full. */
  static final long MIN_BYTES_PER_SECOND = 256 << 10;

  /** The node's loop writes and encrypts it, and must have most of its time for live messages. */
  static final long MAX_BYTES_PER_SECOND = 256 << 20;

  /** Smaller turns would be mostly headers. */
  static final int MIN_TURN_BYTES = 16 << 10;

  private static final long FIRST_BYTES_PER_SECOND = 32 << 20;

  private long bytesPerSecond = FIRST_BYTES_PER_SECOND;
  private long lastQueueMicros;
  private long newestQueueMicros;
  private long leastQueueMicros = Long.MAX_VALUE;

  long bytesPerSecond() {
    return bytesPerSecond;
  }

  /** After a long rest, what once made it fall has probably passed. */
  void startAfresh() {
    bytesPerSecond = FIRST_BYTES_PER_SECOND;
    lastQueueMicros = 0;
  }

  /**
   * Takes how much longer round trips take just now. It falls only if they did so throughout a
   * period: a queue that bulk has built stands, and the delays of a machine that is short of its
   * cores come and go.
   */
  void observe(long queueMicros) {
    // A lone packet is acknowledged with the next. At a low rate that looks like a queue.
    long betweenTurnsMicros = 2L * MIN_TURN_BYTES * Micros.SECOND / bytesPerSecond;
    long ownMicros = Math.min(TcpState.DELAYED_ACK_MICROS, betweenTurnsMicros);
    newestQueueMicros = Math.max(0, queueMicros - ownMicros);
    leastQueueMicros = Math.min(leastQueueMicros, newestQueueMicros);
  }

  /**
   * Ends a period, in which so much was sent. A long queue counts only as far as live connections
   * have it too.
   */
  void review(long sentBytesPerSecond, LongSupplier liveQueueMicros) {
    long queueMicros = newestQueueMicros;
    if (queueMicros > TARGET_QUEUE_MICROS) {
      queueMicros = Math.min(queueMicros, liveQueueMicros.getAsLong());
    }
    boolean hasStood = leastQueueMicros > TARGET_QUEUE_MICROS / 2;
    skipPeriod();
    if (queueMicros > TARGET_QUEUE_MICROS) {
      // A queue that will have drained within a second needs no second cut.
      if (hasStood && queueMicros - TARGET_QUEUE_MICROS > 10 * (lastQueueMicros - queueMicros)) {
        long usedBytesPerSecond = Math.min(bytesPerSecond, sentBytesPerSecond);
        bytesPerSecond = Math.max(bytesPerSecond / 4, usedBytesPerSecond * 2 / 3);
      }
    } else if (2 * sentBytesPerSecond > bytesPerSecond) {
      bytesPerSecond += bytesPerSecond / (2 * queueMicros < TARGET_QUEUE_MICROS ? 8 : 64);
    }
    bytesPerSecond = Math.max(MIN_BYTES_PER_SECOND, Math.min(MAX_BYTES_PER_SECOND, bytesPerSecond));
    lastQueueMicros = queueMicros;
  }

  /** Ends a period that tells nothing. */
  void skipPeriod() {
    leastQueueMicros = Long.MAX_VALUE;
  }
}
