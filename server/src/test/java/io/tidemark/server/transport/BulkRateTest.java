package io.tidemark.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.time.Micros;
import org.junit.jupiter.api.Test;

class BulkRateTest {
  private static final int REVIEWS_PER_SECOND = 10;

  private final BulkRate rate = new BulkRate();
  private long queuedBytes;
  private long longestQueueMicros;
  private long carriedBytes;

  /** Bulk goes through a bottleneck that has this much to spare. */
  private void run(int seconds, long spareBytesPerSecond) {
    longestQueueMicros = carriedBytes = 0;
    for (int review = 0; review < seconds * REVIEWS_PER_SECOND; review++) {
      queuedBytes += rate.bytesPerSecond() / REVIEWS_PER_SECOND;
      long bytes = Math.min(queuedBytes, spareBytesPerSecond / REVIEWS_PER_SECOND);
      queuedBytes -= bytes;
      carriedBytes += bytes;
      long queueMicros = queuedBytes * Micros.SECOND / spareBytesPerSecond;
      longestQueueMicros = Math.max(longestQueueMicros, queueMicros);
      rate.review(rate.bytesPerSecond(), queueMicros);
    }
  }

  @Test
  void itFindsWhatIsLeftAndKeepsTheQueueShort() {
    for (long spareBytes : new long[] {100 << 20, 10 << 20, 60 << 20}) {
      run(10, spareBytes);
      run(30, spareBytes);

      assertThat(carriedBytes).isGreaterThan(30 * spareBytes * 3 / 4);
      assertThat(longestQueueMicros).isLessThan(3 * BulkRate.TARGET_QUEUE_MICROS);
    }
  }

  @Test
  void itStaysWithinItsBounds() {
    run(10, Long.MAX_VALUE);
    assertThat(rate.bytesPerSecond()).isEqualTo(BulkRate.MAX_BYTES_PER_SECOND);
    run(10, 1_000);
    assertThat(rate.bytesPerSecond()).isEqualTo(BulkRate.MIN_BYTES_PER_SECOND);
  }

  @Test
  void itDoesNotRiseWhileItIsNotUsed() {
    long before = rate.bytesPerSecond();
    rate.review(before / 10, 0);

    assertThat(rate.bytesPerSecond()).isEqualTo(before);
  }
}
