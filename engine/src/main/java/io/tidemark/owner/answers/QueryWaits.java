package io.tidemark.owner.answers;

import io.tidemark.host.ThresholdWaiters;
import io.tidemark.owner.state.PartitionView;
import io.tidemark.owner.state.ShardContext;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Where questions sleep until their answers are final, or may have changed. One that sleeps on a
 * timer or a {@link ThresholdWaiters} costs nothing meanwhile.
 */
final class QueryWaits {
  /**
   * What one idle poll, and each row that it reads, add to the pause between the rechecks of its
   * queue's idle polls. Both are over ten times what the work takes.
   */
  private static final long RECHECK_MICROS_PER_POLL = 50;

  private static final long RECHECK_MICROS_PER_ROW = 1;

  final ThresholdWaiters frontier;
  final ThresholdWaiters totalsFinalBefore;
  final ThresholdWaiters finalBefore;
  final ThresholdWaiters version;

  private final ShardContext context;
  private final QueryTurns turns;
  private final Consumer<PendingQuery> attempt;

  QueryWaits(
      ShardContext context, PartitionView state, QueryTurns turns, Consumer<PendingQuery> attempt) {
    this.context = context;
    this.turns = turns;
    this.attempt = attempt;
    frontier = new ThresholdWaiters(state::frontier);
    totalsFinalBefore = new ThresholdWaiters(state::totalsFinalBeforeMicros);
    finalBefore = new ThresholdWaiters(state::finalBeforeMicros);
    version = new ThresholdWaiters(state::version);
  }

  /** Queues the questions whose watermarks have been reached, and looks at no others. */
  void wake() {
    totalsFinalBefore.release();
    finalBefore.release();
    frontier.release();
    version.release();
  }

  /**
   * For a question whose answer is not final. Returns true if {@code sleep} has put it to sleep, or
   * it was turned away; false if it is to be answered with what there is.
   */
  private boolean putOff(PendingQuery pending, Runnable sleep) {
    if (!pending.ownerIsCurrent) {
      pending.answer(PendingQueries.CATCHING_UP);
    } else if (pending.waitIsOver) {
      return false;
    } else {
      sleep.run();
    }
    return true;
  }

  boolean putOffUntil(PendingQuery pending, ThresholdWaiters mark, long threshold) {
    return putOff(pending, () -> sleepUntil(pending, mark, threshold));
  }

  boolean putOffIdle(
      PendingQuery pending, ThresholdWaiters mark, long seen, BooleanSupplier hasNews) {
    return putOff(pending, () -> sleepIdleUntil(pending, mark, seen, hasNews));
  }

  private void sleepUntil(PendingQuery pending, ThresholdWaiters mark, long threshold) {
    if (mark.value() >= threshold) {
      turns.enqueue(pending);
    } else {
      pending.sleep = mark.await(threshold, () -> turns.enqueue(pending));
    }
  }

  void sleepFor(PendingQuery pending, long pauseMicros) {
    pending.sleep = context.loop.schedule(pauseMicros, () -> turns.enqueue(pending));
  }

  /**
   * For an idle poll: one that waits for some event, and so has to look again after any. It sleeps
   * for a pause, and then until the mark has passed {@code seen}. The pause grows with all that its
   * queue's idle polls read, so the work that a token's polls cause in a second has a fixed bound.
   *
   * @param rows how many rows it reads each time
   */
  void sleepIdle(PendingQuery pending, long rows, ThresholdWaiters mark, long seen) {
    pending.recheckMicros = RECHECK_MICROS_PER_POLL + rows * RECHECK_MICROS_PER_ROW;
    pending.queue().recheckRoundMicros += pending.recheckMicros;
    pending.sleep =
        context.loop.schedule(
            pending.queue().recheckRoundMicros, () -> sleepUntil(pending, mark, seen + 1));
  }

  /** Like {@link #sleepIdle}, but with a cheap test of whether a full attempt is worthwhile. */
  private void sleepIdleUntil(
      PendingQuery pending, ThresholdWaiters mark, long seen, BooleanSupplier hasNews) {
    pending.recheck =
        () -> {
          if (hasNews.getAsBoolean()) {
            attempt.accept(pending);
          } else {
            sleepIdleUntil(pending, mark, mark.value(), hasNews);
          }
        };
    sleepIdle(pending, 0, mark, seen);
  }
}
