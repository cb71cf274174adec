package io.tidemark.connect;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.ClientConfig;
import io.tidemark.client.TidemarkClient;
import io.tidemark.event.Event;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The source on older workers, whose private fields {@link FirstOffset} must find. */
@Tag("slow")
@Timeout(400)
class SourceVersionsTest {
  @ParameterizedTest
  @CsvSource({"3.7.2, enabled", "3.7.2, disabled", "3.9.1, enabled", "4.0.0, enabled"})
  void aFirstOffsetIsStoredBeforeAnyFlushAndFinalsAndAlertsAreWritten(
      String version, String exactlyOnce, @TempDir Path dir) throws Exception {
    KafkaRelease release = KafkaRelease.fetch(version, dir.resolve("release"));
    release.installTidemark();
    var spec = new LocalSpec(dir.resolve("cluster")).nodes(1).settings(Map.of("keep", "1h"));
    try (var kafka = new KafkaFixture(dir.resolve("kafka"), "", release);
        var cluster = LocalCluster.start(spec).awaitReady();
        var client = TidemarkClient.connect(new ClientConfig(cluster.addresses()));
        var written = FirstOffsetTest.consumerOfFinals(kafka)) {
      kafka.startWorker(
          "offset.flush.interval.ms=3600000\nexactly.once.source.support=" + exactlyOnce);
      AlertsStartTest.makeView(cluster, "seen");
      Map<String, String> source = new HashMap<>();
      source.put("connector.class", TidemarkSourceConnector.class.getName());
      source.put("topic", "finals");
      source.put("tidemark.nodes", cluster.address(0));
      kafka.add("finals", source);
      source.putAll(Map.of("tidemark.view", "any_event", "tidemark.progress.topic", ""));
      kafka.add("alerts", source);
      while (!kafka.offsets("alerts").contains("any_event")
          || !kafka.offsets("finals").contains("window")) {
        assertThat(kafka.workerLog()).doesNotContain("does not show");
        Thread.sleep(200);
      }

      client.send(Event.signal("first", "m42")).get();

      List<ConsumerRecord<String, String>> records = new ArrayList<>();
      while (records.size() < 2) {
        assertThat(kafka.workerLog()).doesNotContain("unrecoverable");
        written.poll(Duration.ofMillis(200)).forEach(records::add);
      }
      assertThat(records).map(ConsumerRecord::key).containsExactlyInAnyOrder("m42", "first");
    }
  }
}
