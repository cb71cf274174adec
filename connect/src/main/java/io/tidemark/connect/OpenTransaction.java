package io.tidemark.connect;

import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.source.SourceTask;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a source from failing while its records are in an open transaction. With {@code
 * transaction.boundary=interval} a worker aborts that for a task that fails, and each restart would
 * fail again before the interval ends. With any other, it has them by the next poll.
 */
final class OpenTransaction {
  interface Poll {
    @Nullable List<SourceRecord> run() throws InterruptedException;
  }

  private static final Logger LOG = LoggerFactory.getLogger(OpenTransaction.class);
  private static final long PAUSE_MS = 100;

  private final boolean outlastsPolls;

  /** The last one that was handed over, until the worker has committed it. */
  private final AtomicReference<@Nullable SourceRecord> uncommitted = new AtomicReference<>();

  private @Nullable RuntimeException failure;

  OpenTransaction(Map<String, String> settings) {
    String boundary = settings.get(SourceTask.TRANSACTION_BOUNDARY_CONFIG);
    outlastsPolls = boundary != null && boundary.trim().equalsIgnoreCase("interval");
  }

  /** Once that has failed, this gives no more records, and throws when all are committed. */
  @Nullable List<SourceRecord> poll(Poll source) throws InterruptedException {
    if (failure == null) {
      try {
        List<SourceRecord> records = source.run();
        if (outlastsPolls && records != null && !records.isEmpty()) {
          uncommitted.set(records.get(records.size() - 1));
        }
        return records;
      } catch (RuntimeException e) {
        if (uncommitted.get() == null) {
          throw e;
        }
        LOG.warn("The task fails once its last records are committed. {}", e.getMessage());
        failure = e;
      }
    }
    if (uncommitted.get() == null) {
      throw failure;
    }
    Thread.sleep(PAUSE_MS);
    return null;
  }

  /** For any thread. */
  void committed(SourceRecord record) {
    uncommitted.updateAndGet(last -> record.equals(last) ? null : last);
  }
}
