package io.tidemark.connect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import io.tidemark.client.ClientConfig;
import io.tidemark.client.TidemarkClient;
import io.tidemark.event.Event;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import io.tidemark.time.Micros;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A source in a real worker that has no exactly-once support, and seldom stores offsets. */
@Tag("slow")
@Timeout(300)
class FirstOffsetTest {
  @Test
  void aSourceThatCrashesBeforeItsFirstFlushStillNoticesAGap(@TempDir Path dir) throws Exception {
    var settings = Map.of("horizon", "3s", "keep", "15s");
    var spec = new LocalSpec(dir.resolve("cluster")).nodes(1).settings(settings);
    String worker = "exactly.once.source.support=disabled\noffset.flush.interval.ms=3600000";
    try (var kafka = new KafkaFixture(dir.resolve("kafka"));
        var cluster = LocalCluster.start(spec).awaitReady();
        var client = TidemarkClient.connect(new ClientConfig(cluster.addresses()));
        var finals = consumerOfFinals(kafka)) {
      kafka.startWorker(worker);
      var source =
          Map.of(
              "connector.class", TidemarkSourceConnector.class.getName(),
              "topic", "finals",
              "tidemark.nodes", cluster.address(0));
      kafka.add("out", source);
      do {
        assumeThat(kafka.workerLog()).as("too slow a start").doesNotContain("To skip the gap");
        send(client);
      } while (finals.poll(Duration.ofMillis(200)).isEmpty());
      kafka.killWorker(0);

      long missed = client.layout().settings().windowOf(now() + Micros.SECOND);
      var read = new Query.KeyResult(client.layout().partitionOf("m42"), "m42", missed);
      while (!(client.ask(read, Duration.ZERO).get() instanceof Answer.Removed)) {
        send(client);
        finals.poll(Duration.ofMillis(200));
      }
      finals.seekToEnd(finals.assignment());
      finals.assignment().forEach(finals::position);

      kafka.startWorker(worker);
      while (!kafka.workerLog().contains("To skip the gap")) {
        send(client);
        assertThat(finals.poll(Duration.ofMillis(200))).as("finals after the gap").isEmpty();
      }
    }
  }

  static KafkaConsumer<String, String> consumerOfFinals(KafkaFixture kafka) throws Exception {
    kafka.createTopic("finals", 1);
    kafka.createTopic("finals-progress", 1);
    var consumer =
        new KafkaConsumer<>(
            Map.of("bootstrap.servers", kafka.bootstrap(), "auto.offset.reset", "earliest"),
            new StringDeserializer(),
            new StringDeserializer());
    consumer.assign(List.of(new TopicPartition("finals", 0)));
    return consumer;
  }

  private static void send(TidemarkClient client) {
    client.send(Event.signal("s" + now(), "m42").withSent(now()));
  }

  private static long now() {
    return System.currentTimeMillis() * Micros.MILLI;
  }
}
