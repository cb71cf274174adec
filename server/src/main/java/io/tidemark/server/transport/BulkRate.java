package io.tidemark.server.transport;

import io.tidemark.time.Micros;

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

  private static final long FIRST_BYTES_PER_SECOND = 32 << 20;

  private long bytesPerSecond = FIRST_BYTES_PER_SECOND;
  private long lastQueueMicros;

  long bytesPerSecond() {
    return bytesPerSecond;
  }

  /** After a long rest, what once made it fall has probably passed. */
  void startAfresh() {
    bytesPerSecond = FIRST_BYTES_PER_SECOND;
    lastQueueMicros = 0;
  }

  /** Takes what was sent in the last period, and how much longer round trips take at its end. */
  void review(long sentBytesPerSecond, long queueMicros) {
    if (queueMicros > TARGET_QUEUE_MICROS) {
      // A queue that is already draining needs no second cut.
      if (queueMicros >= lastQueueMicros) {
        long usedBytesPerSecond = Math.min(bytesPerSecond, sentBytesPerSecond);
        bytesPerSecond = Math.max(bytesPerSecond / 4, usedBytesPerSecond * 2 / 3);
      }
    } else if (2 * sentBytesPerSecond > bytesPerSecond) {
      bytesPerSecond += bytesPerSecond / (2 * queueMicros < TARGET_QUEUE_MICROS ? 8 : 64);
    }
    bytesPerSecond = Math.max(MIN_BYTES_PER_SECOND, Math.min(MAX_BYTES_PER_SECOND, bytesPerSecond));
    lastQueueMicros = queueMicros;
  }
}
