package io.tidemark.server.runtime;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Runs programs through one shell, which lasts as long as this process. Java starts a process
 * through a program of its own runtime, so it can start none once that runtime has been updated
 * beneath it. Its calls block, and are for one thread at a time.
 */
final class CommandShell {
  private static final int MAX_OUTPUT_BYTES = 1 << 20;

  /** {@code output} has the errors too. */
  record Outcome(int exitCode, String output) {}

  private final long patienceMillis;
  private @Nullable Process shell;

  CommandShell() {
    this(10_000);
  }

  CommandShell(long patienceMillis) {
    this.patienceMillis = patienceMillis;
  }

  /**
   * A program that outlasts the patience is killed, and so is a shell that does not report that.
   */
  Outcome run(List<String> command) throws IOException {
    Process running = shell != null && shell.isAlive() ? shell : start();
    shell = running;
    String words = command.stream().map(CommandShell::quoted).collect(Collectors.joining(" "));
    var ended = new CompletableFuture<Void>();
    unlessEnded(
        ended, patienceMillis, () -> running.descendants().forEach(ProcessHandle::destroyForcibly));
    unlessEnded(ended, 2 * patienceMillis, running.toHandle()::destroyForcibly);
    try {
      String line = words + " </dev/null 2>&1; printf '\\000%d\\000' $?\n";
      running.getOutputStream().write(line.getBytes(StandardCharsets.UTF_8));
      running.getOutputStream().flush();
      String output = upToZero(running.getInputStream());
      return new Outcome(Integer.parseInt(upToZero(running.getInputStream())), output.strip());
    } catch (IOException | NumberFormatException e) {
      // What it says next may belong to this command.
      running.destroyForcibly();
      shell = null;
      throw new IOException("the shell that runs " + command.get(0) + " has failed", e);
    } finally {
      ended.complete(null);
    }
  }

  private static void unlessEnded(CompletableFuture<Void> ended, long millis, Runnable action) {
    ended
        .copy()
        .orTimeout(millis, TimeUnit.MILLISECONDS)
        .exceptionally(
            late -> {
              action.run();
              return null;
            });
  }

  /** It ends when its input does. */
  private static Process start() throws IOException {
    return new ProcessBuilder("/bin/sh").redirectError(ProcessBuilder.Redirect.DISCARD).start();
  }

  private static String quoted(String word) {
    return "'" + word.replace("'", "'\\''") + "'";
  }

  private static String upToZero(InputStream in) throws IOException {
    var bytes = new ByteArrayOutputStream();
    for (int next = in.read(); next != 0; next = in.read()) {
      if (next < 0 || bytes.size() == MAX_OUTPUT_BYTES) {
        throw new IOException("Its output has no end.");
      }
      bytes.write(next);
    }
    return bytes.toString(StandardCharsets.UTF_8);
  }
}
