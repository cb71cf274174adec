package io.tidemark.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;

/** Records as a consumer gives them, and the least settings that read them. */
final class Records {
  private Records() {}

  /** The key and the value have ' in place of ". */
  static ConsumerRecord<byte[], byte[]> of(
      int partition, long offset, long timestampMillis, String key, String value) {
    return of(partition, offset, timestampMillis, key, value, Optional.empty());
  }

  static ConsumerRecord<byte[], byte[]> of(
      int partition,
      long offset,
      long timestampMillis,
      String key,
      String value,
      Optional<Integer> leaderEpoch) {
    return new ConsumerRecord<>(
        "events",
        partition,
        offset,
        timestampMillis,
        TimestampType.CREATE_TIME,
        0,
        0,
        bytes(key),
        bytes(value),
        new RecordHeaders(),
        leaderEpoch);
  }

  private static byte[] bytes(String text) {
    return text == null ? null : text.replace('\'', '"').getBytes(UTF_8);
  }

  static IntakeOptions options(Map<String, String> more) {
    Map<String, String> values = new HashMap<>();
    values.put("name", "test");
    values.put("topics", "events");
    values.put("kafka.bootstrap.servers", "127.0.0.1:1");
    values.put("tidemark.nodes", "http://127.0.0.1:1");
    values.putAll(more);
    return new IntakeOptions(values);
  }
}
