package io.tidemark.connect;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.ClientConfig;
import io.tidemark.client.TidemarkClient;
import io.tidemark.result.Result;
import io.tidemark.result.Stage;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import io.tidemark.time.Micros;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A real worker reads from two real brokers. One of them dies, with a record still unread. */
@Tag("slow")
@Timeout(280)
class LostBrokerTest {
  @Test
  void theHoldWaitsForTheLostBrokerAndThenFollowsTheIdleTopic(@TempDir Path dir) throws Exception {
    var spec = new LocalSpec(dir.resolve("cluster")).nodes(1).settings(Map.of("horizon", "10m"));
    try (var kafka = new KafkaFixture(dir.resolve("kafka"));
        var cluster = LocalCluster.start(spec).awaitReady();
        var client = TidemarkClient.connect(new ClientConfig(cluster.addresses()));
        var producer = transactionalProducer(kafka)) {
      // Kafka's own topics are made while there is one broker.
      kafka.createTopic("dead", 1);
      kafka.startWorker();
      producer.initTransactions();
      var sink =
          Map.of(
              "connector.class", TidemarkSinkConnector.class.getName(),
              "topics", "events",
              "tidemark.nodes", cluster.address(0),
              "tidemark.hold.ms", "1000",
              "errors.tolerance", "all",
              "errors.deadletterqueue.topic.name", "dead",
              "consumer.override.allow.auto.create.topics", "false",
              "consumer.override.metadata.max.age.ms", "1000");
      await(() -> kafka.tryToAdd("in", sink));
      kafka.startSecondBroker();
      await(() -> kafka.tryToCreateOnBothBrokers("events"));
      await(() -> finalCount(client, produce(producer)) > 0);

      kafka.setPaused("in", true);
      Thread.sleep(1_000); // A fetch that is under way would still get the record.
      long stranded = produce(producer);
      Thread.sleep(
          4_000); // Both brokers answer, and only the consumer's position shows the record.
      kafka.killSecondBroker();
      kafka.setPaused("in", false);
      Thread.sleep(6_000);
      kafka.startSecondBroker();

      assertThat(finalCount(client, stranded)).as(kafka.workerLog()).isOne();
    }
  }

  /** To the second broker. The commit's marker then ends the partition, and no task sees that. */
  private static long produce(KafkaProducer<String, String> producer) {
    long time = System.currentTimeMillis() * Micros.MILLI;
    String value = "{\"kind\": \"signal\", \"earliest\": %d, \"latest\": %d}".formatted(time, time);
    producer.beginTransaction();
    producer.send(new ProducerRecord<>("events", 1, "m42", value));
    producer.commitTransaction();
    return time;
  }

  private static long finalCount(TidemarkClient client, long timeMicros) throws Exception {
    long window = client.layout().settings().windowOf(timeMicros);
    Result result;
    do {
      result = client.result("m42", window, Duration.ofSeconds(10)).get();
    } while (result.stage() != Stage.FINAL);
    return result.totals().signals();
  }

  private static KafkaProducer<String, String> transactionalProducer(KafkaFixture kafka) {
    return new KafkaProducer<>(
        Map.of("bootstrap.servers", kafka.bootstrap(), "transactional.id", "test"),
        new StringSerializer(),
        new StringSerializer());
  }

  private static void await(Callable<Boolean> done) throws Exception {
    while (!done.call()) {
      Thread.sleep(100);
    }
  }
}
