package io.tidemark.bench.check;

import io.tidemark.result.ResultCursor;
import io.tidemark.result.Stage;

/** The eight numbers of one key's final result in one window. */
public record ResultFigures(
    long count,
    long sum,
    long sumLow,
    long sumHigh,
    long signals,
    long certain,
    long likely,
    long possible) {
  static ResultFigures of(ResultCursor result) {
    return new ResultFigures(
        result.count(),
        result.sum(),
        result.sumLow(),
        result.sumHigh(),
        result.signals(),
        result.certain(),
        result.likely(),
        result.possible());
  }

  /** The part that is final at a stage. */
  ResultFigures at(Stage stage) {
    return stage == Stage.FINAL
        ? this
        : new ResultFigures(count, sum, sumLow, sumHigh, signals, 0, 0, 0);
  }

  long events() {
    return count + signals;
  }
}
