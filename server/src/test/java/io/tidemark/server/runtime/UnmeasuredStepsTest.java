package io.tidemark.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class UnmeasuredStepsTest {
  private static final long STEP = 50_000;

  private final UnmeasuredSteps steps = new UnmeasuredSteps();
  private ChronyTracking last = tracking(0, 0, 0, 0);

  @Test
  void aStepCountsUntilChronydHasMeasuredOftenEnough() {
    poll(-STEP, tracking(0, 0, 0, 0));
    for (int measurement = 0; measurement < UnmeasuredSteps.MEASUREMENTS; measurement++) {
      for (int poll = 0; poll < 64; poll++) {
        poll(0, tracking(measurement, 0, 0, 0));
        assertThat(steps.micros()).isEqualTo(STEP);
      }
    }

    poll(0, tracking(UnmeasuredSteps.MEASUREMENTS, STEP, 0, 0));

    assertThat(steps.micros()).isZero();
  }

  @Test
  void aStepThatIsTakenBackCountsOnlyIfChronydHasMeasuredInBetween() {
    poll(STEP, last);
    poll(-STEP, last);
    assertThat(steps.micros()).isZero();

    poll(STEP, last);
    poll(0, tracking(1, -STEP / 2, STEP / 2, 0));
    poll(-STEP, last);
    assertThat(steps.micros()).isEqualTo(2 * STEP);
  }

  @Test
  void chronydsOwnStepsAreInItsBound() {
    // It finds the clock behind, and steps at once.
    poll(STEP, tracking(1, 0, -STEP, 0));
    // It begins to slew, and is then told to step.
    poll(0, tracking(2, STEP, -STEP, 0));
    poll(STEP, tracking(2, 0, -STEP, 0));

    assertThat(steps.micros()).isZero();
  }

  @Test
  void anAnnouncedLeapSecondIsNoError() {
    poll(0, tracking(1, 0, 0, -1_000_000));
    poll(-1_000_000, tracking(1, 0, 0, 0));

    assertThat(steps.micros()).isZero();
  }

  @Test
  void sourcesThatTakeTurnsMustEachHaveMeasuredOftenEnough() {
    poll(-STEP, last, sources(60, 45, 30, 15));
    int turns = 4 * UnmeasuredSteps.MEASUREMENTS;
    for (int turn = 0; turn < turns; turn++) {
      assertThat(steps.micros()).as("before turn %d", turn).isEqualTo(STEP);
      int now = turn;
      int[] ages = IntStream.range(0, 4).map(one -> 1 + 16 * Math.floorMod(now - one, 4)).toArray();
      poll(0, tracking(turn + 1, 0, 0, 0), sources(ages));
    }

    assertThat(steps.micros()).isZero();
  }

  @Test
  void aStepThatWasMeasuredWithinItsOwnPollCanNotBeTakenBack() {
    poll(STEP, tracking(1, -STEP / 2, STEP / 2, 0));
    poll(-STEP, last);

    assertThat(steps.micros()).isEqualTo(2 * STEP);
  }

  @Test
  void norCanOneThatASourceHasMeasuredWithoutAnUpdate() {
    poll(STEP, last, sources(10, 60));
    poll(0, last, sources(14, 0));
    poll(-STEP, last, sources(24, 10));

    assertThat(steps.micros()).isEqualTo(2 * STEP);
  }

  /** After those that are in use comes one that has never answered. */
  private static ChronySources sources(int... ages) {
    return ChronySources.parse(
        IntStream.range(0, ages.length)
            .mapToObj(one -> "^,+,192.0.2.%d,1,6,377,%d,0.0,0.0,0.001\n".formatted(one, ages[one]))
            .collect(Collectors.joining("", "", "^,?,192.0.2.9,0,6,0,4294967295,0.0,0.0,0.0")));
  }

  private void poll(long stepMicros, ChronyTracking next) {
    poll(stepMicros, next, ChronySources.UNKNOWN);
  }

  private void poll(long stepMicros, ChronyTracking next, ChronySources sources) {
    steps.note(last, stepMicros, 1_000_000, next, sources);
    last = next;
  }

  private static ChronyTracking tracking(int measurement, long slow, long foundAhead, long leap) {
    return new ChronyTracking("at " + measurement, slow, foundAhead, leap, Math.abs(slow), false);
  }
}
