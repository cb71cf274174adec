package io.tidemark.server.runtime;

import io.tidemark.host.DiskUnavailableException;
import io.tidemark.host.Worker;
import io.tidemark.time.Loop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A {@link Worker} that borrows a thread only while it has jobs. */
public final class PoolWorker implements Worker {
  private final Queue<Runnable> jobs = new ConcurrentLinkedQueue<>();
  private final AtomicInteger unfinished = new AtomicInteger();
  private final String name;
  private final Executor pool;
  private final Loop replyOn;
  private final HaltHandler halt;

  public PoolWorker(String name, Executor pool, Loop replyOn, HaltHandler halt) {
    this.name = name;
    this.pool = pool;
    this.replyOn = replyOn;
    this.halt = halt;
  }

  @Override
  public <T> void submit(Job<T> job, Consumer<T> done) {
    jobs.add(() -> run(job, done));
    if (unfinished.getAndIncrement() == 0) {
      pool.execute(this::drain);
    }
  }

  private void drain() {
    try {
      do {
        jobs.remove().run();
      } while (unfinished.decrementAndGet() > 0);
    } catch (Throwable failure) {
      // The count stays above zero, so no later job runs.
      halt.halt("The " + name + " worker failed: " + failure, failure);
    }
  }

  private static <T> @Nullable T runUntilDone(Job<T> job) throws IOException {
    while (true) {
      try {
        return job.run();
      } catch (DiskUnavailableException e) {
        try {
          TimeUnit.MICROSECONDS.sleep(RETRY_MICROS);
        } catch (InterruptedException stopped) {
          Thread.currentThread().interrupt();
          throw e;
        }
      }
    }
  }

  private <T> void run(Job<T> job, Consumer<T> done) {
    try {
      T result = runUntilDone(job);
      replyOn.execute(() -> done.accept(result));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
