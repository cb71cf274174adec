package io.tidemark.cli.members;

import io.tidemark.server.runtime.SetupException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Repeats a step until it is done, and shows what it waits for whenever that changes. */
public final class RetryLoop {
  private static final Duration BETWEEN_TRIES = Duration.ofMillis(300);
  private static final Duration BETWEEN_LINES = Duration.ofSeconds(2);
  private static final Duration BETWEEN_REMINDERS = Duration.ofSeconds(20);

  private final PrintWriter out;
  private final long startedNanos = System.nanoTime();
  private @Nullable String lastLine;
  private long lastLineNanos;

  public RetryLoop(PrintWriter out) {
    this.out = out;
  }

  static SetupException interrupted() {
    Thread.currentThread().interrupt();
    return new SetupException("Interrupted. Run the same command again to go on.");
  }

  /** The step returns what it still waits for, in words, or nothing once it is done. */
  public void until(Supplier<Optional<String>> step) {
    lastLine = null;
    while (true) {
      Optional<String> awaited;
      try {
        awaited = step.get();
      } catch (MembersClient.Unavailable e) {
        awaited = Optional.of("Waiting for the cluster: " + e.getMessage());
      }
      if (awaited.isEmpty()) {
        return;
      }
      show(awaited.get());
      pause();
    }
  }

  static void pause() {
    try {
      Thread.sleep(BETWEEN_TRIES.toMillis());
    } catch (InterruptedException e) {
      throw interrupted();
    }
  }

  public void say(String line) {
    lastLine = line;
    lastLineNanos = System.nanoTime();
    out.printf(Locale.ROOT, "%6.1f s  %s%n", (lastLineNanos - startedNanos) / 1e9, line);
    out.flush();
  }

  private void show(String line) {
    Duration pause = line.equals(lastLine) ? BETWEEN_REMINDERS : BETWEEN_LINES;
    if (lastLine == null || System.nanoTime() - lastLineNanos > pause.toNanos()) {
      say(line);
    }
  }
}
