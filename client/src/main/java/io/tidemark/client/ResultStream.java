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

  /** Complete before any later task runs on the loop. */
  private final CompletableFuture<Subscription> subscription;

  ResultStream(ClientLoop loop, Supplier<Subscription> starter) {
    this.loop = loop;
    this.subscription = CompletableFuture.supplyAsync(starter, loop::execute);
  }

  /** A paused stream asks for nothing, and loses nothing. */
  public void pause() {
    onLoop(() -> subscription.join().pause());
  }

  public void resume() {
    onLoop(() -> subscription.join().resume());
  }

  /** Where a later subscription can go on. Already complete when the listener calls it. */
  public CompletableFuture<Position> position() {
    return CompletableFuture.supplyAsync(() -> subscription.join().position(), this::onLoop);
  }

  @Override
  public void close() {
    onLoop(() -> subscription.join().cancel());
  }

  private void onLoop(Runnable task) {
    if (loop.isCurrent() && subscription.isDone()) {
      task.run();
    } else {
      loop.execute(task);
    }
  }
}
