package io.tidemark.bench.check;

import org.HdrHistogram.Histogram;

/** What the check learned on its way, apart from failures. */
public record CheckStatistics(
    Counts counts,
    Histogram authorizationFinal,
    Histogram provisional,
    Stamps stamps,
    Alerts alerts,
    MissedPairs missedPairs) {
  /** Of the alerts that came, those of {@code keys} sampled keys were {@code checked}. */
  public record Alerts(long received, long checked, long keys) {}

  /**
   * The stamps of the measured period, in microseconds.
   *
   * @param slowestClock how far the most trailing {@code earliest} is behind the true time, in the
   *     median second; NaN if true times are not known
   */
  public record Stamps(Histogram widths, double slowestClock) {}

  /**
   * What the check has counted.
   *
   * @param eventsWithTruth those in windows where true times are known and no clock was at fault;
   *     {@code misfiled} and the counts after it are counted only there
   */
  public record Counts(
      long results,
      long events,
      long straddling,
      long possiblePairs,
      long eventsWithTruth,
      long misfiled,
      long truePairs,
      long possibleWithTruth,
      long certainWithTruth) {
    static final Counts NONE = new Counts(0, 0, 0, 0, 0, 0, 0, 0, 0);

    Counts plus(Counts other) {
      return new Counts(
          results + other.results,
          events + other.events,
          straddling + other.straddling,
          possiblePairs + other.possiblePairs,
          eventsWithTruth + other.eventsWithTruth,
          misfiled + other.misfiled,
          truePairs + other.truePairs,
          possibleWithTruth + other.possibleWithTruth,
          certainWithTruth + other.certainWithTruth);
    }
  }
}
