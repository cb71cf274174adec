package io.tidemark.connect;

import static io.tidemark.connect.WorkerFields.field;

import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.storage.Converter;
import org.apache.kafka.connect.storage.OffsetStorageReader;

/**
 * Stores a new source's first offset at once. Without exactly-once support a worker does so only at
 * its next flush, and a task that crashed before that would take itself for new. Connect has no
 * call for this, so the store is taken from the worker's private fields.
 */
final class FirstOffset {
  private static final String STORAGE = "org.apache.kafka.connect.storage.";
  private static final String HIDDEN = "where a source stores its offsets";

  /** {@link #store}, or its stand-in where there is no worker. */
  interface Store {
    void store(OffsetStorageReader reader, Map<String, ?> partition, Map<String, ?> offset)
        throws InterruptedException;
  }

  private FirstOffset() {}

  /** Returns once it is stored. An exactly-once worker is left to store the records' own. */
  static void store(OffsetStorageReader reader, Map<String, ?> partition, Map<String, ?> offset)
      throws InterruptedException {
    if (transactionalProducer(reader).isEmpty()) {
      write(reader, partition, offset);
    }
  }

  /**
   * The same on any worker. It may take a transaction of its own, so the task must not have handed
   * over a record yet, for which the worker may have one open.
   */
  static void storeBeforeAnyRecord(
      OffsetStorageReader reader, Map<String, ?> partition, Map<String, ?> offset)
      throws InterruptedException {
    Optional<Producer<?, ?>> producer = transactionalProducer(reader);
    producer.ifPresent(Producer::beginTransaction);
    write(reader, partition, offset);
    producer.ifPresent(Producer::commitTransaction);
  }

  private static void write(
      OffsetStorageReader reader, Map<String, ?> partition, Map<String, ?> offset)
      throws InterruptedException {
    try {
      Object store = field(reader, "backingStore");
      Class<?> type = workerClass(store, STORAGE + "OffsetStorageWriter");
      Object writer =
          type.getConstructor(
                  workerClass(store, STORAGE + "OffsetBackingStore"),
                  String.class,
                  Converter.class,
                  Converter.class)
              .newInstance(
                  store,
                  field(reader, "namespace"),
                  field(reader, "keyConverter"),
                  field(reader, "valueConverter"));
      type.getMethod("offset", Map.class, Map.class).invoke(writer, partition, offset);
      type.getMethod("beginFlush").invoke(writer);
      Class<?> callback = workerClass(store, "org.apache.kafka.connect.util.Callback");
      ((Future<?>) type.getMethod("doFlush", callback).invoke(writer, new Object[] {null})).get();
    } catch (ExecutionException e) {
      throw new ConnectException("The source's first offset could not be stored.", e.getCause());
    } catch (ReflectiveOperationException | ClassCastException | LinkageError e) {
      throw WorkerFields.unsupported(HIDDEN, e);
    }
  }

  /** That of the task's records and offsets, if its worker writes them exactly once. */
  private static Optional<Producer<?, ?>> transactionalProducer(OffsetStorageReader reader) {
    try {
      Object store = field(reader, "backingStore");
      Optional<?> own = (Optional<?>) field(store, "connectorStore");
      Class<?> type = workerClass(store, STORAGE + "KafkaOffsetBackingStore");
      if (own.isEmpty() || !(Boolean) field(type, own.get(), "exactlyOnce")) {
        return Optional.empty();
      }
      Class<?> logType = workerClass(store, "org.apache.kafka.connect.util.KafkaBasedLog");
      var producer = (Optional<?>) field(logType, field(type, own.get(), "offsetLog"), "producer");
      return Optional.of((Producer<?, ?>) producer.orElseThrow());
    } catch (ReflectiveOperationException | ClassCastException | LinkageError e) {
      throw WorkerFields.unsupported(HIDDEN, e);
    }
  }

  private static Class<?> workerClass(Object store, String name) throws ClassNotFoundException {
    return Class.forName(name, false, store.getClass().getClassLoader());
  }
}
