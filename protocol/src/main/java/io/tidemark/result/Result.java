package io.tidemark.result;

import io.tidemark.time.Micros;

/**
 * One key in one window.
 *
 * @param stage how much of it is final
 * @param settled how much of it gets no more events. What is settled but not final is {@link
 *     Status#INCOMPLETE}
 * @param completeBeforeMicros the frontier of the owner that computed it: every event with a lower
 *     {@code earliest} is included. One far in the past shows an owner that is cut off or behind,
 *     or a stall. It is 0 if unknown, and {@link Micros#NEVER} if no part is provisional
 */
public record Result(
    String key,
    long window,
    Stage stage,
    Totals totals,
    PairCounts pairs,
    Stage settled,
    long completeBeforeMicros) {
  public Result {
    stage.requireWithin(settled);
    completeBeforeMicros = settled == Stage.FINAL ? Micros.NEVER : completeBeforeMicros;
  }

  /** One that no loss has touched. */
  public Result(String key, long window, Stage stage, Totals totals, PairCounts pairs) {
    this(key, window, stage, totals, pairs, stage, 0);
  }

  public Status totalsStatus() {
    return Status.ofPart(Stage.TOTALS_FINAL, stage, settled);
  }

  public Status pairsStatus() {
    return Status.ofPart(Stage.FINAL, stage, settled);
  }

  /** The same, but incomplete in all that is settled beyond that stage. */
  public Result finalUpTo(Stage last) {
    return new Result(
        key, window, stage.orEarlier(last), totals, pairs, settled, completeBeforeMicros);
  }

  /** The same, as computed at that frontier. */
  public Result completeBefore(long frontierMicros) {
    return new Result(key, window, stage, totals, pairs, settled, frontierMicros);
  }
}
