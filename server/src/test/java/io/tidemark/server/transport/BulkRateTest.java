package io.tidemark.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.time.Micros;
import java.util.SplittableRandom;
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
      long queueBeforeMicros = queuedBytes * Micros.SECOND / spareBytesPerSecond;
      queuedBytes += rate.bytesPerSecond() / REVIEWS_PER_SECOND;
      long bytes = Math.min(queuedBytes, spareBytesPerSecond / REVIEWS_PER_SECOND);
      queuedBytes -= bytes;
      carriedBytes += bytes;
      long queueMicros = queuedBytes * Micros.SECOND / spareBytesPerSecond;
      rate.observe(queueBeforeMicros);
      rate.observe(queueMicros);
      longestQueueMicros = Math.max(longestQueueMicros, queueMicros);
      rate.review(rate.bytesPerSecond(), () -> queueMicros);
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

  /** A third of the round trips are up to 60 ms late, whatever is sent. */
  @Test
  void delaysThatComeAndGoAreNoQueue() {
    SplittableRandom random = new SplittableRandom(1);
    for (int review = 0; review < 5 * REVIEWS_PER_SECOND; review++) {
      for (int tick = 0; tick < 20; tick++) {
        rate.observe(random.nextInt(3) == 0 ? random.nextLong(60 * Micros.MILLI) : Micros.MILLI);
      }
      rate.review(rate.bytesPerSecond(), () -> 60 * Micros.MILLI);
    }

    assertThat(rate.bytesPerSecond()).isEqualTo(BulkRate.MAX_BYTES_PER_SECOND);
  }

  /**
   * Each turn is then one packet on a path with a large MTU, and waits for the next or for 40 ms.
   */
  @Test
  void delayedAcknowledgementsDoNotKeepItAtItsFloor() {
    run(10, 1_000);
    for (int review = 0; review < 5 * REVIEWS_PER_SECOND; review++) {
      long nextTurnMicros = BulkRate.MIN_TURN_BYTES * Micros.SECOND / rate.bytesPerSecond();
      rate.observe(Math.min(40 * Micros.MILLI, nextTurnMicros));
      rate.review(rate.bytesPerSecond(), () -> 40 * Micros.MILLI);
    }

    assertThat(rate.bytesPerSecond()).isGreaterThan(32 << 20);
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
    rate.observe(0);
    rate.review(before / 10, () -> 0);

    assertThat(rate.bytesPerSecond()).isEqualTo(before);
  }
}
