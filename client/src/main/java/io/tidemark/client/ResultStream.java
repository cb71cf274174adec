package io.tidemark.client;

import io.tidemark.query.Position;
import io.tidemark.query.Subscription;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * A running subscription. Any thread may call it: from its listener a call takes effect at once,
 * and from elsewhere a moment later.
 */
public final class ResultStream implements AutoCloseable {
  private final ClientLoop loop;
  private Subscription subscription;

  ResultStream(ClientLoop loop, Supplier<Subscription> starter) {
    this.loop = loop;
    loop.execute(() -> subscription = starter.get());
  }

  /** A paused stream asks for nothing, and loses nothing. */
  public void pause() {
    onLoop(() -> subscription.pause());
  }

  public void resume() {
    onLoop(() -> subscription.resume());
  }

  /** Where a later subscription can go on. Already complete when the listener calls it. */
  public CompletableFuture<Position> position() {
    return CompletableFuture.supplyAsync(() -> subscription.position(), this::onLoop);
  }

  @Override
  public void close() {
    onLoop(() -> subscription.cancel());
  }

  private void onLoop(Runnable task) {
    if (loop.isCurrent() && subscription != null) {
      task.run();
    } else {
      loop.execute(task);
    }
  }
}
