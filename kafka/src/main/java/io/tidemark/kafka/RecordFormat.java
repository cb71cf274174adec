package io.tidemark.kafka;

import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * How a record's key or value is written. Its methods throw a {@code DataException} for bytes that
 * are not in this format, and a {@code RetriableException} if they can't tell now.
 */
interface RecordFormat {
  /** Its value is one that {@link io.tidemark.json.JsonInput#valueAt} can give. */
  record Member(String name, @Nullable Object value) {}

  /** Whether a converter's settings say that a schema's default does not stand in for a null. */
  static boolean keepsNulls(Map<String, Object> settings) {
    return String.valueOf(settings.get("replace.null.with.default"))
            .trim()
            .equalsIgnoreCase("false")
        || String.valueOf(settings.get("ignore.default.for.nullables"))
            .trim()
            .equalsIgnoreCase("true");
  }

  /** Those of the record's value, in their order and with any repeats. */
  List<Member> members(ConsumerRecord<byte[], byte[]> record);

  /** The record's own key, in the same form as a member's value. */
  @Nullable Object key(ConsumerRecord<byte[], byte[]> record);

  /** Differs for formats that may read the same bytes in other ways. It has no secret. */
  String description();

  /** What else may change how it reads them. None is a secret. */
  default Map<String, String> otherSettings() {
    return Map.of();
  }

  /** Whether it may fail on a record that it has read before. */
  default boolean mayFail() {
    return false;
  }

  default void close() {}
}
