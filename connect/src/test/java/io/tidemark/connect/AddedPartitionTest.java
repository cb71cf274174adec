package io.tidemark.connect;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.ClientConfig;
import io.tidemark.client.TidemarkClient;
import io.tidemark.event.Kind;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.result.Stage;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import io.tidemark.time.Micros;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A real worker's topic grows. */
@Tag("slow")
@Timeout(280)
class AddedPartitionTest {
  @Test
  void aPunctualRecordOfANewPartitionCounts(@TempDir Path dir) throws Exception {
    var spec = new LocalSpec(dir.resolve("cluster")).nodes(1).settings(Map.of("horizon", "10m"));
    try (var kafka = new KafkaFixture(dir.resolve("kafka"));
        var cluster = LocalCluster.start(spec).awaitReady();
        var client = TidemarkClient.connect(new ClientConfig(cluster.addresses()));
        var producer =
            new KafkaProducer<>(
                Map.of(
                    "bootstrap.servers",
                    kafka.bootstrap(),
                    "transactional.id",
                    "till",
                    "transaction.timeout.ms",
                    "280000"),
                new StringSerializer(),
                new StringSerializer())) {
      kafka.createTopic("events", 1);
      kafka.startWorker();
      var sink =
          Map.of(
              "connector.class",
              TidemarkSinkConnector.class.getName(),
              "topics",
              "events",
              "tidemark.nodes",
              cluster.address(0),
              "tidemark.hold.ms",
              "1");
      kafka.add("in", sink);
      kafka.awaitTask("in", "RUNNING");
      awaitAMovingHold(client);

      producer.initTransactions();
      kafka.growTopic("events", 2);
      // While it is open, the new partition's own hold stays, however long this test stands still.
      producer.beginTransaction();
      // Once this is written, the broker knows of the partition.
      producer.send(new ProducerRecord<>("events", 1, "m42", "{\"kind\": \"signal\"}")).get();
      long time = System.currentTimeMillis() * Micros.MILLI;
      String value =
          "{\"id\": \"s\", \"kind\": \"signal\", \"earliest\": %d, \"latest\": %d}"
              .formatted(time, time);
      producer.send(new ProducerRecord<>("events", 1, "m42", value)).get();
      producer.commitTransaction();

      var find =
          new Query.FindEvent(client.layout().partitionOf("m42"), "m42", Kind.SIGNAL, "s", time);
      Answer answer;
      do {
        answer = client.ask(find, Duration.ofSeconds(1)).get();
      } while (!(answer instanceof Answer.Found)
          && !(answer instanceof Answer.NotFound absent && absent.frontierMicros() > time));
      assertThat(answer).isInstanceOf(Answer.Found.class);
    }
  }

  /** The hold stands once the task runs, so only its moves can make a later window final. */
  private static void awaitAMovingHold(TidemarkClient client) throws Exception {
    long window = client.layout().settings().windowOf(System.currentTimeMillis() * Micros.MILLI);
    Stage stage;
    do {
      stage = client.result("m42", window + Micros.SECOND, Duration.ofSeconds(5)).get().stage();
    } while (stage != Stage.FINAL);
  }
}
