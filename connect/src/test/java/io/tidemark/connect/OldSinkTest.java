package io.tidemark.connect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import io.tidemark.client.ClientConfig;
import io.tidemark.client.TidemarkClient;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import io.tidemark.time.Micros;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * The sink of 0.3.0, built from this repository's history, is killed with records that it has saved
 * or refused and not committed. The same connector then goes on with this plugin.
 */
@Tag("slow")
@Timeout(600)
class OldSinkTest {
  private static final String RELEASE = "4a45fbc6";

  @Test
  void itsIdsOffsetsAndNotesKeepTheirMeaning(@TempDir Path dir) throws Exception {
    Path old = Files.createDirectory(dir.resolve("old"));
    String export = "git -C .. archive %s > %s/old.tar && tar -C %2$s -xf %2$s/old.tar";
    assumeThat(new ProcessBuilder("sh", "-c", export.formatted(RELEASE, old)).start().waitFor())
        .as("the repository's history")
        .isZero();
    KafkaRelease.maven(
        old, "-pl", "connect", "-am", "package", "-Dquick", "-DskipTests", "-Dspotless.check.skip");
    KafkaRelease release = KafkaRelease.fetch("4.4.0", dir.resolve("release"));
    Path plugin = release.plugins().resolve("tidemark");
    Files.move(old.resolve("connect/target/plugin/tidemark"), plugin);
    var spec = new LocalSpec(dir.resolve("cluster")).nodes(1).settings(Map.of("horizon", "10m"));
    try (var kafka = new KafkaFixture(dir.resolve("kafka"), "", release);
        var cluster = LocalCluster.start(spec).awaitReady();
        var client = TidemarkClient.connect(new ClientConfig(cluster.addresses()));
        var ledger = new Ledger(kafka, cluster)) {
      kafka.createTopic("events", 1);
      kafka.startWorker();
      Map<String, String> sink = new HashMap<>(Payments.sink(cluster, "events"));
      // A copy with another id would then count, however late it came.
      sink.putAll(Map.of("tidemark.time", "arrival", "tidemark.ignore", "sim"));
      sink.put("errors.deadletterqueue.context.headers.enable", "true");
      kafka.add("in", sink);
      ledger.write("events", 0, "shop", "{'kind': 'authorization', 'amount': 1}");
      ledger.write("events", 0, "passed", "{'kind': 'signal', 'till': 1}");
      ledger.awaitCommitted("in", 2);

      // This record can't be ruled out while the hold stands, and so keeps the offset back.
      client.holdAsFarAs(0, "other", 0).get();
      long now = System.currentTimeMillis() * Micros.MILLI;
      ledger.write(
          "events",
          0,
          "late",
          "{'kind': 'signal', 'sent': %d}".formatted(now - 600 * Micros.SECOND + 1));
      String stamp = "'earliest': %d, 'latest': %d".formatted(now, now + 5);
      ledger.write("events", 0, "shop", "{'kind': 'authorization', 'amount': 2, 'sim': 9}");
      ledger.write("events", 0, "shop", "{'kind': 'authorization', 'amount': 3, 'device': 'é'}");
      ledger.write("events", 0, "shop", "{'kind': 'authorization', 'amount': 4, " + stamp + "}");
      ledger.write("events", 0, "shop", "{'kind': 'signal'}");
      ledger.write("events", 0, "noted", "{'kind': 'signal', 'till': 2}");
      while (ledger.letters().size() < 2) {
        Thread.sleep(200);
      }
      // The note ends before these, so they are sent again.
      ledger.write("events", 0, "shop", "{'kind': 'authorization', 'amount': 5, 'device': 'é'}");
      ledger.write("events", 0, "shop", "{'kind': 'authorization', 'amount': 6, " + stamp + "}");
      ledger.write("events", 0, "shop", "{'kind': 'signal', 'sim': 9}");
      while (savedSignals(client, now) < 2) {
        Thread.sleep(200);
      }
      kafka.killWorker(0);
      OffsetAndMetadata left = ledger.offsets("in").get(new TopicPartition("events", 0));
      assertThat(left.offset()).isEqualTo(2);
      assertThat(left.metadata()).startsWith("tidemark judged 8 ");

      Files.move(plugin, dir.resolve("old-plugin"));
      release.installTidemark();
      kafka.startWorker();
      sink.put("tidemark.ignore", "sim,till");
      kafka.add("in", sink);
      ledger.write("events", 0, "shop", "{'kind': 'authorization', 'amount': 7}");
      client.liftHold(0, "other").get();
      // The letter of the noted record is repeated once a horizon has ruled it out.
      while (ledger.amounts("shop").size() < 9) {
        Thread.sleep(200);
      }

      assertThat(ledger.amounts("shop"))
          .containsExactlyInAnyOrder(1L, 2L, 3L, 4L, 5L, 6L, 7L, 0L, 0L);
      assertThat(ledger.counted("passed")).isEmpty();
      assertThat(ledger.counted("noted")).isEmpty();
    }
  }

  private static long savedSignals(TidemarkClient client, long fromMicros) throws Exception {
    long signals = 0;
    long nowMicros = System.currentTimeMillis() * Micros.MILLI;
    for (long window = client.layout().settings().windowOf(fromMicros);
        window <= nowMicros;
        window += Micros.SECOND) {
      signals += client.result("shop", window, Duration.ZERO).get().totals().signals();
    }
    return signals;
  }
}
