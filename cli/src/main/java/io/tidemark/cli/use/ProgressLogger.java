package io.tidemark.cli.use;

import java.io.PrintWriter;
import java.util.concurrent.TimeUnit;

/** Says now and then how far long work has come. Short work says nothing. */
final class ProgressLogger {
  private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final PrintWriter err;
  private final long startedMicros = System.nanoTime();
  private long lastTick = startedMicros;

  ProgressLogger(PrintWriter err) {
    this.err = err;
  }

  void tick(long done, String things) {
    long now = System.nanoTime();
    if (now - lastTick >= PERIOD_NANOS) {
      lastTick = now;
      long rate = Math.round(done * 1e9 / (now - startedMicros));
      err.printf(
          "%s %s so far, %s a second%n", TextFormats.count(done), things, TextFormats.count(rate));
    }
  }
}
