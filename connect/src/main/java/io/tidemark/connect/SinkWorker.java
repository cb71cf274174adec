package io.tidemark.connect;

import static io.tidemark.connect.WorkerFields.field;

import java.lang.reflect.Method;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.connect.sink.SinkTaskContext;

/** What a sink's task must know of its worker, and Connect's public interface does not show. */
record SinkWorker(WorkerSettings settings, KafkaOffsets offsets, BooleanSupplier isStopping) {
  /** Throws in a worker that is built differently. */
  static SinkWorker of(SinkTaskContext context, AbstractConfig connector) {
    try {
      RecordBytes.requireShownBy(context.getClass().getClassLoader());
      PollTimeout.keepSet(context);
      Object task = field(context, "sinkTask");
      Class<?> anyTask = task.getClass().getSuperclass();
      CastCheck.install(field(anyTask, task, "transformationChain"));
      Method isStopping = anyTask.getDeclaredMethod("isStopping");
      isStopping.setAccessible(true);
      var worker = (AbstractConfig) field(task, "workerConfig");
      var settings = new WorkerSettings(worker, connector);
      var consumer = (Consumer<?, ?>) field(context, "consumer");
      PatientRebalance.install(consumer);
      return new SinkWorker(
          settings,
          new WorkerOffsets(consumer, settings.consumer(), connector.originals()),
          () -> ask(isStopping, task));
    } catch (ReflectiveOperationException | ClassCastException | LinkageError e) {
      throw WorkerFields.unsupported("a record's bytes, or how far a task has read", e);
    }
  }

  private static boolean ask(Method isStopping, Object task) {
    try {
      return (Boolean) isStopping.invoke(task);
    } catch (ReflectiveOperationException e) {
      throw WorkerFields.unsupported("whether a task is stopping", e);
    }
  }
}
