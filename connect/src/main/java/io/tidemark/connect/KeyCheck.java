package io.tidemark.connect;

import java.util.Collection;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.connect.data.Field;
import org.apache.kafka.connect.data.SchemaAndValue;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.storage.Converter;
import org.jspecify.annotations.Nullable;

/**
 * Gives a record's own key the checks of {@link RecordBytes}, if the event takes its key from it.
 * Bytes alone don't show that they were read as JSON: {@code 4111 1111} is sound as text. So it
 * goes by the task's own converter.
 */
final class KeyCheck {
  private static final String JSON_CONVERTER = "org.apache.kafka.connect.json.JsonConverter";

  private final Converter converter;
  private final String fixedSchema;

  /** {@code fixedSchema} is the converter's {@code schema.content}, or empty. */
  KeyCheck(Converter converter, String fixedSchema) {
    this.converter = converter;
    this.fixedSchema = fixedSchema;
  }

  /** Throws a {@link DataException} if the converter has cut or forced the event's key. */
  void requireUnchanged(SinkRecord record) {
    if (!converter.getClass().getName().equals(JSON_CONVERTER)
        || CastCheck.member(record.value(), "key") != null
        || !(record.key() instanceof String key)) {
      return;
    }
    ConsumerRecord<?, ?> original = RecordBytes.originalOf(record);
    if (original == null || !(original.key() instanceof byte[] written)) {
      return;
    }
    SchemaAndValue converted = converter.toConnectData(original.topic(), written);
    Set<String> used = new HashSet<>(Set.of("payload"));
    // A transform may have taken just one member, or a key from elsewhere.
    if (!holds(converted.value(), key, used)) {
      return;
    }
    Set<Long> cut =
        RecordBytes.checkKey(
            written, converted.schema() != null, fixedSchema, name -> !used.contains(name));
    if (cut.stream().anyMatch(lowBits -> lowBits.toString().equals(key))) {
      throw EventRecords.malformed("The record's key does not fit in 64 bits.");
    }
  }

  /** Whether that part is the key, or has it. Adds the names of the members that lead to it. */
  private static boolean holds(@Nullable Object part, String key, Set<String> used) {
    boolean found = false;
    if (part instanceof Struct struct) {
      for (Field field : struct.schema().fields()) {
        found |= holdsIn(field.name(), struct.get(field), key, used);
      }
    } else if (part instanceof Map<?, ?> members) {
      for (var member : members.entrySet()) {
        found |= holdsIn(String.valueOf(member.getKey()), member.getValue(), key, used);
      }
    } else if (part instanceof Collection<?> items) {
      for (Object item : items) {
        found |= holds(item, key, used);
      }
    } else {
      found = part != null && part.toString().equals(key);
    }
    return found;
  }

  private static boolean holdsIn(
      String name, @Nullable Object member, String key, Set<String> used) {
    boolean found = holds(member, key, used);
    if (found) {
      used.add(name);
    }
    return found;
  }
}
