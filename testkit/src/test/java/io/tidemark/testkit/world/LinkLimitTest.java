package io.tidemark.testkit.world;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LinkLimitTest {
  private static final long ROUND_TRIP = 100 * MILLI;

  @Test
  void aWindowLeavesAtOnceAndEachFurtherOneARoundTripLater() {
    LinkLimit.Queue link = new LinkLimit(Long.MAX_VALUE, 1_000).new Queue();

    assertThat(link.pass(0, 1_000, ROUND_TRIP)).isZero();
    assertThat(link.pass(0, 3_000, ROUND_TRIP)).isEqualTo(3 * ROUND_TRIP);
    assertThat(link.pass(0, 10, ROUND_TRIP)).isEqualTo(3 * ROUND_TRIP + MILLI);
    assertThat(link.pass(SECOND, 1_000, ROUND_TRIP)).isEqualTo(SECOND);
  }

  @Test
  void bulkGetsWhatLiveMessagesLeave() {
    LinkLimit.Queue link = new LinkLimit(1_000_000, Long.MAX_VALUE).new Queue();

    assertThat(link.passBulk(0, 2_000_000, ROUND_TRIP)).isEqualTo(2 * SECOND);
    assertThat(link.pass(SECOND, 1_000, ROUND_TRIP)).isEqualTo(SECOND + MILLI);
    assertThat(link.passBulk(SECOND, 1_000, ROUND_TRIP)).isEqualTo(2 * SECOND + 2 * MILLI);
  }

  @Test
  void aSmallMessageWaitsBehindALargeOne() {
    LinkLimit.Queue link = new LinkLimit(1_000_000, Long.MAX_VALUE).new Queue();

    assertThat(link.pass(0, 2_000_000, ROUND_TRIP)).isEqualTo(2 * SECOND);
    assertThat(link.pass(SECOND, 1_000, ROUND_TRIP)).isEqualTo(2 * SECOND + MILLI);
  }
}
