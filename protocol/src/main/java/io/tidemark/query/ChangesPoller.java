package io.tidemark.query;

import io.tidemark.result.ResultBlock;
import io.tidemark.result.Stage;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Loop;
import io.tidemark.time.Micros;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** One partition's provisional results, for a {@link Subscription}. */
final class ChangesPoller {
  /** An owner that has no news says so within this time. */
  private static final long DUE_MICROS = Micros.SECOND + HedgedReads.HEDGE_MICROS;

  /**
   * Owners pace the answers to their own tokens. Any other ask is not repeated sooner than this.
   */
  private static final long PERIOD_MICROS = 50 * Micros.MILLI;

  private final Subscription subscription;
  private final HedgedReads reads;
  private final Loop loop;
  private final FinalsPoller finals;
  private final Deque<ResultBlock> undelivered = new ArrayDeque<>();
  private int owner;
  private long token;
  private long notBeforeMicros;
  private @Nullable Cancellable pending;

  ChangesPoller(Subscription subscription, HedgedReads reads, FinalsPoller finals) {
    this.subscription = subscription;
    this.reads = reads;
    this.loop = reads.loop();
    this.finals = finals;
  }

  void ask() {
    Query.Finals wanted = finals.query();
    var query =
        new Query.Changes(wanted.partition(), token, wanted.keys(), wanted.stage() == Stage.FINAL);
    notBeforeMicros = loop.nowMicros() + PERIOD_MICROS;
    pending = reads.follow(query, DUE_MICROS, answer -> onAnswer(query, answer));
  }

  private void onAnswer(Query.Changes query, Answer answer) {
    if (query.after(answer).filter(query::isComparableTo).isPresent()) {
      notBeforeMicros = loop.nowMicros();
    }
    pending = null;
    if (answer instanceof Answer.Changes changes) {
      owner = changes.owner();
      token = changes.token();
      undelivered.addAll(changes.blocks());
      subscription.countUndelivered(ResultBlock.bytesOf(changes.blocks()));
    }
    deliver();
    subscription.onAnswer();
  }

  void wake() {
    loop.execute(this::deliver);
  }

  private void deliver() {
    while (subscription.isFlowing() && !undelivered.isEmpty()) {
      ResultBlock block = undelivered.remove();
      subscription.countUndelivered(-block.memoryBytes());
      if (block.window() >= finals.nextMicros()
          && block.window() < subscription.endMicros()
          && block.stage().compareTo(finals.query().stage()) < 0) {
        subscription.listener().onProvisional(block, owner);
      }
    }
    if (subscription.isFlowing() && pending == null) {
      long pauseMicros = notBeforeMicros - loop.nowMicros();
      if (pauseMicros > 0) {
        pending = loop.schedule(pauseMicros, this::ask);
      } else {
        ask();
      }
    }
  }

  void cancel() {
    if (pending != null) {
      pending.cancel();
    }
  }
}
