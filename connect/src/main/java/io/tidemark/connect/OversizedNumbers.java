package io.tidemark.connect;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Kafka's {@code JsonConverter} silently keeps the low 64 bits of a whole number, so 2^64 + 5
 * arrives as 5. Only the record's bytes show that, and they are taken from the worker's own class.
 */
final class OversizedNumbers {
  private static final Logger LOG = LoggerFactory.getLogger(OversizedNumbers.class);
  private static final AtomicBoolean WARNED = new AtomicBoolean();

  /** It takes what the converter takes. */
  private static final JsonFactory JSON =
      JsonFactory.builder().enable(JsonReadFeature.ALLOW_LEADING_ZEROS_FOR_NUMBERS).build();

  private OversizedNumbers() {}

  /**
   * What that converter makes of each number in the record's value that does not fit, but for those
   * in ignored fields. It gives no names, since a transform may have changed them.
   */
  static Set<Long> lowBitsIn(SinkRecord record, List<String> ignored) {
    byte[] text = originalValue(record);
    Set<Long> found = new HashSet<>();
    if (text == null) {
      return found;
    }
    try (JsonParser parser = JSON.createParser(text)) {
      for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
        if (token == JsonToken.FIELD_NAME
            && ignored.contains(parser.currentName())
            && !isAtPayloadOfSchema(parser, record)) {
          parser.nextToken();
          parser.skipChildren();
        } else if (token == JsonToken.VALUE_NUMBER_INT
            && parser.getNumberType() == JsonParser.NumberType.BIG_INTEGER) {
          found.add(parser.getBigIntegerValue().longValue());
        }
      }
    } catch (IOException noJson) {
      // Another converter has read it, or this one stopped before this point.
    }
    return found;
  }

  private static boolean isAtPayloadOfSchema(JsonParser parser, SinkRecord record)
      throws IOException {
    return record.valueSchema() != null
        && parser.getParsingContext().getParent().inRoot()
        && parser.currentName().equals("payload");
  }

  private static byte @Nullable [] originalValue(SinkRecord record) {
    try {
      Object context = record.getClass().getMethod("context").invoke(record);
      Object original = context.getClass().getMethod("original").invoke(context);
      return (byte[]) ((ConsumerRecord<?, ?>) original).value();
    } catch (ReflectiveOperationException | ClassCastException e) {
      if (!WARNED.getAndSet(true)) {
        LOG.warn(
            "The worker, or a transform, does not show a record's bytes, so a number that the converter has cut to 64 bits goes unnoticed. Use the version of Kafka that docs/kafka.md names. {}",
            e.toString());
      }
      return null;
    }
  }
}
