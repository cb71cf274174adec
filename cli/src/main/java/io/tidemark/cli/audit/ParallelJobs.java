package io.tidemark.cli.audit;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;

/** Runs numbered jobs on several cores, and says now and then how far the work has come. */
final class ParallelJobs implements AutoCloseable {
  private static final long NANOS_BETWEEN_LINES = TimeUnit.SECONDS.toNanos(2);
  private static final long LEAST_HEAP_BYTES_PER_THREAD = 48 << 20;
  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

  static final int THREADS =
      (int)
          Math.max(
              1,
              Math.min(
                  Runtime.getRuntime().availableProcessors(),
                  HEAP_BYTES / LEAST_HEAP_BYTES_PER_THREAD));

  /** The most for jobs that read one lane each, and mostly wait for other machines. */
  static final int WAITING_THREADS = (int) Math.max(THREADS, HEAP_BYTES / (32 << 20));

  /** What one job may hold. */
  static final long BUDGET_BYTES = Math.min(512 << 20, HEAP_BYTES / 4 / THREADS);

  /** For requests that a job makes ahead of its need. They only wait, so they need no core. */
  static final Executor CALLS =
      Executors.newCachedThreadPool(
          task -> {
            Thread thread = new Thread(task, "history-call");
            thread.setDaemon(true);
            return thread;
          });

  interface Job<T> {
    T run(int number) throws IOException;
  }

  private final ExecutorService pool;
  private final Runnable sayProgress;
  private long lineAtNanos = System.nanoTime() + NANOS_BETWEEN_LINES;

  ParallelJobs(Runnable sayProgress) {
    this(THREADS, sayProgress);
  }

  ParallelJobs(int threads, Runnable sayProgress) {
    pool = Executors.newFixedThreadPool(threads);
    this.sayProgress = sayProgress;
  }

  <T> List<T> run(int count, Job<T> job) throws IOException {
    List<Future<T>> futures =
        IntStream.range(0, count).mapToObj(i -> pool.submit(() -> job.run(i))).toList();
    try {
      List<T> results = new ArrayList<>();
      while (results.size() < count) {
        try {
          results.add(
              futures
                  .get(results.size())
                  .get(lineAtNanos - System.nanoTime(), TimeUnit.NANOSECONDS));
        } catch (TimeoutException e) {
          lineAtNanos = System.nanoTime() + NANOS_BETWEEN_LINES;
          sayProgress.run();
        }
      }
      return results;
    } catch (ExecutionException e) {
      throw new IOException("The audit could not finish: " + e.getCause(), e.getCause());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("The audit was interrupted.");
    }
  }

  @Override
  public void close() {
    pool.shutdownNow();
  }
}
