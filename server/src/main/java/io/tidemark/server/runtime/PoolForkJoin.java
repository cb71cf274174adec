package io.tidemark.server.runtime;

import io.tidemark.host.ForkJoin;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A {@link ForkJoin} on a pool of threads. Each thread takes the next part that nobody has begun.
 * So the caller never waits for a thread that has yet to get a core, and on a full machine it does
 * all parts itself.
 */
final class PoolForkJoin implements ForkJoin {
  /**
   * The last parts mostly end within this, so the caller stays awake for it. On a virtual machine a
   * core that goes idle may not be given back for milliseconds.
   */
  private static final long SPIN_NANOS = 500_000;

  private final int threads;
  private final Executor pool;

  /** {@code threads} includes the caller. */
  PoolForkJoin(int threads, Executor pool) {
    this.threads = threads;
    this.pool = pool;
  }

  @Override
  public int threads() {
    return threads;
  }

  @Override
  public void run(int parts, IntConsumer part) {
    Fork fork = new Fork(parts, part);
    try {
      for (int others = Math.min(parts, threads) - 1; others > 0; others--) {
        pool.execute(fork);
      }
    } catch (RejectedExecutionException closed) {
      // The caller does what is left.
    }
    fork.run();
    fork.join();
  }

  private static final class Fork implements Runnable {
    private final int parts;
    private final IntConsumer part;
    private final AtomicInteger next = new AtomicInteger();
    private final AtomicInteger ended = new AtomicInteger();
    private final Semaphore over = new Semaphore(0);
    private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();

    Fork(int parts, IntConsumer part) {
      this.parts = parts;
      this.part = part;
    }

    @Override
    public void run() {
      for (int number = next.getAndIncrement(); number < parts; number = next.getAndIncrement()) {
        try {
          part.accept(number);
        } catch (RuntimeException | Error thrown) {
          failure.compareAndSet(null, thrown);
        } finally {
          if (ended.incrementAndGet() == parts) {
            over.release();
          }
        }
      }
    }

    void join() {
      long startNanos = System.nanoTime();
      while (ended.get() < parts && System.nanoTime() - startNanos < SPIN_NANOS) {
        Thread.onSpinWait();
      }
      if (ended.get() < parts) {
        over.acquireUninterruptibly();
      }
      Throwable thrown = failure.get();
      if (thrown instanceof RuntimeException exception) {
        throw exception;
      } else if (thrown instanceof Error error) {
        throw error;
      }
    }
  }
}
