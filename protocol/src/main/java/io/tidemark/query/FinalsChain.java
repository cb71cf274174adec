package io.tidemark.query;

import io.tidemark.result.ResultBlock;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Loop;
import io.tidemark.time.Micros;
import java.util.ArrayDeque;
import java.util.Deque;

/** One partition's finals, for a {@link Subscription}: each answer says what to ask for next. */
final class FinalsChain {
  /** The first window may be about to end, however long windows are. */
  private static final long FIRST_PATIENCE = Micros.SECOND;

  private final Subscription subscription;
  private final Reads reads;
  private final Loop loop;
  private final long window;
  private final Deque<ResultBlock> undelivered = new ArrayDeque<>();
  private Query.Finals query;
  private int owner;
  private Cancellable asking;
  private long askedAt;

  /** When a window's final usually arrives: on the loop's clock, less the window's end. */
  private long usualLag = Micros.NEVER;

  /** Whether the last answer was waited for. If not, it was old, and says little of the next. */
  private boolean waited;

  FinalsChain(Subscription subscription, Reads reads, Query.Finals first) {
    this.subscription = subscription;
    this.reads = reads;
    this.loop = reads.loop();
    this.window = reads.layout().settings().window();
    this.query = first;
  }

  Query.Finals query() {
    return query;
  }

  /** The first window that has not been delivered. */
  long next() {
    return undelivered.isEmpty() ? query.from() : undelivered.peek().window();
  }

  void ask() {
    askedAt = loop.now();
    long dueIn =
        usualLag == Micros.NEVER
            ? Math.min(window, FIRST_PATIENCE)
            : usualLag + query.from() + window - askedAt;
    asking =
        reads.ask(
            query, Micros.NEVER, waited ? dueIn : Math.min(dueIn, Read.SLICE), this::onAnswer);
  }

  void askIfIdle() {
    if (asking == null && undelivered.isEmpty() && subscription.mayAskFor(query.from())) {
      ask();
    }
  }

  private void onAnswer(Answer answer) {
    asking = null;
    if (!(answer instanceof Answer.Blocks blocks)) {
      subscription.end(answer);
      return;
    }
    // Down at once and up slowly, so that one late window does not become the usual.
    long lag = loop.now() - blocks.next();
    usualLag = Math.min(lag, usualLag + (lag - usualLag) / 16);
    waited = loop.now() - askedAt > Read.SLICE;
    owner = blocks.owner();
    undelivered.addAll(blocks.blocks());
    subscription.countUndelivered(ResultBlock.bytesOf(blocks.blocks()));
    query = new Query.Finals(query.partition(), blocks.next(), query.stage(), query.keys());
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
      subscription.listener().onFinal(block, owner);
    }
    subscription.onProgress();
    askIfIdle();
  }

  void cancel() {
    if (asking != null) {
      asking.cancel();
    }
  }
}
