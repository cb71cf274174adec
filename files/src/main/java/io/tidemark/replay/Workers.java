package io.tidemark.replay;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;

/** A replay's threads. Whoever waits for them shows how far the present stage has come. */
final class Workers implements AutoCloseable {
  interface Task {
    /** No two tasks with the same {@code thread} run at once. */
    void run(int thread, int task) throws IOException;
  }

  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final int threads;
  private final ExecutorService pool;
  private final Replay.Progress progress;
  private final LongAdder done = new LongAdder();
  private String stage = "";
  private long total;
  private long shownNanos = System.nanoTime();

  Workers(int threads, Replay.Progress progress) {
    this.threads = threads;
    this.progress = progress;
    pool = Executors.newFixedThreadPool(threads);
  }

  void begin(String stage, long total) {
    this.stage = stage;
    this.total = total;
    done.reset();
    progress.show(stage, 0, total);
  }

  /** Any thread may call this. */
  void advance(long amount) {
    done.add(amount);
  }

  /** Runs all tasks, or until one has failed. */
  void run(int tasks, Task task) throws IOException {
    AtomicInteger next = new AtomicInteger();
    List<Future<Integer>> running = new ArrayList<>();
    while (running.size() < threads) {
      int thread = running.size();
      running.add(
          submit(
              () -> {
                try {
                  for (int mine; (mine = next.getAndIncrement()) < tasks; ) {
                    task.run(thread, mine);
                  }
                  return thread;
                } finally {
                  next.set(tasks);
                }
              }));
    }
    for (Future<Integer> each : running) {
      await(each);
    }
  }

  <T> Future<T> submit(Callable<T> job) {
    return pool.submit(job);
  }

  /** Returns what the job did, or throws what it threw. */
  <T> T await(Future<T> job) throws IOException {
    while (true) {
      if (System.nanoTime() - shownNanos >= TICK_NANOS) {
        shownNanos = System.nanoTime();
        progress.show(stage, done.sum(), total);
      }
      try {
        return job.get(TICK_NANOS, TimeUnit.NANOSECONDS);
      } catch (TimeoutException e) {
        // It is time to show progress again.
      } catch (ExecutionException e) {
        if (e.getCause() instanceof RuntimeException unchecked) {
          throw unchecked;
        } else if (e.getCause() instanceof Error error) {
          throw error;
        }
        throw e.getCause() instanceof IOException failure ? failure : new IOException(e);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("The replay was interrupted.");
      }
    }
  }

  /** Waits for the threads, so that none writes to the scratch folder while it is deleted. */
  @Override
  public void close() {
    pool.shutdownNow();
    try {
      pool.awaitTermination(1, TimeUnit.DAYS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
