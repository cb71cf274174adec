package io.tidemark.kafka;

import static io.tidemark.kafka.EventRecords.malformed;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import io.tidemark.json.JsonInput;
import io.tidemark.json.JsonInput.Unfit;
import java.io.IOException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.connect.data.Date;
import org.apache.kafka.connect.data.Decimal;
import org.apache.kafka.connect.data.Time;
import org.apache.kafka.connect.data.Timestamp;
import org.jspecify.annotations.Nullable;

/**
 * JSON, read once from a record's bytes. In Connect's envelope, values are taken as they are
 * written, and never forced into their schema's types. The schema only supplies defaults, and says
 * which values are decimals, and which numbers are not whole ones or in another unit.
 */
final class JsonFormat implements RecordFormat {
  private static final Set<String> UNFIT_TYPES = Set.of("float", "double", "bytes");
  private static final Set<String> IN_OTHER_UNITS =
      Set.of(Timestamp.LOGICAL_NAME, Date.LOGICAL_NAME, Time.LOGICAL_NAME);

  /** {@code payload} is an object's members, or any other value. */
  private record Content(@Nullable Object payload, @Nullable Object schema) {}

  private record Members(List<Member> all) {}

  private final boolean hasEnvelope;
  private final boolean keepsNulls;

  JsonFormat(boolean hasEnvelope, boolean keepsNulls) {
    this.keepsNulls = keepsNulls;
    this.hasEnvelope = hasEnvelope;
  }

  @Override
  public List<Member> members(ConsumerRecord<byte[], byte[]> record) {
    Content content = read("value", record.value());
    if (!(content.payload() instanceof Members written)) {
      throw malformed("The record's value must be a JSON object.");
    }
    return content.schema() instanceof Map<?, ?> schema
        ? underSchema(written.all(), schema)
        : written.all();
  }

  @Override
  public @Nullable Object key(ConsumerRecord<byte[], byte[]> record) {
    Content content = read("key", record.key());
    return typed(content.payload(), content.schema());
  }

  @Override
  public String description() {
    return !hasEnvelope ? "json" : keepsNulls ? "envelope with nulls" : "envelope";
  }

  private Content read(String part, byte @Nullable [] bytes) {
    if (bytes == null) {
      return new Content(null, null);
    }
    try (JsonParser in = JsonInput.FACTORY.createParser(bytes)) {
      if (in.nextToken() == null) {
        return new Content(null, null);
      }
      Content content = hasEnvelope ? readEnvelope(part, in) : new Content(readPayload(in), null);
      if (in.nextToken() != null) {
        throw malformed("Something follows the JSON of the record's " + part + ".");
      }
      return content;
    } catch (IOException e) {
      String why = e instanceof JsonProcessingException json ? json.getOriginalMessage() : "" + e;
      throw malformed("The record's %s is not valid JSON: %.200s".formatted(part, why));
    }
  }

  private static Content readEnvelope(String part, JsonParser in) throws IOException {
    Map<String, @Nullable Object> found = new HashMap<>();
    boolean isSound = in.currentToken() == JsonToken.START_OBJECT;
    for (String name; isSound && (name = in.nextFieldName()) != null; ) {
      in.nextToken();
      isSound = !found.containsKey(name);
      found.put(name, name.equals("payload") ? readPayload(in) : readTree(in));
    }
    if (!isSound || !found.keySet().equals(Set.of("schema", "payload"))) {
      throw malformed(
          "The record's %s must have just 'schema' and 'payload'. For plain JSON, set %1$s.converter.schemas.enable=false."
              .formatted(part));
    }
    return new Content(found.get("payload"), found.get("schema"));
  }

  private static @Nullable Object readPayload(JsonParser in) throws IOException {
    if (in.currentToken() != JsonToken.START_OBJECT) {
      Object value = JsonInput.valueAt(in);
      in.skipChildren();
      return value;
    }
    List<Member> members = new ArrayList<>();
    for (String name; (name = in.nextFieldName()) != null; in.skipChildren()) {
      in.nextToken();
      members.add(new Member(name, JsonInput.valueAt(in)));
    }
    return new Members(members);
  }

  /** Of maps, lists and values. The parser limits its depth. */
  private static @Nullable Object readTree(JsonParser in) throws IOException {
    if (in.currentToken() == JsonToken.START_OBJECT) {
      Map<String, @Nullable Object> members = new HashMap<>();
      for (String name; (name = in.nextFieldName()) != null; ) {
        in.nextToken();
        if (members.containsKey(name)) {
          throw malformed("The record's schema gives '%.64s' more than once.".formatted(name));
        }
        members.put(name, readTree(in));
      }
      return members;
    } else if (in.currentToken() == JsonToken.START_ARRAY) {
      List<@Nullable Object> items = new ArrayList<>();
      while (in.nextToken() != JsonToken.END_ARRAY) {
        items.add(readTree(in));
      }
      return items;
    }
    return JsonInput.valueAt(in);
  }

  private List<Member> underSchema(List<Member> written, Map<?, ?> schema) {
    Map<String, Map<?, ?>> fields = new HashMap<>();
    if (schema.get("fields") instanceof List<?> listed) {
      for (Object each : listed) {
        if (each instanceof Map<?, ?> field && field.get("field") instanceof String name) {
          fields.put(name, field);
        }
      }
    }
    List<Member> members = new ArrayList<>();
    for (Member member : written) {
      Object declared = fields.remove(member.name());
      Object value = typed(member.value(), declared != null ? declared : schema.get("values"));
      members.add(new Member(member.name(), value));
    }
    fields.forEach((name, absent) -> members.add(new Member(name, typed(null, absent))));
    return members;
  }

  private @Nullable Object typed(@Nullable Object written, @Nullable Object declared) {
    if (!(declared instanceof Map<?, ?> schema)) {
      return written;
    }
    Object value = written != null || keepsNulls ? written : schema.get("default");
    String name = String.valueOf(schema.get("name"));
    if (value == null) {
      return null;
    } else if (name.equals(Decimal.LOGICAL_NAME)) {
      return schema.get("parameters") instanceof Map<?, ?> parameters
              && "0".equals(parameters.get(Decimal.SCALE_FIELD))
          ? wholeDecimal(value)
          : Unfit.OTHER;
    }
    return IN_OTHER_UNITS.contains(name) || UNFIT_TYPES.contains(String.valueOf(schema.get("type")))
        ? Unfit.OTHER
        : value;
  }

  /** Connect writes one as a number, or as the bytes of a two's complement in Base64. */
  private static Object wholeDecimal(Object value) {
    if (!(value instanceof String text)) {
      return value;
    }
    try {
      return ConverterFormat.whole(new BigInteger(Base64.getDecoder().decode(text)));
    } catch (IllegalArgumentException noNumber) {
      return Unfit.OTHER;
    }
  }
}
