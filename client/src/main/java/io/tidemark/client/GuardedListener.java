package io.tidemark.client;

import io.tidemark.query.Answer;
import io.tidemark.query.Position;
import io.tidemark.query.Subscription;
import io.tidemark.result.IncompleteSpan;
import io.tidemark.result.ProvisionalKeys;
import io.tidemark.result.ResultBlock;
import java.util.function.UnaryOperator;

/**
 * Ends the stream where a user's listener throws, so that nothing is skipped, and takes back the
 * provisional results that no final replaces.
 */
record GuardedListener(
    Subscription.Listener listener, ProvisionalKeys<Integer> shown, Closer stream)
    implements Subscription.Listener {
  interface Closer {
    /** Ends the stream at what that makes of its position. False if it was closed already. */
    boolean closeAt(UnaryOperator<Position> undo);
  }

  private static final System.Logger LOG = System.getLogger(GuardedListener.class.getName());

  /** Logs what a listener has thrown, and returns why its stream ends. */
  static Answer report(Throwable thrown) {
    LOG.log(System.Logger.Level.ERROR, "A listener has thrown, so its stream ends.", thrown);
    return new Answer.Invalid("The listener threw " + thrown);
  }

  @Override
  public void onFinal(ResultBlock block, int owner) {
    giveLast(block, () -> listener.onFinal(block, owner));
  }

  @Override
  public void onProvisional(ResultBlock block, int owner) {
    shown.add(block, owner);
    call(() -> listener.onProvisional(block, owner), UnaryOperator.identity());
  }

  /** Zeros leave nothing to take back, and their window may have been marked incomplete already. */
  @Override
  public void onVanished(ResultBlock zeros, int owner) {
    call(() -> listener.onProvisional(zeros, owner), UnaryOperator.identity());
  }

  @Override
  public void onIncompleteWindows(int partition, IncompleteSpan windows) {
    shown.markIncomplete(windows);
    call(
        () -> listener.onIncompleteWindows(partition, windows),
        reached -> reached.backTo(partition, windows.fromMicros()));
  }

  @Override
  public void onIncomplete(ResultBlock block, int owner) {
    giveLast(block, () -> listener.onIncomplete(block, owner));
  }

  private void giveLast(ResultBlock block, Runnable callback) {
    call(
        () -> {
          shown.takeBackAllBut(block, listener::onProvisional);
          callback.run();
        },
        reached -> reached.backTo(block.partition(), block.window()));
  }

  @Override
  public void onCompleteBefore(long window) {
    call(
        () -> {
          shown.takeBackBefore(window, listener::onProvisional);
          listener.onCompleteBefore(window);
        },
        UnaryOperator.identity());
  }

  private void call(Runnable callback, UnaryOperator<Position> undo) {
    try {
      callback.run();
    } catch (Throwable thrown) {
      // Kotlin and Scala let checked exceptions through.
      Answer why = report(thrown);
      if (stream.closeAt(undo)) {
        onEnd(why);
      }
    }
  }

  @Override
  public void onEnd(Answer why) {
    ClientLoop.runSafely(() -> listener.onEnd(why));
    stream.closeAt(UnaryOperator.identity());
  }

  @Override
  public void onFinished() {
    ClientLoop.runSafely(listener::onFinished);
    stream.closeAt(UnaryOperator.identity());
  }
}
