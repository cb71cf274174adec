package io.tidemark.connect;

import java.nio.charset.StandardCharsets;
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

  /** Every number with fewer digits fits. */
  private static final int FEWEST_DIGITS = 19;

  private OversizedNumbers() {}

  /**
   * What that converter makes of each number in the record's value that does not fit, unless it
   * follows the name of an ignored field.
   */
  static Set<Long> lowBitsIn(SinkRecord record, List<String> ignored) {
    byte[] text = originalValue(record);
    Set<Long> found = new HashSet<>();
    int nameStart = 0;
    int nameEnd = 0;
    int start = 0;
    while (text != null && start < text.length) {
      int end = start;
      if (text[start] == '"') {
        nameStart = start + 1;
        nameEnd = closingQuote(text, nameStart);
        start = nameEnd + 1;
        continue;
      }
      long low = 0;
      while (end < text.length && text[end] >= '0' && text[end] <= '9') {
        low = 10 * low + (text[end++] - '0');
      }
      if (end - start >= FEWEST_DIGITS && !ignored.contains(between(text, nameStart, nameEnd))) {
        boolean negative = start > 0 && text[start - 1] == '-';
        long kept = negative ? -low : low;
        // The converter allows leading zeros.
        String digits = between(text, start, end).replaceFirst("^0+(?=.)", "");
        if (!Long.toString(kept).equals(negative && !digits.equals("0") ? "-" + digits : digits)) {
          found.add(kept);
        }
      }
      start = Math.max(end, start + 1);
    }
    return found;
  }

  private static int closingQuote(byte[] text, int from) {
    int at = from;
    while (at < text.length && text[at] != '"') {
      at += text[at] == '\\' ? 2 : 1;
    }
    return Math.min(at, text.length);
  }

  private static String between(byte[] text, int from, int until) {
    return new String(text, from, until - from, StandardCharsets.UTF_8);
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
