package io.tidemark.server.http.call;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** The threads that parse and render large bodies, so that no node's loop waits for JSON. */
public final class JsonExecutor {
  /** Each takes millions of events a second. The other cores are left to save and count them. */
  private static final int THREADS = Math.max(2, Runtime.getRuntime().availableProcessors() / 2);

  /** For jobs that hold little. One that holds a body or an answer goes through {@link #of}. */
  public static final ThreadPoolExecutor POOL =
      new ThreadPoolExecutor(
          THREADS,
          THREADS,
          0,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          new DefaultThreadFactory("http-json", true));

  private static final int SMALL_BYTES = 8 << 10;

  private JsonExecutor() {}

  /** Drops a job that still waits when its call is over, since nobody pays for it any more. */
  public static Executor of(HttpCall call) {
    return job -> {
      POOL.execute(job);
      call.whenOver(() -> POOL.remove(job));
    };
  }

  /** Handing over a small job would cost more than doing it. */
  public static Executor forBody(HttpCall call) {
    return call.body().length() <= SMALL_BYTES ? Runnable::run : of(call);
  }
}
