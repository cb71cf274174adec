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
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * A real worker reads a partition that two real brokers have. The follower copies nothing, but
 * answers the worker, so the partition looks idle while a record is on its way.
 */
@Tag("slow")
@Timeout(280)
class StuckFollowerTest {
  @Test
  void theHoldWaitsWhileTheFollowerIsStillInSyncAndWhileTooFewAre(@TempDir Path dir)
      throws Exception {
    var spec = new LocalSpec(dir.resolve("cluster")).nodes(1).settings(Map.of("horizon", "10m"));
    try (var kafka = new KafkaFixture(dir.resolve("kafka"), "replica.lag.time.max.ms=10000");
        var cluster = LocalCluster.start(spec).awaitReady();
        var client = TidemarkClient.connect(new ClientConfig(cluster.addresses()));
        var producer =
            new KafkaProducer<>(
                Map.of("bootstrap.servers", kafka.bootstrap()),
                new StringSerializer(),
                new StringSerializer())) {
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
      await(() -> kafka.tryToCreate("events", Map.of(0, List.of(0, 1))));
      await(() -> kafka.tryToAdd("in", sink));
      await(() -> finalCount(client, send(producer)) > 0);

      // The leader has the record, and shows it only once it has dropped the follower.
      kafka.setReplicationCut(true);
      long unreplicated = send(producer);
      producer.flush();
      long unreplicatedCount = finalCount(client, unreplicated);

      // The leader refuses the record, and the producer keeps it.
      requireTwoInSync(kafka);
      long kept = send(producer);
      Thread.sleep(10_000);
      kafka.setReplicationCut(false);

      assertThat(List.of(unreplicatedCount, finalCount(client, kept)))
          .as(kafka.workerLog())
          .containsExactly(1L, 1L);
    }
  }

  @Test
  void theHoldWaitsThoughAnOlderRecordHasALaterTimestamp(@TempDir Path dir) throws Exception {
    assertThat(countOfAnUnreplicatedRecord(dir, true, false)).isOne();
  }

  @Test
  void theHoldWaitsForAPartitionsFirstRecord(@TempDir Path dir) throws Exception {
    assertThat(countOfAnUnreplicatedRecord(dir, true, true)).isOne();
  }

  @Test
  void theHoldWaitsForAProducerThatIsNotIdempotent(@TempDir Path dir) throws Exception {
    assertThat(countOfAnUnreplicatedRecord(dir, false, false)).isOne();
  }

  /** Unless the partition is empty, it has a record with a later timestamp. */
  private static long countOfAnUnreplicatedRecord(Path dir, boolean isIdempotent, boolean isEmpty)
      throws Exception {
    var spec = new LocalSpec(dir.resolve("cluster")).nodes(1).settings(Map.of("horizon", "10m"));
    try (var kafka = new KafkaFixture(dir.resolve("kafka"));
        var cluster = LocalCluster.start(spec).awaitReady();
        var client = TidemarkClient.connect(new ClientConfig(cluster.addresses()));
        var producer =
            new KafkaProducer<>(
                Map.of("bootstrap.servers", kafka.bootstrap(), "enable.idempotence", isIdempotent),
                new StringSerializer(),
                new StringSerializer())) {
      kafka.createTopic("dead", 1);
      var settings = Map.of("topics", "events", "tidemark.hold.ms", "1000");
      try (var intake = new InProcessIntake(kafka, cluster, settings)) {
        // Kafka's own topics are made while there is one broker.
        await(kafka::hasWorkerJoined);
        kafka.startSecondBroker();
        await(() -> kafka.tryToCreate("events", Map.of(0, List.of(0, 1))));
        if (isEmpty) {
          // Only a hold that moves lets this become final.
          await(() -> hasCommitted(kafka));
          finalCount(client, System.currentTimeMillis() * Micros.MILLI + 2 * Micros.SECOND);
        } else {
          long ahead = System.currentTimeMillis() + 1_000_000;
          String signal =
              "{\"kind\": \"signal\", \"sent\": " + System.currentTimeMillis() * Micros.MILLI + "}";
          producer.send(new ProducerRecord<>("events", 0, ahead, "other", signal)).get();
          await(() -> finalCount(client, send(producer)) > 0);
        }

        kafka.setReplicationCut(true);
        return finalCount(client, send(producer));
      }
    }
  }

  private static boolean hasCommitted(KafkaFixture kafka) throws Exception {
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", kafka.bootstrap()))) {
      var offsets = admin.listConsumerGroupOffsets("connect-in").partitionsToOffsetAndMetadata();
      return !offsets.get().isEmpty();
    }
  }

  private static void requireTwoInSync(KafkaFixture kafka) throws Exception {
    var topic = new ConfigResource(ConfigResource.Type.TOPIC, "events");
    var two = new ConfigEntry("min.insync.replicas", "2");
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", kafka.bootstrap()))) {
      var change = new AlterConfigOp(two, AlterConfigOp.OpType.SET);
      admin.incrementalAlterConfigs(Map.of(topic, List.of(change))).all().get();
      await(
          () -> {
            var settings = admin.describeConfigs(List.of(topic)).all().get().get(topic);
            return settings.get(two.name()).value().equals(two.value());
          });
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The final tells whether it arrived.
  private static long send(KafkaProducer<String, String> producer) {
    producer.partitionsFor("events");
    long time = System.currentTimeMillis() * Micros.MILLI;
    // A producer that is not idempotent writes it again once its request has timed out.
    String value =
        "{\"id\": \"%d\", \"kind\": \"signal\", \"earliest\": %1$d, \"latest\": %1$d}"
            .formatted(time);
    producer.send(new ProducerRecord<>("events", "m42", value));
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

  private static void await(Callable<Boolean> done) throws Exception {
    while (!done.call()) {
      Thread.sleep(100);
    }
  }
}
