package io.tidemark.testkit.world;

import io.tidemark.time.Micros;

/**
 * What a link can carry, as under TCP: no more than its bandwidth, and no more than its window in
 * each round trip. Live messages leave in their order, so a small one waits behind a large one.
 * Bulk has windows of its own, and the bandwidth that live messages leave.
 */
public record LinkLimit(long bytesPerSecond, long windowBytes) {
  private static final int BULK_WINDOWS = 8;

  public LinkLimit {
    if (bytesPerSecond <= 0 || windowBytes <= 0) {
      throw new IllegalArgumentException(
          "A link of %d bytes a second with a window of %d bytes carries nothing."
              .formatted(bytesPerSecond, windowBytes));
    }
  }

  /** One direction of one link. Its times are fractional, since small messages add up. */
  final class Queue {
    private double wireFreeAtMicros;
    private double allAcknowledgedAtMicros;
    private double bulkSentAtMicros;
    private double bulkAcknowledgedAtMicros;

    long passBulk(long atMicros, long bytes, long roundTripMicros) {
      bulkSentAtMicros =
          Math.max(Math.max(bulkSentAtMicros, wireFreeAtMicros), (double) atMicros)
              + (double) bytes * Micros.SECOND / bytesPerSecond;
      bulkAcknowledgedAtMicros =
          Math.max(bulkAcknowledgedAtMicros, (double) atMicros)
              + (double) bytes * roundTripMicros / windowBytes / BULK_WINDOWS;
      return Math.round(Math.max(bulkSentAtMicros, bulkAcknowledgedAtMicros - roundTripMicros));
    }

    /** When the last byte leaves. An idle connection takes a whole window at once. */
    long pass(long atMicros, long bytes, long roundTripMicros) {
      if (bulkSentAtMicros > (double) atMicros) {
        bulkSentAtMicros += (double) bytes * Micros.SECOND / bytesPerSecond;
      }
      wireFreeAtMicros =
          Math.max(wireFreeAtMicros, (double) atMicros)
              + (double) bytes * Micros.SECOND / bytesPerSecond;
      allAcknowledgedAtMicros =
          Math.max(allAcknowledgedAtMicros, (double) atMicros)
              + (double) bytes * roundTripMicros / windowBytes;
      return Math.round(Math.max(wireFreeAtMicros, allAcknowledgedAtMicros - roundTripMicros));
    }
  }
}
