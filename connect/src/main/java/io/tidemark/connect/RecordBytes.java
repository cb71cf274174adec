package io.tidemark.connect;

import static io.tidemark.connect.EventRecords.malformed;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/**
 * Finds what Kafka's {@code JsonConverter} has changed in silence. It keeps the low 64 bits of a
 * whole number, only the first value of a record, and the last of two members with one name. Under
 * a schema it also forces each value into its type, so 5.7 arrives as 5 and "12" as 0, and drops
 * the members that the schema lacks. Only the record's bytes show that, and they are taken from the
 * worker's own class.
 */
final class RecordBytes {
  /** It takes what the converter takes. */
  private static final JsonFactory JSON =
      JsonFactory.builder().enable(JsonReadFeature.ALLOW_LEADING_ZEROS_FOR_NUMBERS).build();

  private static final Map<String, Integer> BITS =
      Map.of("int8", 8, "int16", 16, "int32", 32, "int64", 64);

  /** The converter writes these for a float or double, but reads them as 0. */
  private static final Set<Object> NOT_FINITE = Set.of("NaN", "Infinity", "-Infinity");

  /** The fields whose numbers no transform may change. */
  static final List<String> UNCHANGEABLE = List.of("amount", "sent", "earliest", "latest");

  private final JsonParser parser;
  private final boolean hasEnvelope;
  private final Set<Long> lowBits = new HashSet<>();

  /** The event's fields when a value is read, and null otherwise. */
  private final @Nullable Set<Object> eventFields;

  private RecordBytes(JsonParser parser, boolean hasEnvelope, @Nullable Set<Object> eventFields) {
    this.eventFields = eventFields;
    this.parser = parser;
    this.hasEnvelope = hasEnvelope;
  }

  /** Throws unless that worker's records lead to their bytes. */
  @SuppressWarnings("ReturnValueIgnored") // Only a missing method matters, and that throws.
  static void requireShownBy(ClassLoader worker) throws ReflectiveOperationException {
    Class.forName("org.apache.kafka.connect.runtime.InternalSinkRecord", false, worker)
        .getMethod("context")
        .getReturnType()
        .getMethod("original");
  }

  /**
   * Throws a {@link DataException} if that converter would drop or force a value or a member, or if
   * a transform has changed a time or the amount. Returns what it makes of each number in the
   * record's value that does not fit, with no names, since a transform may have changed them.
   * Ignored fields may hold anything.
   */
  static Set<Long> check(
      SinkRecord record, Map<Object, Object> delivered, Predicate<String> ignored) {
    ConsumerRecord<?, ?> original = originalOf(record);
    if (original == null) {
      return Set.of();
    }
    if (original.timestamp()
        != requireNonNullElse(record.timestamp(), ConsumerRecord.NO_TIMESTAMP)) {
      throw changed("timestamp");
    }
    byte[] value = original.value() instanceof byte[] given ? given : new byte[0];
    try (JsonParser parser = JSON.createParser(value)) {
      var bytes = new RecordBytes(parser, record.valueSchema() != null, delivered.keySet());
      if (parser.nextToken() == JsonToken.START_OBJECT) {
        String notAlone =
            "Something follows the record's JSON object. Put one event in each record.";
        if (bytes.readChecked(null, ignored, notAlone) instanceof Map<?, ?> written) {
          requireUnchanged(written, delivered);
        }
      }
      return bytes.lowBits;
    } catch (IOException noJson) {
      // Another converter has read it.
      return Set.of();
    }
  }

  /**
   * The same for a key which that converter has read.
   *
   * @param fixedSchema the converter's own, or empty if a key that has a schema brings it
   */
  static Set<Long> checkKey(
      byte[] key, boolean hasSchema, String fixedSchema, Predicate<String> ignored) {
    try (JsonParser parser = JSON.createParser(key)) {
      Object schema = hasSchema && !fixedSchema.isEmpty() ? readSchema(fixedSchema) : null;
      var bytes = new RecordBytes(parser, hasSchema && schema == null, null);
      if (parser.nextToken() != null) {
        bytes.readChecked(
            schema,
            ignored,
            "Something follows the JSON of the record's key. Read plain text with StringConverter.");
      }
      return bytes.lowBits;
    } catch (IOException e) {
      throw malformed("The record's key is not JSON.");
    }
  }

  private static Object readSchema(String text) throws IOException {
    try (JsonParser parser = JSON.createParser(text)) {
      parser.nextToken();
      return new RecordBytes(parser, false, null).read(any -> false);
    }
  }

  /** Checks a whole key or value, from its first token on, and returns it without an envelope. */
  private Object readChecked(
      @Nullable Object fixedSchema, Predicate<String> ignored, String notAlone) throws IOException {
    Object root = read(ignored);
    if (goesOn()) {
      throw malformed(notAlone);
    }
    if (hasEnvelope && root instanceof Map<?, ?> envelope) {
      requireFit("payload", envelope.get("payload"), envelope.get("schema"), ignored);
      return envelope.get("payload") instanceof Map<?, ?> payload ? payload : root;
    }
    requireFit("payload", root == JsonToken.VALUE_NULL ? null : root, fixedSchema, ignored);
    return root;
  }

  /** Leaves out the members that are null, and gives only the first token of an ignored one. */
  private Map<String, Object> readObject(Predicate<String> ignored) throws IOException {
    boolean isEnvelope = hasEnvelope && parser.getParsingContext().getParent().inRoot();
    Map<String, Object> members = new HashMap<>();
    while (parser.nextToken() == JsonToken.FIELD_NAME) {
      String name = parser.currentName();
      parser.nextToken();
      boolean isSchema = isEnvelope && name.equals("schema");
      boolean isPayload = isEnvelope && name.equals("payload");
      if (ignored.test(name) && !isSchema && !isPayload) {
        members.put(name, parser.currentToken());
        parser.skipChildren();
      } else if (members.put(name, read(isSchema ? any -> false : ignored)) != null) {
        throw malformed("'" + name + "' is given twice.");
      }
    }
    members.values().removeIf(value -> value == JsonToken.VALUE_NULL);
    return members;
  }

  /** A map, list, string or number. Any other value is given as its token. */
  private Object read(Predicate<String> ignored) throws IOException {
    return switch (parser.currentToken()) {
      case START_OBJECT -> readObject(ignored);
      case START_ARRAY -> {
        List<Object> items = new ArrayList<>();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          items.add(read(ignored));
        }
        yield items;
      }
      case VALUE_NUMBER_INT -> {
        BigInteger number = parser.getBigIntegerValue();
        if (number.bitLength() >= Long.SIZE) {
          lowBits.add(number.longValue());
        }
        yield number;
      }
      case VALUE_NUMBER_FLOAT -> parser.getDoubleValue();
      case VALUE_STRING -> parser.getText();
      default -> parser.currentToken();
    };
  }

  private boolean goesOn() {
    try {
      return parser.nextToken() != null;
    } catch (IOException withNoJson) {
      return true;
    }
  }

  private void requireFit(
      Object name, @Nullable Object written, @Nullable Object declared, Predicate<String> ignored) {
    if (!(declared instanceof Map<?, ?> schema)) {
      return;
    }
    Object value = written != null ? written : schema.get("default");
    if (value == null) {
      return;
    }
    String type = String.valueOf(schema.get("type"));
    Integer bits = BITS.get(type);
    if (bits != null && !(value instanceof BigInteger number && number.bitLength() < bits)) {
      throw malformed(
          "By its schema, '%s' must be a whole number that fits in %d bits.".formatted(name, bits));
    }
    if (type.equals("string") && !(value instanceof String)) {
      throw malformed("By its schema, '%s' must be a string.".formatted(name));
    }
    if (type.equals("boolean") && !(value instanceof JsonToken token && token.isBoolean())) {
      throw malformed("By its schema, '%s' must be true or false.".formatted(name));
    }
    if (type.equals("float") || type.equals("double")) {
      boolean isDropped = eventFields != null && !eventFields.contains(name);
      if (!(value instanceof Number number
          ? fits(number, type)
          : isDropped && NOT_FINITE.contains(value))) {
        throw malformed(
            "By its schema, '%s' must be a number that fits in a %s.".formatted(name, type));
      }
    }
    if (value instanceof Map<?, ?> members) {
      requireMembersFit(members, schema, ignored);
    }
  }

  private void requireMembersFit(Map<?, ?> members, Map<?, ?> schema, Predicate<String> ignored) {
    Map<String, Map<?, ?>> fields = fieldsOf(schema);
    boolean isKeyAbsent = false;
    for (var field : fields.entrySet()) {
      if (!members.containsKey(field.getKey()) && !ignored.test(field.getKey())) {
        requireFit(field.getKey(), null, field.getValue(), ignored);
        isKeyAbsent |= eventFields == null && field.getValue().containsKey("default");
      }
    }
    for (var member : members.entrySet()) {
      String name = String.valueOf(member.getKey());
      Object field = "map".equals(schema.get("type")) ? schema.get("values") : fields.get(name);
      // Where a default stands in for the key, any unknown member may be the key, misspelled.
      if (field == null && (isKeyAbsent || !ignored.test(name))) {
        throw malformed("The record's schema lacks its member '%s'.".formatted(name));
      }
      if (!ignored.test(name)) {
        requireFit(name, member.getValue(), field, ignored);
      }
    }
  }

  /**
   * A float or double rounds fractions by nature. A whole result must agree with each significant
   * digit that was written, so 1.0E20 fits a float and 16777217 does not.
   */
  private static boolean fits(Number number, String type) {
    double converted = type.equals("float") ? number.floatValue() : number.doubleValue();
    if (!Double.isFinite(converted)) {
      return false;
    }
    if (converted != Math.rint(converted)) {
      return true;
    }
    BigDecimal written = new BigDecimal(number.toString()).stripTrailingZeros();
    return written.subtract(new BigDecimal(converted)).abs().compareTo(written.ulp()) < 0;
  }

  /** What is delivered as no whole number is malformed anyway, with a better message. */
  private static void requireUnchanged(Map<?, ?> written, Map<Object, Object> delivered) {
    for (String name : UNCHANGEABLE) {
      Long number = EventRecords.asNumber(delivered.get(name));
      if (written.get(name) instanceof Number before
          && (number == null ? delivered.get(name) == null : !isSame(before, number))) {
        throw changed("'" + name + "'");
      }
    }
  }

  /** One that was cut to 64 bits is found by its low bits. */
  private static boolean isSame(Number written, long delivered) {
    return written instanceof Double fraction
        ? fraction == (double) delivered
        : written.longValue() == delivered;
  }

  private static DataException changed(String what) {
    return malformed("A transform or converter has changed or dropped the record's " + what + ".");
  }

  private static Map<String, Map<?, ?>> fieldsOf(Map<?, ?> struct) {
    Map<String, Map<?, ?>> byName = new HashMap<>();
    if (struct.get("fields") instanceof List<?> fields) {
      for (Object each : fields) {
        if (each instanceof Map<?, ?> field) {
          byName.put(String.valueOf(field.get("field")), field);
        }
      }
    }
    return byName;
  }

  /** Null for a record that no worker has made. */
  static @Nullable ConsumerRecord<?, ?> originalOf(SinkRecord record) {
    if (record.getClass() == SinkRecord.class) {
      return null;
    }
    try {
      Object context = record.getClass().getMethod("context").invoke(record);
      return (ConsumerRecord<?, ?>) context.getClass().getMethod("original").invoke(context);
    } catch (ReflectiveOperationException | ClassCastException e) {
      throw WorkerFields.unsupported("a record's bytes", e);
    }
  }
}
