package io.tidemark.kafka;

import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;

/** A record that does not count. Its {@code reason} is a code, a colon and a detail. */
record DeadLetter(ConsumerRecord<byte[], byte[]> record, String reason) implements RefusedRecord {
  TopicPartition partition() {
    return IntakeTask.partitionOf(record);
  }

  long sizeBytes() {
    return sizeBytes(record) + reason.length();
  }

  static long sizeBytes(ConsumerRecord<byte[], byte[]> record) {
    long bytes = length(record.key()) + length(record.value());
    for (Header header : record.headers()) {
      bytes += header.key().length() + length(header.value());
    }
    return bytes;
  }

  private static long length(byte[] bytes) {
    return bytes == null ? 0 : bytes.length;
  }
}
