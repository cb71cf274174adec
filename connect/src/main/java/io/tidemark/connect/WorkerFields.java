package io.tidemark.connect;

import java.lang.reflect.Field;
import org.apache.kafka.connect.errors.ConnectException;

/** Reads a worker's private fields. A task that misses one fails, and never runs without it. */
final class WorkerFields {
  private WorkerFields() {}

  static Object field(Object owner, String name) throws ReflectiveOperationException {
    return declaredIn(owner.getClass(), name).get(owner);
  }

  /** One that the owner has from that superclass. */
  static Object field(Class<?> type, Object owner, String name)
      throws ReflectiveOperationException {
    return declaredIn(type, name).get(owner);
  }

  private static Field declaredIn(Class<?> type, String name) throws NoSuchFieldException {
    Field field = type.getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }

  static ConnectException unsupported(String hidden, Throwable cause) {
    return new ConnectException(
        "This version of Kafka Connect does not show %s, so records could be lost. Run the connector on workers from Kafka 3.7 to Kafka 4.4.0. The brokers need not change."
            .formatted(hidden),
        cause);
  }
}
