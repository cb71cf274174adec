package io.tidemark.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

class LetterWriterTest {
  @Test
  void onlyTheLetterOfAnOldRecordIsStampedAnewSoThatRetentionKeepsIt() {
    long recentMs = System.currentTimeMillis() - 3_600_000;

    var old = letterOfARecordAt(1_799_000_000);

    assertThat(letterOfARecordAt(recentMs).timestamp()).isEqualTo(recentMs);
    assertThat(old.timestamp()).isNull();
    assertThat(old.headers().lastHeader("tidemark.timestamp").value())
        .asString()
        .isEqualTo("1799000000");
    assertThat(old.headers().lastHeader("till").value()).containsExactly(7);
    assertThat(old.value()).asString().isEqualTo("{}");
  }

  private static ProducerRecord<byte[], byte[]> letterOfARecordAt(long timestampMs) {
    var record = Records.of(0, 7, timestampMs, "shop", "{}");
    record.headers().add("till", new byte[] {7});
    return LetterWriter.recordOf(
        new DeadLetter(record, "past-horizon: Too old."), "dead", "in", 86_400_000);
  }
}
