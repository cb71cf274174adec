package io.tidemark.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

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

  private void poll(long stepMicros, ChronyTracking next) {
    steps.note(last, stepMicros, next);
    last = next;
  }

  private static ChronyTracking tracking(int measurement, long slow, long foundAhead, long leap) {
    return new ChronyTracking("at " + measurement, slow, foundAhead, leap, Math.abs(slow), false);
  }
}
