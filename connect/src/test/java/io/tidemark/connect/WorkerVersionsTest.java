package io.tidemark.connect;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The plugin on a broker and a worker of each version, beside another plugin's converter. */
@Tag("slow")
@Timeout(400)
class WorkerVersionsTest {
  @ParameterizedTest
  @ValueSource(strings = {"3.7.2", "3.9.1", "4.0.0"})
  void jsonAndTypedRecordsCountOnceThroughACrashAndATransformIsRefused(
      String version, @TempDir Path dir) throws Exception {
    KafkaRelease release = KafkaRelease.fetch(version, dir.resolve("release"));
    release.installTidemark();
    release.installConverter(CentsConverter.class);
    var spec = new LocalSpec(dir.resolve("cluster")).nodes(1).settings(Map.of("horizon", "10m"));
    try (var kafka = new KafkaFixture(dir.resolve("kafka"), "", release);
        var cluster = LocalCluster.start(spec).awaitReady();
        var ledger = new Ledger(kafka, cluster)) {
      kafka.createTopic("events", 2);
      kafka.createTopic("typed", 1);
      kafka.startWorker();
      Map<String, String> typed = new HashMap<>(Payments.sink(cluster, "typed"));
      typed.put("value.converter", CentsConverter.class.getName());
      typed.put("value.converter.field", "cents");
      typed.put("transforms", "rename");
      typed.put("transforms.rename.type", "org.apache.kafka.connect.transforms.ReplaceField$Value");
      typed.put("transforms.rename.renames", "cents:amount");
      kafka.add("typed", typed);
      assertThat(kafka.awaitTask("typed", "FAILED")).contains("Remove the setting 'transforms'");
      typed.keySet().removeIf(name -> name.startsWith("transforms"));
      typed.putAll(Map.of("tidemark.rename", "cents:amount", "tidemark.kind", "authorization"));
      kafka.add("typed", typed);
      kafka.add("in", Payments.sink(cluster, "events"));
      ledger.write("events", 0, "early", "{}");
      ledger.write("typed", 0, "early", new byte[3]);
      // The converter reads this one, which shows that no registry is at fault. It lacks a key.
      ledger.write("typed", 0, null, ByteBuffer.allocate(8).putLong(1).array());
      ledger.awaitCommitted("in", 1);
      ledger.awaitCommitted("typed", 2);

      try (var payments = new Payments(kafka)) {
        ledger.write("typed", 0, "shop", ByteBuffer.allocate(8).putLong(70_000).array());
        Thread.sleep(3_000);
        kafka.killWorker(0);
        ledger.write(
            "events", 1, "huge", "{'kind': 'authorization', 'amount': 18446744073709551621}");
        kafka.startWorker();
        payments.stopAndAssertOneInEachWindow(cluster);
      }

      assertThat(ledger.amounts("shop")).containsExactly(70_000L);
      assertThat(ledger.letters())
          .map(letter -> letter.key() + " " + Ledger.header(letter, "topic"))
          .containsExactlyInAnyOrder("early events", "early typed", "null typed", "huge events");
    }
  }
}
