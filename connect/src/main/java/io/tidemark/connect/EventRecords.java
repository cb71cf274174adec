package io.tidemark.connect;

import io.tidemark.cluster.KeyHash;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.Kind;
import io.tidemark.event.Refusal;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/**
 * Reads a record as an event. Nothing comes from the moment of delivery, so a record that is
 * delivered again is the same event, with the same {@code sent}, and can't count twice.
 */
final class EventRecords {
  /** Each choice of times that a list of ignored fields can leave. */
  private static final List<List<String>> TIMES_READ =
      List.of(
          List.of("sent", "earliest", "latest"),
          List.of("earliest", "latest"),
          List.of("sent"),
          List.of());

  private EventRecords() {}

  /** Throws a {@link DataException} for the dead-letter topic if the record is no event. */
  static Event toEvent(SinkRecord record, Settings settings, List<String> ignored) {
    Map<Object, Object> whole = members(record.value());
    Map<Object, Object> value = without(ignored, whole);
    requireUncutNumbers(RecordBytes.check(record, ignored), value);
    Kind kind = kind(text(value, "kind"), settings);
    Long amount = number(value, "amount");
    if ((amount == null) != (kind == Kind.SIGNAL)) {
      throw malformed("An authorization needs an 'amount', and a signal has none.");
    }
    String id = text(value, "id");
    String device = text(value, "device");
    Stamp stamp = stamp(number(value, "earliest"), number(value, "latest"));
    return new Event(
        name("id", id != null ? id : idFromPlace(record, whole)),
        name("key", key(record, text(value, "key"))),
        kind,
        amount == null ? 0 : amount,
        device,
        sent(timestamp(record, whole, settings), number(value, "sent"), stamp),
        stamp);
  }

  /**
   * The events that any list of ignored fields would make of the record. All have the same key,
   * kind and id, but each has other times. Their devices are left out, since no look-up needs one.
   * To save time, it gives none if all would be due after {@code untilMicros}.
   */
  static Set<Event> underAnyList(SinkRecord record, Settings settings, long untilMicros) {
    Set<Event> events = new LinkedHashSet<>();
    if (!(record.value() instanceof Struct || record.value() instanceof Map)) {
      return events;
    }
    Map<Object, Object> whole = members(record.value());
    Long timestamp = timestamp(record, whole, settings);
    if (Stream.of(timestamp, asNumber(whole.get("sent")), asNumber(whole.get("earliest")))
        .allMatch(time -> time == null || time > untilMicros + settings.horizonMicros())) {
      return events;
    }
    List<String> needed = new ArrayList<>(List.of("id", "key", "kind"));
    if (!settings.signalKind().equals(whole.get("kind"))) {
      needed.add("amount");
    }
    Set<List<String>> lists = new LinkedHashSet<>();
    for (List<String> times : TIMES_READ) {
      lists.add(
          whole.keySet().stream()
              .map(String::valueOf)
              .filter(name -> !needed.contains(name) && !times.contains(name))
              .toList());
    }
    for (List<String> ignored : lists) {
      try {
        events.add(toEvent(record, settings, ignored));
      } catch (DataException stillMalformed) {
        // No task has sent it with those times.
      }
    }
    return events;
  }

  private static Map<Object, Object> members(Object value) {
    Map<Object, Object> members = new HashMap<>();
    if (value instanceof Struct struct) {
      struct.schema().fields().forEach(field -> members.put(field.name(), struct.get(field)));
    } else if (value instanceof Map<?, ?> map) {
      members.putAll(map);
    } else {
      throw malformed("The value must be an object. Use a converter such as JsonConverter.");
    }
    return members;
  }

  private static Map<Object, Object> without(List<String> ignored, Map<Object, Object> whole) {
    Map<Object, Object> members = new HashMap<>(whole);
    ignored.forEach(members::remove);
    for (Object name : members.keySet()) {
      if (!Event.MEMBERS.contains(String.valueOf(name))) {
        throw malformed(
            "An event has no member '%s'. To leave it out, list it in %s."
                .formatted(name, ConnectorOptions.IGNORE));
      }
    }
    return members;
  }

  private static void requireUncutNumbers(Set<Long> cut, Map<Object, Object> value) {
    value.forEach(
        (name, field) -> {
          if (field instanceof Long number && cut.contains(number)) {
            throw malformed("'" + name + "' does not fit in 64 bits.");
          }
        });
  }

  /** A node would refuse a bad name too, but some records are only looked up, and never sent. */
  private static String name(String field, String name) {
    if (!Event.isName(name)) {
      throw malformed(
          "'%s' must have 1 to %d printable ASCII characters."
              .formatted(field, Event.MAX_NAME_LENGTH));
    }
    return name;
  }

  private static String key(SinkRecord record, @Nullable String member) {
    if (member != null) {
      return member;
    }
    if (record.key() instanceof String recordKey) {
      return recordKey;
    }
    throw malformed("An event needs a 'key', or a record whose own key is a string.");
  }

  /**
   * Another Kafka cluster, or a topic that is made again, has other records in the same places.
   * Ignored fields count too, since that setting may change before a record is delivered again.
   */
  private static String idFromPlace(SinkRecord record, Map<Object, Object> whole) {
    Long amount = asNumber(whole.get("amount"));
    String device = whole.get("device") instanceof String text ? text : null;
    Long earliest = asNumber(whole.get("earliest"));
    String times = earliest == null ? "" : earliest + "/" + asNumber(whole.get("latest"));
    String content =
        record.originalTopic()
            + " "
            + record.timestamp()
            + " "
            + amount
            + " "
            + times
            + " "
            + device;
    return Long.toHexString(KeyHash.hash(content))
        + "-"
        + record.originalKafkaPartition()
        + "-"
        + record.originalKafkaOffset();
  }

  /**
   * Kafka's timestamp, or a {@code sent} of the same moment even if that is ignored. Copies whose
   * times differ at all may count twice, so a change to the list would need a look-up for each.
   */
  private static @Nullable Long timestamp(
      SinkRecord record, Map<Object, Object> whole, Settings settings) {
    if (record.timestamp() == null) {
      return null;
    }
    long timestamp = record.timestamp() * Micros.MILLI;
    long momentMicros = Math.min(Micros.SECOND, settings.horizonMicros() / 30);
    Long sent = asNumber(whole.get("sent"));
    return sent != null && timestamp - momentMicros <= sent && sent <= timestamp + momentMicros
        ? sent
        : timestamp;
  }

  private static long sent(@Nullable Long timestamp, @Nullable Long sent, @Nullable Stamp stamp) {
    if (sent != null) {
      return sent;
    }
    if (stamp != null) {
      return stamp.earliest();
    }
    if (timestamp == null) {
      throw malformed("The record has no timestamp. Give it one, or a 'sent' field.");
    }
    return timestamp;
  }

  private static Kind kind(@Nullable String name, Settings settings) {
    return Arrays.stream(Kind.values())
        .filter(kind -> settings.nameOf(kind).equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                malformed(
                    "'kind' must be "
                        + settings.authorizationKind()
                        + " or "
                        + settings.signalKind()
                        + "."));
  }

  private static @Nullable Stamp stamp(@Nullable Long earliest, @Nullable Long latest) {
    if (earliest == null && latest == null) {
      return null;
    }
    if (earliest == null || latest == null || latest < earliest) {
      throw malformed("Give both 'earliest' and 'latest', in that order, or neither.");
    }
    return new Stamp(earliest, latest);
  }

  private static @Nullable String text(Map<Object, Object> value, String name) {
    Object field = value.get(name);
    if (field != null && !(field instanceof String)) {
      throw malformed("'" + name + "' must be a string.");
    }
    return (String) field;
  }

  private static @Nullable Long number(Map<Object, Object> value, String name) {
    Long number = asNumber(value.get(name));
    if (number == null && value.get(name) != null) {
      throw malformed("'" + name + "' must be a whole number.");
    }
    return number;
  }

  private static @Nullable Long asNumber(@Nullable Object field) {
    if (field instanceof Long
        || field instanceof Integer
        || field instanceof Short
        || field instanceof Byte) {
      return ((Number) field).longValue();
    }
    return null;
  }

  static DataException malformed(String detail) {
    return new DataException(Refusal.MALFORMED.code() + ": " + detail);
  }
}
