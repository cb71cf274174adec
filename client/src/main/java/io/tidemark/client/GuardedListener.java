package io.tidemark.client;

import io.tidemark.query.Answer;
import io.tidemark.query.Subscription;
import io.tidemark.result.IncompleteSpan;
import io.tidemark.result.ProvisionalKeys;
import io.tidemark.result.ResultBlock;

/**
 * Keeps what a user's listener throws from unwinding the subscription before it has asked again,
 * and takes back the provisional results that no final replaces.
 */
record GuardedListener(
    Subscription.Listener listener, ProvisionalKeys<Integer> shown, Runnable afterEnd)
    implements Subscription.Listener {
  @Override
  public void onFinal(ResultBlock block, int owner) {
    shown.takeBackAllBut(block, this::show);
    ClientLoop.runSafely(() -> listener.onFinal(block, owner));
  }

  @Override
  public void onProvisional(ResultBlock block, int owner) {
    shown.add(block, owner);
    show(block, owner);
  }

  /** Zeros leave nothing to take back, and their window may have been marked incomplete already. */
  @Override
  public void onVanished(ResultBlock zeros, int owner) {
    show(zeros, owner);
  }

  private void show(ResultBlock block, int owner) {
    ClientLoop.runSafely(() -> listener.onProvisional(block, owner));
  }

  @Override
  public void onIncompleteWindows(int partition, IncompleteSpan windows) {
    shown.markIncomplete(windows);
    ClientLoop.runSafely(() -> listener.onIncompleteWindows(partition, windows));
  }

  @Override
  public void onIncomplete(ResultBlock block, int owner) {
    shown.takeBackAllBut(block, this::show);
    ClientLoop.runSafely(() -> listener.onIncomplete(block, owner));
  }

  @Override
  public void onCompleteBefore(long window) {
    shown.takeBackBefore(window, this::show);
    ClientLoop.runSafely(() -> listener.onCompleteBefore(window));
  }

  @Override
  public void onEnd(Answer why) {
    ClientLoop.runSafely(() -> listener.onEnd(why));
    afterEnd.run();
  }

  @Override
  public void onFinished() {
    ClientLoop.runSafely(listener::onFinished);
    afterEnd.run();
  }
}
