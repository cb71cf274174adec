package io.tidemark.kafka;

import static io.tidemark.kafka.IntakeOptions.KEY_CONVERTER;
import static io.tidemark.kafka.IntakeOptions.VALUE_CONVERTER;

import io.tidemark.cluster.KeyHash;
import io.tidemark.cluster.Schema;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.json.EventFields;
import io.tidemark.kafka.RecordFormat.Member;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.errors.RetriableException;
import org.apache.kafka.connect.storage.StringConverter;
import org.jspecify.annotations.Nullable;

/**
 * Reads a record as an event, by the rules of {@code POST /v1/events}. Its id, key, amount and
 * {@code sent} depend only on the record and the {@link #mapping}, and not on the moment of
 * delivery. So a record that is delivered again can't count twice.
 */
final class EventRecords implements AutoCloseable {
  /** The fields that can't be ignored. */
  static final List<String> ALWAYS_READ =
      List.of("id", "key", "kind", "amount", "sent", "earliest", "latest");

  /** A record that a newer schema may make an event. */
  static final class UnknownMember extends DataException {
    UnknownMember(String detail) {
      super(
          detail
              + " Or list it in %s or %s.".formatted(IntakeOptions.RENAME, IntakeOptions.IGNORE));
    }
  }

  private final RecordFormat keys;
  private final RecordFormat values;
  private final Map<String, String> renames;
  private final Set<String> ignored;
  private final @Nullable String kind;
  private final FilingTime time;

  EventRecords(IntakeOptions options) {
    keys = formatOf(options, KEY_CONVERTER);
    values = formatOf(options, VALUE_CONVERTER);
    renames = options.renames();
    ignored = Set.copyOf(options.getList(IntakeOptions.IGNORE));
    kind = options.getString(IntakeOptions.KIND);
    time = options.time();
  }

  /** Kafka's own converters are known by their names, which a worker lets users shorten. */
  private static RecordFormat formatOf(IntakeOptions options, String setting) {
    String name = options.text(setting);
    Map<String, Object> settings = options.originalsWithPrefix(setting + ".");
    return switch (name.replaceAll("^org\\.apache\\.kafka\\..*\\.|Converter$", "")) {
      case "Json" ->
          new JsonFormat(
              !options.text(setting + ".schemas.enable").equalsIgnoreCase("false"),
              RecordFormat.keepsNulls(settings));
      case "", "String", "ByteArray" ->
          setting.equals(VALUE_CONVERTER)
              ? new JsonFormat(false, false)
              : new ConverterFormat(setting, StringConverter.class.getName(), settings);
      default -> new ConverterFormat(setting, name, settings);
    };
  }

  Mapping mapping() {
    return new Mapping(
        KeyHash.hash(
            keys.description() + " " + values.description() + " " + new TreeMap<>(renames) + kind),
        KeyHash.hash(keys.otherSettings() + " " + values.otherSettings()));
  }

  FilingTime time() {
    return time;
  }

  boolean hasConverter() {
    return keys.mayFail() || values.mayFail();
  }

  /** Throws a {@link DataException} for the dead-letter topic if the record is no event. */
  Event toEvent(ConsumerRecord<byte[], byte[]> record, Settings settings, Schema schema) {
    return read(record, settings, schema, ignored::contains, time);
  }

  /**
   * The record as a task would send it that ignores all it may, and files by arrival. Nodes take
   * that copy for as long as any other. Null if no such settings make an event of the record. The
   * converters must have read it before.
   */
  @Nullable Event underLoosestSettings(ConsumerRecord<byte[], byte[]> record, Settings settings) {
    try {
      return read(
          record, settings, Schema.EMPTY, name -> !ALWAYS_READ.contains(name), FilingTime.ARRIVAL);
    } catch (ConverterFormat.Failure e) {
      throw new RetriableException("The converter fails on a record that it has just read.", e);
    } catch (DataException stillMalformed) {
      return null;
    }
  }

  /** Only so that the converters may see a sound record, by which they can be tried later. */
  void tryToConvert(ConsumerRecord<byte[], byte[]> record) {
    try {
      if (values.members(record).stream().noneMatch(this::isKey)) {
        keys.key(record);
      }
    } catch (DataException unsound) {
      // It is judged in its turn.
    }
  }

  private boolean isKey(Member member) {
    return member.value() != null && nameOf(member).equals("key");
  }

  private String nameOf(Member member) {
    return renames.getOrDefault(member.name(), member.name());
  }

  private Event read(
      ConsumerRecord<byte[], byte[]> record,
      Settings settings,
      Schema schema,
      Predicate<String> isIgnored,
      FilingTime filing) {
    var fields = new EventFields(settings, schema);
    Map<String, Object> given = new HashMap<>();
    for (Member member : values.members(record)) {
      String name = nameOf(member);
      if (!isIgnored.test(name)) {
        fields.add(name, member.value());
      }
      if (member.value() != null) {
        given.put(name, member.value());
      }
    }
    if (!given.containsKey("id")) {
      fields.supply("id", idFromPlace(record, given));
    }
    if (!given.containsKey("key")) {
      fields.supply("key", ownKey(record));
    }
    if (kind != null && !given.containsKey("kind")) {
      fields.supply("kind", kind);
    }
    String fault = fields.fault();
    if (fault != null) {
      throw fields.faultIsUnknownMember() ? new UnknownMember(fault) : malformed(fault);
    }
    return timed(fields.toEvent(), record, settings, filing);
  }

  /** Null if it has none. */
  private @Nullable String ownKey(ConsumerRecord<byte[], byte[]> record) {
    Object key = keys.key(record);
    if (key != null && !(key instanceof String)) {
      throw malformed("An event needs a 'key', or a record whose own key is a string.");
    }
    return (String) key;
  }

  private static Event timed(
      Event event, ConsumerRecord<?, ?> record, Settings settings, FilingTime filing) {
    Long given = event.sent();
    Stamp stamp = event.stamp();
    long sent = given != null ? given : stamp != null ? stamp.earliest() : timestampMicros(record);
    if (stamp == null && filing == FilingTime.RECORD) {
      // A Kafka timestamp is cut to a whole millisecond.
      long widthMicros =
          given != null ? 0 : Math.min(Micros.MILLI - 1, settings.maxUncertaintyMicros());
      stamp = new Stamp(sent, sent + widthMicros);
    }
    return new Event(
        event.id(),
        event.key(),
        event.kind(),
        event.amount(),
        event.device(),
        sent,
        stamp,
        event.fields());
  }

  /**
   * Another Kafka cluster, or a topic that is made again, has other records in the same places.
   * Ignored fields count too, since that setting may change before a record is delivered again.
   * Clusters have stored such ids, so this must never change.
   */
  private static String idFromPlace(ConsumerRecord<?, ?> record, Map<String, Object> given) {
    Object earliest = given.get("earliest");
    String content =
        record.topic()
            + " "
            + (record.timestamp() < 0 ? null : (Object) record.timestamp())
            + " "
            + given.get("amount")
            + " "
            + (earliest == null ? "" : earliest + "/" + given.get("latest"))
            + " "
            + (given.get("device") instanceof String device ? device : null);
    return Long.toHexString(KeyHash.hash(content))
        + "-"
        + record.partition()
        + "-"
        + record.offset();
  }

  private static long timestampMicros(ConsumerRecord<?, ?> record) {
    if (record.timestamp() < 0 || record.timestamp() >= Micros.NEVER / Micros.MILLI) {
      throw malformed(
          "The record has no timestamp in milliseconds. Give it one, or a 'sent' field.");
    }
    return record.timestamp() * Micros.MILLI;
  }

  static DataException malformed(String detail) {
    return new DataException(detail);
  }

  @Override
  public void close() {
    keys.close();
    values.close();
  }
}
