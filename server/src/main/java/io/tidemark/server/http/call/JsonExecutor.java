package io.tidemark.server.http.call;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.tidemark.server.runtime.ReadShare;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** The threads that parse and render large bodies, so that no node's loop waits for JSON. */
public final class JsonExecutor {
  /** Each takes millions of events a second. The other cores are left to save and count them. */
  private static final int THREADS = Math.max(2, Runtime.getRuntime().availableProcessors() / 2);

  /** For jobs that hold little. One that holds a body or an answer goes through {@link #of}. */
  public static final ThreadPoolExecutor POOL = newPool("http-json");

  /** Reads have their own, so that no event and no stream waits behind a flood of them. */
  private static final ThreadPoolExecutor READ_POOL = newPool("http-read");

  /** As {@link #POOL}, within the {@link ReadShare}. */
  public static final Executor READS = job -> READ_POOL.execute(paced(job));

  private static final int SMALL_BYTES = 8 << 10;

  private JsonExecutor() {}

  /** Drops a job that still waits when its call is over, since nobody pays for it any more. */
  public static Executor of(HttpCall call) {
    return job -> submit(POOL, call, job);
  }

  /** The same, within the {@link ReadShare}. */
  public static Executor forRead(HttpCall call) {
    return job -> submit(READ_POOL, call, paced(job));
  }

  private static void submit(ThreadPoolExecutor pool, HttpCall call, Runnable job) {
    pool.execute(job);
    call.whenOver(() -> pool.remove(job));
  }

  private static Runnable paced(Runnable job) {
    return () -> {
      Runnable pace = ReadShare.OF_PROCESS.begin();
      job.run();
      pace.run();
    };
  }

  private static ThreadPoolExecutor newPool(String name) {
    return new ThreadPoolExecutor(
        THREADS,
        THREADS,
        0,
        TimeUnit.SECONDS,
        new LinkedBlockingQueue<>(),
        new DefaultThreadFactory(name, true));
  }

  /** Handing over a small job would cost more than doing it. */
  public static Executor forBody(HttpCall call) {
    return call.body().length() <= SMALL_BYTES ? Runnable::run : of(call);
  }
}
