package io.tidemark.cli.use;

import static java.util.Objects.requireNonNull;

import io.tidemark.server.http.ingest.FileProgress;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Asks and tells the cluster about those files of one command whose events have their own times.
 * Such events grow too old while they wait. So all files are looked up at once, within one limit,
 * and no event waits for a note.
 */
final class TimedFiles implements AutoCloseable {
  private static final int MAX_OPEN_CALLS = 64;

  private final FileTable table;
  private final ExecutorService calls = Executors.newFixedThreadPool(MAX_OPEN_CALLS);
  private final Map<SentFile, Future<FileHistory>> histories = new HashMap<>();
  private final Map<SentFile, Future<FileHistory>> notes = new LinkedHashMap<>();
  private final long deadlineNanos =
      System.nanoTime() + TimeUnit.SECONDS.toNanos(FileTable.TIMED_PATIENCE_SECONDS);

  /** Each further note would only take as long to fail. */
  private volatile @Nullable IOException firstFailure;

  TimedFiles(FileTable table, List<SentFile> files) {
    this.table = table;
    for (SentFile file : files) {
      if (!file.needsSent()) {
        histories.put(file, calls.submit(() -> table.read(file)));
      }
    }
  }

  FileHistory historyOf(SentFile file) throws IOException {
    Future<FileHistory> answer = requireNonNull(histories.get(file));
    try {
      return await(answer, deadlineNanos - System.nanoTime());
    } finally {
      answer.cancel(false);
    }
  }

  /** Does not wait. */
  void note(SentFile file, FileProgress progress) {
    submitNote(file, () -> table.add(file, progress));
  }

  /** For a file whose history was not known in time. Any entry makes a later run check. */
  void noteIfNew(SentFile file, FileProgress progress) {
    submitNote(
        file,
        () -> {
          FileHistory known = table.read(file);
          return known.entries().isEmpty() ? table.add(file, progress) : known;
        });
  }

  private void submitNote(SentFile file, Callable<FileHistory> call) {
    notes.put(
        file,
        calls.submit(
            () -> {
              IOException earlier = firstFailure;
              if (earlier != null) {
                throw earlier;
              }
              try {
                return call.call();
              } catch (IOException e) {
                firstFailure = e;
                throw e;
              }
            }));
  }

  void awaitNotes(BiConsumer<SentFile, IOException> onFailure) {
    notes.forEach(
        (file, note) -> {
          try {
            await(note, Long.MAX_VALUE);
          } catch (IOException e) {
            onFailure.accept(file, e);
          }
        });
  }

  private static FileHistory await(Future<FileHistory> call, long nanos) throws IOException {
    try {
      return call.get(nanos, TimeUnit.NANOSECONDS);
    } catch (ExecutionException e) {
      throw new IOException(requireNonNull(e.getCause()).getMessage(), e);
    } catch (TimeoutException | CancellationException e) {
      throw new IOException("No node has said so in time. Is a lane stalled?", e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("Interrupted.", e);
    }
  }

  @Override
  public void close() {
    calls.shutdownNow();
  }
}
