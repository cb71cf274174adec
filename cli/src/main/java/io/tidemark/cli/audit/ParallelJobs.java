package io.tidemark.cli.audit;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Runs numbered jobs on several cores, and says now and then how many are done. */
record ParallelJobs(int threads, Consumer<String> progress) {
  private static final long SECONDS_BETWEEN_LINES = 2;

  interface Job<T> {
    T run(int number) throws IOException;
  }

  /**
   * @param doing such as "Read %d of %d lanes"
   */
  <T> List<T> run(int count, String doing, Supplier<String> sofar, Job<T> job) throws IOException {
    ExecutorService pool = Executors.newFixedThreadPool(threads);
    try {
      List<Future<T>> futures =
          IntStream.range(0, count).mapToObj(i -> pool.submit(() -> job.run(i))).toList();
      pool.shutdown();
      boolean finished;
      do {
        finished = pool.awaitTermination(SECONDS_BETWEEN_LINES, TimeUnit.SECONDS);
        progress.accept(
            doing.formatted(futures.stream().filter(Future::isDone).count(), count)
                + ": "
                + sofar.get());
      } while (!finished);
      List<T> results = new ArrayList<>();
      for (Future<T> future : futures) {
        results.add(future.get());
      }
      return results;
    } catch (ExecutionException e) {
      throw new IOException("The audit could not finish: " + e.getCause(), e.getCause());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("The audit was interrupted.");
    } finally {
      pool.shutdownNow();
    }
  }
}
