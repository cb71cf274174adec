package io.tidemark.connect;

import io.tidemark.cluster.KeyHash;
import io.tidemark.cluster.Schema;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.Kind;
import io.tidemark.event.Names;
import io.tidemark.event.Refusal;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.kafka.connect.data.Decimal;
import org.apache.kafka.connect.data.Field;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/**
 * Reads a record as an event. Its id, amount and {@code sent} depend on no setting, and not on the
 * moment of delivery. So a record that is delivered again can't count twice.
 */
final class EventRecords {
  /** The fields that can't be ignored. */
  static final List<String> ALWAYS_READ =
      List.of("id", "key", "kind", "amount", "sent", "earliest", "latest");

  /** A record that a newer schema may make an event. */
  static final class UnknownMember extends DataException {
    UnknownMember(String detail) {
      super(Refusal.MALFORMED.code() + ": " + detail);
    }
  }

  private EventRecords() {}

  /** Throws a {@link DataException} for the dead-letter topic if the record is no event. */
  static Event toEvent(
      SinkRecord record, Settings settings, Schema schema, List<String> ignored, FilingTime time) {
    CastCheck.requireUnchanged(record);
    return read(record, settings, schema, ignored::contains, time);
  }

  private static Event read(
      SinkRecord record,
      Settings settings,
      Schema schema,
      Predicate<String> ignored,
      FilingTime time) {
    Map<Object, Object> whole = members(record.value());
    Map<Object, Object> value = without(ignored, whole, schema);
    requireUncutNumbers(RecordBytes.check(record, value, ignored), value);
    Kind kind = kind(text(value, "kind"), settings);
    Long amount = number(value, "amount");
    if ((amount == null) != (kind == Kind.SIGNAL)) {
      throw malformed("An authorization needs an 'amount', and a signal has none.");
    }
    String id = text(value, "id");
    String device = text(value, "device");
    Stamp stamp = stamp(number(value, "earliest"), number(value, "latest"));
    Long given = number(value, "sent");
    long sent = given != null ? given : stamp != null ? stamp.earliest() : timestampMicros(record);
    if (stamp == null && time == FilingTime.RECORD) {
      // A Kafka timestamp is cut to a whole millisecond.
      long widthMicros =
          given != null ? 0 : Math.min(Micros.MILLI - 1, settings.maxUncertaintyMicros());
      stamp = new Stamp(sent, sent + widthMicros);
    }
    return new Event(
        name(id != null ? id : idFromPlace(record, whole), name -> Names.idFault("id", name)),
        name(key(record, text(value, "key")), name -> Names.keyFault("key", name)),
        kind,
        amount == null ? 0 : amount,
        device,
        sent,
        stamp,
        addedFields(value, schema));
  }

  private static List<@Nullable Object> addedFields(Map<Object, Object> value, Schema schema) {
    List<@Nullable Object> values = new ArrayList<>();
    for (var field : schema.fields()) {
      Object given = value.get(field.name());
      Object read = asNumber(given) != null ? asNumber(given) : given;
      String fault = field.fault(read);
      if (fault != null) {
        throw malformed(fault);
      }
      values.add(read);
    }
    return values;
  }

  /**
   * The record as a task would send it that ignores all it may, and files by arrival. Nodes take
   * that copy for as long as any other. Null if no settings make an event of the record.
   */
  static @Nullable Event underLoosestSettings(SinkRecord record, Settings settings) {
    try {
      return read(
          record, settings, Schema.EMPTY, name -> !ALWAYS_READ.contains(name), FilingTime.ARRIVAL);
    } catch (DataException stillMalformed) {
      return null;
    }
  }

  private static Map<Object, Object> members(Object value) {
    Map<Object, Object> members = new HashMap<>();
    if (value instanceof Struct struct) {
      struct.schema().fields().forEach(field -> members.put(field.name(), valueOf(struct, field)));
    } else if (value instanceof Map<?, ?> map) {
      members.putAll(map);
    } else {
      throw malformed("The value must be an object. Use a converter such as JsonConverter.");
    }
    return members;
  }

  /** A converter may give 12 for a decimal of 12.00, which must not pass for 12 cents. */
  private static Object valueOf(Struct struct, Field field) {
    Object value = struct.get(field);
    if (value instanceof BigDecimal decimal
        && decimal.scale() == 0
        && field.schema().parameters() != null) {
      String scale = field.schema().parameters().getOrDefault(Decimal.SCALE_FIELD, "0");
      return scale.equals("0") ? decimal : decimal.setScale(1);
    }
    return value;
  }

  private static Map<Object, Object> without(
      Predicate<String> ignored, Map<Object, Object> whole, Schema schema) {
    Map<Object, Object> members = new HashMap<>(whole);
    members.keySet().removeIf(name -> ignored.test(String.valueOf(name)));
    for (Object name : members.keySet()) {
      if (!Event.MEMBERS.contains(String.valueOf(name))
          && schema.field(String.valueOf(name)).isEmpty()) {
        throw new UnknownMember(
            "An event has no member '%s'. To leave it out, list it in %s."
                .formatted(name, ConnectorOptions.IGNORE));
      }
    }
    return members;
  }

  /** A cast may have made a narrower number or a string of one. */
  private static void requireUncutNumbers(Set<Long> cut, Map<Object, Object> value) {
    if (cut.isEmpty()) {
      return;
    }
    Set<String> spelled = cut.stream().map(String::valueOf).collect(Collectors.toSet());
    value.forEach(
        (name, field) -> {
          if (spelled.contains(String.valueOf(field))) {
            throw malformed("'" + name + "' does not fit in 64 bits.");
          }
        });
  }

  /** A node would refuse a bad name too, but some records are only looked up, and never sent. */
  private static String name(String name, Function<String, @Nullable String> rule) {
    String fault = rule.apply(name);
    if (fault != null) {
      throw malformed(fault);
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

  private static long timestampMicros(SinkRecord record) {
    Long millis = record.timestamp();
    if (millis == null || millis >= Micros.NEVER / Micros.MILLI) {
      throw malformed(
          "The record has no timestamp in milliseconds. Give it one, or a 'sent' field.");
    }
    return millis * Micros.MILLI;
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
      throw malformed(
          "'" + name + "' must be a whole number, or a decimal of scale 0, within 64 bits.");
    }
    return number;
  }

  static @Nullable Long asNumber(@Nullable Object field) {
    if (field instanceof Long
        || field instanceof Integer
        || field instanceof Short
        || field instanceof Byte) {
      return ((Number) field).longValue();
    }
    if (field instanceof BigDecimal decimal
        && decimal.scale() == 0
        && decimal.unscaledValue().bitLength() < Long.SIZE) {
      return decimal.longValue();
    }
    return null;
  }

  static DataException malformed(String detail) {
    return new DataException(Refusal.MALFORMED.code() + ": " + detail);
  }
}
