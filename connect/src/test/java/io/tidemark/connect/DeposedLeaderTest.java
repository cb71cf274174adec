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
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A real worker reads a partition that two real brokers have. Its leader is cut off from the
 * controller, but not from the worker, and a record goes to the other.
 */
@Tag("slow")
@Timeout(280)
class DeposedLeaderTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theHoldWaitsWhileTheOldLeaderAnswersAndFollowsTheNewOneAfterwards(
      boolean isKilled, @TempDir Path dir) throws Exception {
    var spec = new LocalSpec(dir.resolve("cluster")).nodes(1).settings(Map.of("horizon", "10m"));
    try (var kafka = new KafkaFixture(dir.resolve("kafka"));
        var cluster = LocalCluster.start(spec).awaitReady();
        var client = TidemarkClient.connect(new ClientConfig(cluster.addresses()))) {
      // Kafka's own topics are made while there is one broker.
      kafka.createTopic("dead", 1);
      kafka.startWorker();
      var sink =
          Map.of(
              "connector.class", TidemarkSinkConnector.class.getName(),
              "topics", "events",
              "tidemark.nodes", cluster.address(0),
              "tidemark.hold.ms", "1000",
              "errors.tolerance", "all",
              "errors.deadletterqueue.topic.name", "dead");
      await(kafka::hasWorkerJoined);
      kafka.startSecondBroker();
      await(() -> kafka.tryToCreate("events", Map.of(0, List.of(1, 0))));
      await(() -> kafka.tryToAdd("in", sink));
      await(() -> finalCount(client, produce(kafka)) > 0);

      kafka.setSecondBrokerCutOff(true);
      await(() -> leaderByFirstBroker(kafka) == 0);
      long stranded = produce(kafka);
      Thread.sleep(8_000);
      if (isKilled) {
        kafka.killSecondBroker();
      } else {
        kafka.setSecondBrokerCutOff(false);
      }

      assertThat(finalCount(client, stranded)).as(kafka.workerLog()).isOne();
    }
  }

  private static int leaderByFirstBroker(KafkaFixture kafka) {
    try (var producer = newProducer(kafka)) {
      return producer.partitionsFor("events").get(0).leader().id();
    }
  }

  private static long produce(KafkaFixture kafka) throws Exception {
    try (var producer = newProducer(kafka)) {
      producer.partitionsFor("events");
      long time = System.currentTimeMillis() * Micros.MILLI;
      String value =
          "{\"kind\": \"signal\", \"earliest\": %d, \"latest\": %d}".formatted(time, time);
      producer.send(new ProducerRecord<>("events", "m42", value)).get();
      return time;
    }
  }

  /** It knows only what the first broker says. */
  private static KafkaProducer<String, String> newProducer(KafkaFixture kafka) {
    return new KafkaProducer<>(
        Map.of("bootstrap.servers", kafka.bootstrap(), "enable.idempotence", "false"),
        new StringSerializer(),
        new StringSerializer());
  }

  private static long finalCount(TidemarkClient client, long timeMicros) throws Exception {
    long window = client.layout().settings().windowOf(timeMicros);
    Result result;
    do {
      result = client.result("m42", window, Duration.ofSeconds(10)).get();
    } while (result.stage() != Stage.FINAL);
    return result.totals().signals();
  }

  private static void await(Callable<Boolean> done) throws Exception {
    while (!done.call()) {
      Thread.sleep(100);
    }
  }
}
