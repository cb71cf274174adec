package io.tidemark.connect;

import static io.tidemark.connect.WorkerFields.field;

import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.connect.sink.SinkTaskContext;

/** What a sink's task must know of its worker, and Connect's public interface does not show. */
record SinkWorker(WorkerSettings settings, KafkaOffsets offsets) {
  /** Throws in a worker that is built differently. */
  static SinkWorker of(SinkTaskContext context, AbstractConfig connector) {
    try {
      RecordBytes.requireShownBy(context.getClass().getClassLoader());
      PollTimeout.keepSet(context);
      var worker = (AbstractConfig) field(field(context, "sinkTask"), "workerConfig");
      var settings = new WorkerSettings(worker, connector);
      var consumer = (Consumer<?, ?>) field(context, "consumer");
      return new SinkWorker(
          settings, new WorkerOffsets(consumer, settings.consumer(), connector.originals()));
    } catch (ReflectiveOperationException | ClassCastException | LinkageError e) {
      throw WorkerFields.unsupported("a record's bytes, or how far a task has read", e);
    }
  }
}
