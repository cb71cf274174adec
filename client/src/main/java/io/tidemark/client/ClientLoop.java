package io.tidemark.client;

import io.netty.channel.EventLoop;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Loop;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;

/** A client's one thread: a Netty event loop that runs its sockets, timers and callbacks. */
final class ClientLoop implements Loop {
  private static final System.Logger LOG = System.getLogger(TidemarkClient.class.getName());

  /** Sockets and timers get a turn after tasks have run this long. Netty's default is a second. */
  private static final long TASK_TURN_MILLIS = 1;

  private static final long PATIENCE_SECONDS = 5;

  // A lone loop has no group, whose shutdown would start a thread that delays the JVM's exit.
  private final EventLoop eventLoop =
      new SingleThreadIoEventLoop(
          /* parent= */ null,
          new DefaultThreadFactory("tidemark-client", /* daemon= */ true),
          NioIoHandler.newFactory(),
          /* maxPendingTasks= */ Integer.MAX_VALUE,
          RejectedExecutionHandlers.reject(),
          TASK_TURN_MILLIS);
  private final long startNanos = System.nanoTime();

  @Override
  public long nowMicros() {
    return TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - startNanos);
  }

  @Override
  public void execute(Runnable task) {
    try {
      eventLoop.execute(() -> runSafely(task));
    } catch (RejectedExecutionException stopped) {
      // A caller may race the client's close, or close a stream after it. Nothing is left to do.
    }
  }

  @Override
  public Cancellable schedule(long delayMicros, Runnable task) {
    Future<?> timer = eventLoop.schedule(() -> runSafely(task), delayMicros, TimeUnit.MICROSECONDS);
    return () -> timer.cancel(false);
  }

  boolean isCurrent() {
    return eventLoop.inEventLoop();
  }

  EventLoop eventLoop() {
    return eventLoop;
  }

  /** Any other thread may call it. It gives up on a callback that blocks. */
  void awaitPresentTask() {
    CountDownLatch ended = new CountDownLatch(1);
    try {
      eventLoop.execute(ended::countDown);
      if (!ended.await(PATIENCE_SECONDS, TimeUnit.SECONDS)) {
        LOG.log(System.Logger.Level.WARNING, "A callback blocks the client's thread.");
      }
    } catch (RejectedExecutionException stopped) {
      // It has been closed before.
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Closes the sockets and ends the thread, after the tasks given so far. */
  void stop() {
    eventLoop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
  }

  static void runSafely(Runnable task) {
    try {
      task.run();
    } catch (Throwable e) {
      LOG.log(System.Logger.Level.ERROR, "A callback on the client's thread failed.", e);
    }
  }
}
