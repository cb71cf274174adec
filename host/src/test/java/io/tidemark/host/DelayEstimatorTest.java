package io.tidemark.host;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Ten messages a second, between two clocks that are an hour apart. */
class DelayEstimatorTest {
  private static final long OFFSET_MICROS = -3_600 * SECOND;

  private final DelayEstimator estimator = new DelayEstimator();
  private final SplittableRandom random = new SplittableRandom(1);
  private long nowMicros = -100 * SECOND;

  @BeforeEach
  void calm() {
    leastWaitAfter(20, elapsed -> 0);
  }

  @ParameterizedTest
  @ValueSource(longs = {15, 60, 145, 190, 2_000})
  void aLastingRiseCountsAtFirstAndIsForgottenWithinTenSeconds(long millis) {
    assertThat(leastWaitAfter(5, elapsed -> millis * MILLI)).isEqualTo(millis * MILLI);
    assertThat(leastWaitAfter(5, elapsed -> millis * MILLI)).isZero();
  }

  @Test
  void soIsOneWithJitter() {
    assertThat(leastWaitAfter(20, elapsed -> 150 * MILLI + random.nextLong(40 * MILLI)))
        .isLessThan(20 * MILLI);
  }

  @Test
  void aShorterRouteIsKnownAtOnceAndHidesNoQueue() {
    leastWaitAfter(12, elapsed -> 145 * MILLI);
    estimator.waitOf(OFFSET_MICROS, nowMicros);

    assertThat(leastWaitAfter(1, elapsed -> 100 * MILLI)).isEqualTo(100 * MILLI);
  }

  @Test
  void aQueueThatIsSteeredAndNeverEmptiesCountsInFullForAnHour() {
    LongUnaryOperator swinging = elapsed -> (long) ((250 + 10 * Math.sin(elapsed / 1e6)) * MILLI);

    assertThat(leastWaitAfter(3_600, swinging)).isGreaterThanOrEqualTo(240 * MILLI);
  }

  @Test
  void soDoesOneThatGrowsByAPercentOrDrainsFromNineSeconds() {
    assertThat(leastWaitAfter(40, elapsed -> elapsed / 100)).isGreaterThan(380 * MILLI);
    assertThat(leastWaitAfter(14, elapsed -> 9 * SECOND - elapsed / 2)).isGreaterThan(2 * SECOND);
  }

  @Test
  void whatWasHeldUpInASilenceHasWaited() {
    nowMicros += 60 * SECOND;

    assertThat(leastWaitAfter(2, elapsed -> SECOND)).isEqualTo(SECOND);
  }

  @Test
  void driftDoesNotAddUp() {
    assertThat(leastWaitAfter(3_600, elapsed -> elapsed / 2_000)).isLessThan(4 * MILLI);
  }

  /** Runs for so many seconds with that extra time, and gives the least wait of the last one. */
  private long leastWaitAfter(int seconds, LongUnaryOperator extraMicros) {
    long leastMicros = Long.MAX_VALUE;
    for (long elapsed = 0; elapsed < seconds * SECOND; elapsed += 100 * MILLI) {
      nowMicros += 100 * MILLI;
      long wait = estimator.waitOf(OFFSET_MICROS + extraMicros.applyAsLong(elapsed), nowMicros);
      leastMicros = elapsed < (seconds - 1) * SECOND ? leastMicros : Math.min(leastMicros, wait);
    }
    return leastMicros;
  }
}
