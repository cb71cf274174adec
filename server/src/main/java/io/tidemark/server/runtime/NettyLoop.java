package io.tidemark.server.runtime;

import io.netty.util.concurrent.EventExecutor;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Loop;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** A {@link Loop} on one of Netty's threads, which would only log an exception and go on. */
public final class NettyLoop implements Loop {
  private final EventExecutor thread;
  private final HaltHandler halt;
  private volatile boolean stopped;

  public NettyLoop(EventExecutor thread, HaltHandler halt) {
    this.thread = thread;
    this.halt = halt;
  }

  @Override
  public long nowMicros() {
    return System.nanoTime() / 1_000;
  }

  @Override
  public void execute(Runnable task) {
    thread.execute(() -> run(task));
  }

  @Override
  public Cancellable schedule(long delayMicros, Runnable task) {
    Future<?> timer = thread.schedule(() -> run(task), delayMicros, TimeUnit.MICROSECONDS);
    return () -> timer.cancel(false);
  }

  /** Drops every task from now on. The thread goes on, for other nodes of the process. */
  public void stop() {
    stopped = true;
  }

  private void run(Runnable task) {
    try {
      if (!stopped) {
        task.run();
      }
    } catch (Throwable bug) {
      halt.halt("A task failed, so the node's state can't be believed.", bug);
    }
  }
}
