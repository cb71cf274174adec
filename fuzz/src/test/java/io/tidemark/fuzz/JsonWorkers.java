package io.tidemark.fuzz;

import io.tidemark.server.http.call.Workers;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.locks.LockSupport;

/**
 * Lets a fuzzer wait for the HTTP server's threads, so that an input gets credit for their work.
 */
public final class JsonWorkers {
  private JsonWorkers() {}

  public static void awaitIdle() {
    ThreadPoolExecutor pool = (ThreadPoolExecutor) Workers.POOL;
    while (pool.getCompletedTaskCount() < pool.getTaskCount()) {
      LockSupport.parkNanos(20_000);
    }
  }
}
