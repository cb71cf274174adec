package io.tidemark.connect;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Kafka's {@code JsonConverter} silently keeps the low 64 bits of a whole number, so 2^64 + 5
 * arrives as 5. It also keeps only the first value of a record, and the last of two members with
 * one name. Only the record's bytes show that, and they are taken from the worker's own class.
 */
final class RecordBytes {
  private static final Logger LOG = LoggerFactory.getLogger(RecordBytes.class);
  private static final AtomicBoolean WARNED = new AtomicBoolean();

  /** It takes what the converter takes. */
  private static final JsonFactory JSON =
      JsonFactory.builder().enable(JsonReadFeature.ALLOW_LEADING_ZEROS_FOR_NUMBERS).build();

  private RecordBytes() {}

  /**
   * Throws a {@link DataException} if that converter would drop a value or a member. Returns what
   * it makes of each number in the record's value that does not fit, with no names, since a
   * transform may have changed them. Ignored fields may hold anything.
   */
  static Set<Long> check(SinkRecord record, List<String> ignored) {
    byte[] text = originalValue(record);
    Set<Long> lowBits = new HashSet<>();
    if (text == null) {
      return lowBits;
    }
    Deque<Set<String>> namesOfOpenObjects = new ArrayDeque<>();
    try (JsonParser parser = JSON.createParser(text)) {
      for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
        if (token == JsonToken.START_OBJECT) {
          namesOfOpenObjects.push(new HashSet<>());
        } else if (token == JsonToken.END_OBJECT) {
          namesOfOpenObjects.pop();
          if (parser.getParsingContext().inRoot() && goesOn(parser)) {
            throw EventRecords.malformed(
                "Something follows the record's JSON object. Put one event in each record.");
          }
        } else if (token == JsonToken.FIELD_NAME) {
          if (ignored.contains(parser.currentName()) && !isAtPayloadOfSchema(parser, record)) {
            parser.nextToken();
            parser.skipChildren();
          } else if (!namesOfOpenObjects.element().add(parser.currentName())) {
            throw EventRecords.malformed("'" + parser.currentName() + "' is given twice.");
          }
        } else if (token == JsonToken.VALUE_NUMBER_INT
            && parser.getNumberType() == JsonParser.NumberType.BIG_INTEGER) {
          lowBits.add(parser.getBigIntegerValue().longValue());
        }
      }
    } catch (IOException noJson) {
      // Another converter has read it.
    }
    return lowBits;
  }

  private static boolean goesOn(JsonParser parser) {
    try {
      return parser.nextToken() != null;
    } catch (IOException withNoJson) {
      return true;
    }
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
            "The worker, or a transform, does not show a record's bytes, so what the converter has dropped, or cut to 64 bits, goes unnoticed. Use the version of Kafka that docs/kafka.md names. {}",
            e.toString());
      }
      return null;
    }
  }
}
