package io.tidemark.result;

/**
 * One key in one window.
 *
 * @param stage how much of it is final
 * @param settled how much of it gets no more events. What is settled but not final is {@link
 *     Status#INCOMPLETE}
 */
public record Result(
    String key, long window, Stage stage, Totals totals, PairCounts pairs, Stage settled) {
  public Result {
    stage.requireWithin(settled);
  }

  /** One that no loss has touched. */
  public Result(String key, long window, Stage stage, Totals totals, PairCounts pairs) {
    this(key, window, stage, totals, pairs, stage);
  }

  public Status totalsStatus() {
    return Status.ofPart(Stage.TOTALS_FINAL, stage, settled);
  }

  public Status pairsStatus() {
    return Status.ofPart(Stage.FINAL, stage, settled);
  }

  /** The same, but incomplete in all that is settled beyond that stage. */
  public Result finalUpTo(Stage last) {
    return new Result(key, window, stage.orEarlier(last), totals, pairs, settled);
  }
}
