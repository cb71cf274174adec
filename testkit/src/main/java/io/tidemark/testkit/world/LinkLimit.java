package io.tidemark.testkit.world;

import io.tidemark.time.Micros;

/**
 * What one connection can carry, as under TCP: no more than its bandwidth, and no more than its
 * window in each round trip. Messages leave in their order, so a small one waits behind bulk.
 */
public record LinkLimit(long bytesPerSecond, long windowBytes) {
  public LinkLimit {
    if (bytesPerSecond <= 0 || windowBytes <= 0) {
      throw new IllegalArgumentException(
          "A link of %d bytes a second with a window of %d bytes carries nothing."
              .formatted(bytesPerSecond, windowBytes));
    }
  }

  /** One direction of one connection. Its times are fractional, since small messages add up. */
  final class Queue {
    private double wireFreeAtMicros;
    private double allAcknowledgedAtMicros;

    /** When the last byte leaves. An idle connection takes a whole window at once. */
    long pass(long atMicros, long bytes, long roundTripMicros) {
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
