package io.tidemark.client;

import io.tidemark.query.Position;
import io.tidemark.query.Subscription;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * A running subscription. Any thread may call it: from its listener a call takes effect at once,
 * and from elsewhere a moment later.
 */
public final class ResultStream implements AutoCloseable {
  private final ClientLoop loop;

  /** Complete before any later task runs on the loop. */
  private final CompletableFuture<Subscription> subscription;

  /** Complete once the stream is closed or has ended, so it needs the loop no more. */
  private final CompletableFuture<Position> lastPosition = new CompletableFuture<>();

  /** {@code starter} is given what the subscription must call when it ends by itself. */
  ResultStream(ClientLoop loop, Function<GuardedListener.Closer, Subscription> starter) {
    this.loop = loop;
    this.subscription =
        CompletableFuture.supplyAsync(() -> starter.apply(this::closeAt), loop::execute);
  }

  void whenOver(Runnable task) {
    lastPosition.whenComplete((position, failure) -> task.run());
  }

  /** A paused stream asks for nothing, and loses nothing. */
  public void pause() {
    onLoop(() -> subscription.join().pause());
  }

  public void resume() {
    onLoop(() -> subscription.join().resume());
  }

  /**
   * Where a later subscription can go on, also once the stream or its client is closed. Already
   * complete when the listener calls it.
   */
  public CompletableFuture<Position> position() {
    return lastPosition.applyToEither(
        CompletableFuture.supplyAsync(() -> subscription.join().position(), this::onLoop),
        position -> position);
  }

  @Override
  public void close() {
    onLoop(() -> closeAt(UnaryOperator.identity()));
  }

  private boolean closeAt(UnaryOperator<Position> undo) {
    if (lastPosition.isDone()) {
      // A listener may close its stream first, and then throw.
      lastPosition.thenApply(undo).thenAccept(lastPosition::obtrudeValue);
      return false;
    }
    lastPosition.completeAsync(
        () -> {
          subscription.join().cancel();
          return undo.apply(subscription.join().position());
        },
        Runnable::run);
    return true;
  }

  private void onLoop(Runnable task) {
    if (loop.isCurrent() && subscription.isDone()) {
      task.run();
    } else {
      loop.execute(task);
    }
  }
}
