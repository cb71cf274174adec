package io.tidemark.cli.demo;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Puts typed lines, lines to show and the wish to end on the demo's one thread. */
final class DemoInput {
  private static final int UNATTENDED_SECONDS = 120;
  private static final int POLL_MILLIS = 50;

  private final BlockingQueue<String> typed = new ArrayBlockingQueue<>(64);
  private final BlockingQueue<String> toShow = new ArrayBlockingQueue<>(1024);
  private volatile boolean quit;
  private volatile boolean closed;

  DemoInput(InputStream in) {
    Thread reader = new Thread(() -> read(in), "keyboard");
    reader.setDaemon(true);
    reader.start();
  }

  /** Any thread may call it. A line is dropped if the screen is far behind. */
  void show(String line) {
    toShow.offer(line);
  }

  /** Any thread may call it. */
  void quit() {
    quit = true;
  }

  boolean hasQuit() {
    return quit;
  }

  /** Returns after {@code seconds}, unless that is 0, or when the user quits. */
  void listen(int seconds, Consumer<String> obey, Consumer<String> screen)
      throws InterruptedException {
    long started = System.nanoTime();
    while (!quit && (seconds == 0 || System.nanoTime() - started < seconds * 1_000_000_000L)) {
      if (closed && typed.isEmpty() && seconds == 0) {
        seconds = UNATTENDED_SECONDS;
        screen.accept("There is no keyboard, so this ends after " + seconds + " s. See --seconds.");
      }
      for (String line; (line = toShow.poll()) != null; ) {
        screen.accept(line.stripTrailing());
      }
      String line = typed.poll(POLL_MILLIS, TimeUnit.MILLISECONDS);
      if (line != null && line.matches("q|quit|exit")) {
        quit();
      } else if (line != null) {
        obey.accept(line);
      }
    }
  }

  private void read(InputStream in) {
    var lines = new BufferedReader(new InputStreamReader(in, StandardCharsets.UTF_8));
    try {
      for (String line; (line = lines.readLine()) != null; ) {
        typed.put(line.strip().toLowerCase(Locale.ROOT));
      }
    } catch (IOException | InterruptedException e) {
      // Input that can't be read is the same as none.
    }
    closed = true;
  }
}
