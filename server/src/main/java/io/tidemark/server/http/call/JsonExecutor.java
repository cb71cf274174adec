package io.tidemark.server.http.call;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** The threads that parse and render large bodies, so that no node's loop waits for JSON. */
public final class JsonExecutor {
  /** A connection has one job here at a time, which bounds the queue. */
  public static final Executor POOL =
      Executors.newFixedThreadPool(
          Math.max(2, Runtime.getRuntime().availableProcessors() / 4),
          new DefaultThreadFactory("http-json", true));

  private static final int SMALL_BYTES = 8 << 10;

  private JsonExecutor() {}

  /** Handing over a small job would cost more than doing it. */
  public static Executor forBytes(int bytes) {
    return bytes <= SMALL_BYTES ? Runnable::run : POOL;
  }
}
