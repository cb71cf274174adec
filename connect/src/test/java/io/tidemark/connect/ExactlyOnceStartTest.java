package io.tidemark.connect;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.ClientConfig;
import io.tidemark.client.TidemarkClient;
import io.tidemark.event.Event;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A source in a real worker that stores offsets only in the transactions of its records. */
@Tag("slow")
@Timeout(280)
class ExactlyOnceStartTest {
  @Test
  void aSourceWithoutAProgressTopicRemembersWithWhichViewItBegan(@TempDir Path dir)
      throws Exception {
    try (var kafka = new KafkaFixture(dir.resolve("kafka"));
        var cluster =
            LocalCluster.start(new LocalSpec(dir.resolve("cluster")).nodes(1)).awaitReady();
        var client = TidemarkClient.connect(new ClientConfig(cluster.addresses()));
        var alerts = FirstOffsetTest.consumerOfFinals(kafka)) {
      kafka.startWorker();
      AlertsStartTest.makeView(cluster, "first", "DAY");
      var source =
          Map.of(
              "connector.class", TidemarkSourceConnector.class.getName(),
              "topic", "finals",
              "tidemark.view", "any_event",
              "tidemark.progress.topic", "",
              "tidemark.nodes", cluster.address(0));
      kafka.add("out", source);
      while (!kafka.offsets("out").contains("any_event")) {
        Thread.sleep(100);
      }

      kafka.setPaused("out", true);
      client.send(Event.signal("early", "m42")).get();
      AlertsStartTest.makeView(cluster, "second", "SECOND");
      client.send(Event.signal("later", "m42")).get();
      kafka.restartTask("out");
      kafka.setPaused("out", false);

      var written = alerts.poll(Duration.ZERO);
      while (written.isEmpty()) {
        written = alerts.poll(Duration.ofMillis(200));
      }
      assertThat(written.iterator().next().key()).isEqualTo("early");
    }
  }
}
