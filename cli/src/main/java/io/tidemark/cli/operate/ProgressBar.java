package io.tidemark.cli.operate;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.function.IntConsumer;

/** Shows how far work has come: as a bar on a terminal, and otherwise as a line now and then. */
public final class ProgressBar {
  private static final int WIDTH = 30;
  private static final long SECONDS_BETWEEN_LINES = 5;
  private static final String ERASE_REST_OF_LINE = "\033[K";

  private final PrintWriter out;
  private final long started;
  private final boolean terminal = stderrIsTerminal();
  private double lastLine;

  public ProgressBar(PrintWriter out, long startedNanos) {
    started = startedNanos;
    this.out = out;
  }

  /** Takes the number of nodes that are ready. The line that says that all are stays. */
  public static IntConsumer ofNodes(PrintWriter out, int total, long startedNanos) {
    ProgressBar bar = new ProgressBar(out, startedNanos);
    return ready -> {
      String text = ready + " of " + total + " nodes ready";
      if (ready < total) {
        bar.show(ready, total, text);
      } else {
        bar.erase();
        out.println(bar.timed(text));
        out.flush();
      }
    };
  }

  public void show(long done, long total, String text) {
    if (terminal) {
      int filled = (int) (WIDTH * Math.min(done, total) / total);
      out.printf(
          "\r[%s%s] %s%s",
          "#".repeat(filled), " ".repeat(WIDTH - filled), timed(text), ERASE_REST_OF_LINE);
    } else if (seconds() - lastLine >= SECONDS_BETWEEN_LINES) {
      lastLine = seconds();
      out.println(timed(text));
    }
    out.flush();
  }

  public void erase() {
    if (terminal) {
      out.print("\r" + ERASE_REST_OF_LINE);
      out.flush();
    }
  }

  private String timed(String text) {
    return String.format(Locale.ROOT, "%s after %.1f s", text, seconds());
  }

  private double seconds() {
    return (System.nanoTime() - started) / 1e9;
  }

  private static boolean stderrIsTerminal() {
    try {
      return Files.readSymbolicLink(Path.of("/proc/self/fd/2"))
          .toString()
          .matches("/dev/(pts|tty).*");
    } catch (IOException e) {
      return false;
    }
  }
}
