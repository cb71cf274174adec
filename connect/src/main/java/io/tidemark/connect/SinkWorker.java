package io.tidemark.connect;

import static io.tidemark.connect.WorkerFields.field;

import java.util.HashMap;
import java.util.Map;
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
      var settings = new WorkerSettings(worker, connector, latestSettings(context, connector));
      var consumer = (Consumer<?, ?>) field(context, "consumer");
      return new SinkWorker(
          settings, new WorkerOffsets(consumer, settings.consumer(), connector.originals()));
    } catch (ReflectiveOperationException | ClassCastException | LinkageError e) {
      throw WorkerFields.unsupported("a record's bytes, or how far a task has read", e);
    }
  }

  /** The connector's as the worker started the task. The task's own follow a change only later. */
  private static Map<String, ?> latestSettings(SinkTaskContext context, AbstractConfig task)
      throws ReflectiveOperationException {
    Object state = field(context, "configState");
    Object latest =
        state
            .getClass()
            .getMethod("connectorConfig", String.class)
            .invoke(state, task.originals().get("name"));
    Map<String, Object> settings = new HashMap<>();
    (latest instanceof Map<?, ?> found ? found : task.originals())
        .forEach((name, value) -> settings.put(String.valueOf(name), value));
    return settings;
  }
}
