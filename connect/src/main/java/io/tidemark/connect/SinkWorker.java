package io.tidemark.connect;

import static io.tidemark.connect.WorkerFields.field;

import java.lang.reflect.Method;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.connect.sink.SinkTaskContext;
import org.apache.kafka.connect.storage.Converter;

/** What a sink's task must know of its worker, and Connect's public interface does not show. */
record SinkWorker(
    WorkerSettings settings, KafkaOffsets offsets, BooleanSupplier isStopping, KeyCheck keys) {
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
      var keyConverter = (Supplier<?>) field(task, "keyConverterPlugin");
      return new SinkWorker(
          settings,
          new WorkerOffsets(consumer, settings.consumer(), connector.originals()),
          () -> ask(isStopping, task),
          new KeyCheck((Converter) keyConverter.get(), settings.fixedSchema("key.converter")));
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
