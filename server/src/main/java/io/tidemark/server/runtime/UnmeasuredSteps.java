package io.tidemark.server.runtime;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The steps of the system clock that chronyd's bound may lack. chronyd notices a jump of over 10 s,
 * and then has no estimate until it has measured anew. It learns of a smaller one only through its
 * measurements, minutes apart, and fits a line through old and new ones until it gives the old up.
 * See journal/bugs/seen-clock-step-is-forgotten.md.
 */
final class UnmeasuredSteps {
  /** After so many measurements, chronyd's estimate rests only on those since the step. */
  static final int MEASUREMENTS = 8;

  /**
   * @param measured how many measurements had been seen by then
   */
  private record Step(long micros, long measured) {}

  private final Deque<Step> steps = new ArrayDeque<>();
  private long measured;

  /** Takes two answers in a row, and how far the clock was stepped forward between them. */
  void note(ChronyTracking before, long stepMicros, ChronyTracking after) {
    boolean hasMeasured = !after.measuredAt().equals(before.measuredAt());
    measured += hasMeasured ? 1 : 0;
    steps.removeIf(step -> measured - step.measured >= MEASUREMENTS);

    // A step that chronyd makes leaves it that much less to correct.
    long ownMicros =
        before.slowMicros() - (hasMeasured ? after.foundAheadMicros() : 0) - after.slowMicros();
    long otherMicros =
        smaller(smaller(stepMicros, stepMicros - ownMicros), stepMicros - before.leapMicros());
    if (otherMicros != 0) {
      // A step that is taken back before any measurement has misled nobody.
      boolean joinsLast = !steps.isEmpty() && steps.getLast().measured == measured;
      steps.add(new Step(otherMicros + (joinsLast ? steps.removeLast().micros : 0), measured));
    }
  }

  /** For when chronyd has had no estimate. */
  void forget() {
    steps.clear();
  }

  /** How much further than chronyd believes the clock may be off. */
  long micros() {
    return steps.stream().mapToLong(step -> Math.abs(step.micros)).sum();
  }

  private static long smaller(long one, long other) {
    return Math.abs(one) <= Math.abs(other) ? one : other;
  }
}
