package io.tidemark.connect;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.ClientConfig;
import io.tidemark.client.TidemarkClient;
import io.tidemark.result.Stage;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import io.tidemark.time.Micros;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A real worker, and a topic without records. */
@Tag("slow")
@Timeout(280)
class QuietTopicTest {
  /** Only its next commit would wake the worker, and the holds would last beyond the test. */
  @Test
  void finalsGoOnAfterAPauseOnAQuietTopic(@TempDir Path dir) throws Exception {
    var spec = new LocalSpec(dir.resolve("cluster")).nodes(1).settings(Map.of("horizon", "10m"));
    try (var kafka = new KafkaFixture(dir.resolve("kafka"));
        var cluster = LocalCluster.start(spec).awaitReady()) {
      kafka.createTopic("events", 1);
      kafka.startDefaultWorker(0, "offset.flush.interval.ms=600000");
      kafka.add("in", Payments.sink(cluster, "events"));
      kafka.awaitTask("in", "RUNNING");
      awaitFinalOfThePresent(cluster);

      kafka.setPaused("in", true);
      Thread.sleep(1_000);
      kafka.setPaused("in", false);

      awaitFinalOfThePresent(cluster);
    }
  }

  @Test
  void theSinkRunsWithTheManualsSettingsForTheDefaultHorizon(@TempDir Path dir) throws Exception {
    try (var kafka = new KafkaFixture(dir.resolve("kafka"));
        var cluster =
            LocalCluster.start(new LocalSpec(dir.resolve("cluster")).nodes(1)).awaitReady()) {
      kafka.createTopic("events", 1);
      kafka.startDefaultWorker(0, "scheduled.rebalance.max.delay.ms=0");
      Map<String, String> sink = new HashMap<>(Payments.sink(cluster, "events"));
      sink.put("consumer.override.session.timeout.ms", "10000");
      sink.put("consumer.override.default.api.timeout.ms", "10000");
      sink.put("tidemark.max.pause.ms", "10000");

      kafka.add("in", sink);

      kafka.awaitTask("in", "RUNNING");
      awaitFinalOfThePresent(cluster);
      assertThat(kafka.awaitTask("in", "RUNNING")).doesNotContain("FAILED");
    }
  }

  private static void awaitFinalOfThePresent(LocalCluster cluster) throws Exception {
    try (var client = TidemarkClient.connect(new ClientConfig(cluster.addresses()))) {
      long window = client.layout().settings().windowOf(System.currentTimeMillis() * Micros.MILLI);
      Stage stage;
      do {
        stage = client.result("m42", window, Duration.ofSeconds(5)).get().stage();
      } while (stage != Stage.FINAL);
    }
  }
}
