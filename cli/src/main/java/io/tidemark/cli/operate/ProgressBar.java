package io.tidemark.cli.operate;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.function.IntConsumer;

/** Shows how many nodes are ready: as a bar on a terminal, and otherwise as a line now and then. */
public final class ProgressBar implements IntConsumer {
  private static final int WIDTH = 30;
  private static final long SECONDS_BETWEEN_LINES = 5;

  private final PrintWriter out;
  private final int total;
  private final long started;
  private final boolean terminal = stderrIsTerminal();
  private double lastLine;

  public ProgressBar(PrintWriter out, int total, long startedNanos) {
    started = startedNanos;
    this.out = out;
    this.total = total;
  }

  @Override
  public void accept(int ready) {
    double seconds = (System.nanoTime() - started) / 1e9;
    String line =
        String.format(Locale.ROOT, "%d of %d nodes ready after %.1f s", ready, total, seconds);
    if (terminal) {
      int filled = WIDTH * ready / total;
      out.printf(
          "\r[%s%s] %s%s",
          "#".repeat(filled), " ".repeat(WIDTH - filled), line, ready == total ? "\n" : "");
    } else if (ready == total || seconds - lastLine >= SECONDS_BETWEEN_LINES) {
      lastLine = seconds;
      out.println(line);
    }
    out.flush();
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
