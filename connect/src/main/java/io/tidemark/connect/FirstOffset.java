package io.tidemark.connect;

import static io.tidemark.connect.WorkerFields.field;

import java.lang.reflect.Field;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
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

  /** {@link #store}, or its stand-in where there is no worker. */
  interface Store {
    void store(OffsetStorageReader reader, Map<String, ?> partition, Map<String, ?> offset)
        throws InterruptedException;
  }

  private FirstOffset() {}

  /** Returns once it is stored. */
  static void store(OffsetStorageReader reader, Map<String, ?> partition, Map<String, ?> offset)
      throws InterruptedException {
    try {
      Object store = field(reader, "backingStore");
      if (!isTransactional(store)) {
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
      }
    } catch (ExecutionException e) {
      throw new ConnectException("The source's first offset could not be stored.", e.getCause());
    } catch (ReflectiveOperationException | ClassCastException | LinkageError e) {
      throw WorkerFields.unsupported("where a source stores its offsets", e);
    }
  }

  /** Such a store is written together with each record, and may be written in no other way. */
  private static boolean isTransactional(Object store) throws ReflectiveOperationException {
    Optional<?> own = (Optional<?>) field(store, "connectorStore");
    Field exactlyOnce =
        workerClass(store, STORAGE + "KafkaOffsetBackingStore").getDeclaredField("exactlyOnce");
    exactlyOnce.setAccessible(true);
    return own.isPresent() && exactlyOnce.getBoolean(own.get());
  }

  private static Class<?> workerClass(Object store, String name) throws ClassNotFoundException {
    return Class.forName(name, false, store.getClass().getClassLoader());
  }
}
