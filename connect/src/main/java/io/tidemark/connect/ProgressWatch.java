package io.tidemark.connect;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Says so when the worker does not come back from writing a progress record. If the topic is
 * missing it waits for ever, with the task shown as running, and gives the task no chance to fail.
 */
final class ProgressWatch {
  private final Executor later;
  private final Consumer<String> complain;
  private CompletableFuture<Void> written = CompletableFuture.completedFuture(null);

  ProgressWatch(Executor later, Consumer<String> complain) {
    this.later = later;
    this.complain = complain;
  }

  synchronized void handedOver(String topic) {
    if (written.isDone()) {
      written = new CompletableFuture<>();
      checkLater(written, topic);
    }
  }

  /** The worker has got past the record, or the task has stopped. */
  synchronized void done() {
    written.complete(null);
  }

  private void checkLater(CompletableFuture<Void> awaited, String topic) {
    later.execute(
        () -> {
          if (!awaited.isDone()) {
            complain.accept(
                "Nothing is written, since Kafka does not take a record for the topic '%s'. If that topic is missing, create it, or name another in %s."
                    .formatted(topic, ConnectorOptions.PROGRESS_TOPIC));
            checkLater(awaited, topic);
          }
        });
  }
}
