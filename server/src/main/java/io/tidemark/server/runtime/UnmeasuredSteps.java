package io.tidemark.server.runtime;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The steps of the system clock that chronyd's bound may lack. chronyd notices a jump of over 10 s,
 * and then has no estimate until it has measured anew. It learns of a smaller one only through its
 * measurements, minutes apart, and fits a line through old and new ones until it gives the old up.
 * See journal/bugs/seen-clock-step-is-forgotten.md.
 */
final class UnmeasuredSteps {
  /** After so many measurements, a source's estimate rests only on those since the step. */
  static final int MEASUREMENTS = 8;

  private static final class Step {
    final long micros;
    final Map<String, Integer> samplesBySource = new HashMap<>();
    int updates;
    boolean mayBeMeasured;

    Step(long micros) {
      this.micros = micros;
    }
  }

  private final Deque<Step> steps = new ArrayDeque<>();
  private ChronySources sources = ChronySources.UNKNOWN;

  /**
   * Takes two answers in a row, and how far the clock was stepped forward between them.
   *
   * @param sourcesAfter must be known if the clock was stepped, or while a step counts
   */
  void note(
      ChronyTracking before,
      long stepMicros,
      long elapsedMicros,
      ChronyTracking after,
      ChronySources sourcesAfter) {
    boolean hasMeasured = !after.measuredAt().equals(before.measuredAt());
    List<String> sampled = sourcesAfter.measuredSince(sources);
    sources = sourcesAfter.all().isEmpty() ? sources : sourcesAfter;
    for (Step step : steps) {
      step.updates += hasMeasured ? 1 : 0;
      sampled.forEach(name -> step.samplesBySource.merge(name, 1, Integer::sum));
      step.mayBeMeasured |= hasMeasured || !sampled.isEmpty();
    }
    steps.removeIf(step -> hasMeasured && isMeasured(step));

    // A step that chronyd makes leaves it that much less to correct.
    long ownMicros =
        before.slowMicros() - (hasMeasured ? after.foundAheadMicros() : 0) - after.slowMicros();
    long otherMicros =
        smaller(smaller(stepMicros, stepMicros - ownMicros), stepMicros - before.leapMicros());
    if (otherMicros != 0) {
      // A step that is taken back before any measurement has misled nobody.
      boolean mayBeMeasured =
          hasMeasured || sourcesAfter.mayHaveMeasuredWithin(elapsedMicros + Math.abs(stepMicros));
      boolean joinsLast = !steps.isEmpty() && !steps.getLast().mayBeMeasured && !mayBeMeasured;
      var step = new Step(otherMicros + (joinsLast ? steps.removeLast().micros : 0));
      step.mayBeMeasured = mayBeMeasured;
      steps.add(step);
    }
  }

  /** The sources take turns to update the estimate, so eight updates may be two for each. */
  private boolean isMeasured(Step step) {
    return step.updates >= MEASUREMENTS
        && sources.all().stream()
            .filter(ChronySources.Source::isInUse)
            .allMatch(
                source -> step.samplesBySource.getOrDefault(source.name(), 0) >= MEASUREMENTS);
  }

  /** For when chronyd has dropped all its samples. */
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
