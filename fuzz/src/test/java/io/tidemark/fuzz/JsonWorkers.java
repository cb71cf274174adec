package io.tidemark.fuzz;

import io.tidemark.server.http.call.JsonExecutor;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadPoolExecutor;

/**
 * Lets a fuzzer wait for the HTTP server's threads, so that an input gets credit for their work.
 */
final class JsonWorkers {
  static {
    // With one thread, a job ends after all before it. A pool's own counts miss a job being taken.
    ThreadPoolExecutor pool = JsonExecutor.POOL;
    pool.setCorePoolSize(1);
    pool.setMaximumPoolSize(1);
  }

  private JsonWorkers() {}

  static void awaitIdle() {
    CompletableFuture.runAsync(() -> {}, JsonExecutor.POOL).join();
  }
}
