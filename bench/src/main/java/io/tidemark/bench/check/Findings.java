package io.tidemark.bench.check;

import org.HdrHistogram.Histogram;

/** What the check learned on its way, apart from failures. */
public record Findings(Counts counts, Histogram authorizationFinal, Histogram provisional) {
  /**
   * @param eventsWithTruth those in windows where true times are known and no clock was at fault;
   *     {@code misfiled} and {@code truePairs} are counted only there
   */
  public record Counts(
      long results,
      long events,
      long straddling,
      long possiblePairs,
      long eventsWithTruth,
      long misfiled,
      long truePairs) {
    static final Counts NONE = new Counts(0, 0, 0, 0, 0, 0, 0);

    Counts plus(Counts other) {
      return new Counts(
          results + other.results,
          events + other.events,
          straddling + other.straddling,
          possiblePairs + other.possiblePairs,
          eventsWithTruth + other.eventsWithTruth,
          misfiled + other.misfiled,
          truePairs + other.truePairs);
    }
  }
}
