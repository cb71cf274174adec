package io.tidemark.bench.check;

/**
 * An event as it should count.
 *
 * @param device 0 unless devices are matched
 * @param trueTimeMicros when it really arrived, or the stamp's midpoint where that is not known
 */
record CountedEvent(
    long serial,
    boolean isSignal,
    int amount,
    int device,
    long earliest,
    long latest,
    long trueTimeMicros) {
  long midpointMicros() {
    return Math.floorDiv(earliest + latest, 2);
  }
}
