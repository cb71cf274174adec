package io.tidemark.cli.use;

import io.tidemark.cli.use.CheckedFile.Row;
import io.tidemark.event.Receipt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;

/**
 * The rows that wait for their receipts. Another thread reports them in order, so that they show
 * while a pipe is silent.
 */
final class Outbox implements AutoCloseable {
  private static final int MAX_UNREPORTED = 100_000;

  private final SendReport report;
  private final Semaphore room = new Semaphore(MAX_UNREPORTED);
  private final ExecutorService reporter = Executors.newSingleThreadExecutor();

  Outbox(SendReport report) {
    this.report = report;
  }

  void add(Row row, CompletableFuture<Receipt> receipt) {
    inTurn(
        () ->
            report.add(
                row,
                receipt
                    .exceptionally(e -> new Receipt.Unknown(String.valueOf(e.getMessage())))
                    .join()));
  }

  /** Waits while too many rows do. */
  void inTurn(Runnable reporting) {
    room.acquireUninterruptibly();
    reporter.execute(
        () -> {
          try {
            reporting.run();
          } finally {
            room.release();
          }
        });
  }

  /** Returns once all have been reported. */
  void drain() {
    room.acquireUninterruptibly(MAX_UNREPORTED);
    room.release(MAX_UNREPORTED);
  }

  @Override
  public void close() {
    drain();
    reporter.shutdown();
  }
}
