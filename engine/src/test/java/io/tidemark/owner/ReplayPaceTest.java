package io.tidemark.owner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.tidemark.owner.ReplayPace.Urgency;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Loop;
import io.tidemark.time.Micros;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A speed is the seconds of the lanes that may be replayed in one second of real time. */
class ReplayPaceTest {
  private static final long FIRST_FRONTIER = 1_000 * Micros.SECOND;
  private static final long STEP_MICROS = 100 * Micros.MILLI;

  private final ManualClock clock = new ManualClock();
  private final ReplayPace pace = new ReplayPace(clock);
  private long frontier = FIRST_FRONTIER;

  @Test
  void theFirstThreeSecondsMayBeReadAtOnce() {
    assertThat(pace.limit(frontier, Urgency.USUAL)).isEqualTo(FIRST_FRONTIER + 3 * Micros.SECOND);
  }

  @ParameterizedTest
  @EnumSource
  void idleLanesAreReplayedAtTenTimesRealTime(Urgency urgency) {
    assertThat(speed(urgency, 0)).isCloseTo(10, within(0.001));
  }

  @ParameterizedTest
  @CsvSource({"YIELDING, 0.25", "USUAL, 2.5", "HIGH, 4"})
  void busyLanesAreReplayedAtTheUrgencysLeastSpeed(Urgency urgency, double least) {
    assertThat(speed(urgency, 100e6)).isCloseTo(least, within(0.001));
  }

  @ParameterizedTest
  @CsvSource({"YIELDING, 0.625", "USUAL, 5", "HIGH, 5"})
  void otherLanesAreReplayedAtTheUrgencysBytesPerSecond(Urgency urgency, double expected) {
    assertThat(speed(urgency, 8e6)).isCloseTo(expected, within(0.001));
  }

  @Test
  void aReplayOfBusyLanesThatFallsBehindSavesUpOnlyThreeSeconds() {
    readUpToTheLimit(Urgency.USUAL, 100e6);
    clock.now += 60 * Micros.SECOND;
    assertThat(pace.limit(frontier, Urgency.USUAL)).isEqualTo(frontier + 3 * Micros.SECOND);
  }

  /** Replays lanes that took so many bytes a second, and measures from after the first burst. */
  private double speed(Urgency urgency, double laneBytesPerSecond) {
    readUpToTheLimit(urgency, laneBytesPerSecond);
    long from = frontier;
    long startedAt = clock.now;
    for (int step = 0; step < 100; step++) {
      clock.now += STEP_MICROS;
      readUpToTheLimit(urgency, laneBytesPerSecond);
    }
    return (double) (frontier - from) / (clock.now - startedAt);
  }

  private void readUpToTheLimit(Urgency urgency, double laneBytesPerSecond) {
    long limit = pace.limit(frontier, urgency);
    pace.read((long) (laneBytesPerSecond * (limit - frontier) / Micros.SECOND));
    frontier = limit;
  }

  /** A loop that only tells the time. */
  private static final class ManualClock implements Loop {
    private long now;

    @Override
    public long now() {
      return now;
    }

    @Override
    public void execute(Runnable task) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Cancellable schedule(long delayMicros, Runnable task) {
      throw new UnsupportedOperationException();
    }
  }
}
