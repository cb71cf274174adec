package io.tidemark.connect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import io.tidemark.server.local.Ports;
import io.tidemark.testkit.CuttableLink;
import java.io.IOException;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The horizon is longer than these tests may take, so only a hold that moves lets them end. */
@Tag("slow")
@Timeout(280)
@SuppressWarnings("try") // Intakes only have to stay open.
class IntakeFaultsTest {
  private static final Map<String, String> EVENTS = Map.of("topics", "events");

  @TempDir Path dir;
  private KafkaFixture kafka;
  private LocalCluster cluster;
  private Ledger ledger;

  @BeforeEach
  void start() throws Exception {
    kafka = new KafkaFixture(dir.resolve("kafka"));
    var spec = new LocalSpec(dir.resolve("cluster")).nodes(1).settings(Map.of("horizon", "10m"));
    cluster = LocalCluster.start(spec).awaitReady();
    ledger = new Ledger(kafka, cluster);
  }

  @AfterEach
  void stop() throws IOException {
    ledger.close();
    cluster.close();
    kafka.close();
  }

  /** Partition 0 has grown past its committed offset when the intake is back, and 1 has not. */
  @Test
  void recordsInThePlacesOfThoseThatAPowerCutTookCountAndNoLetterComesTwice() throws Exception {
    makeKafkasOwnTopicsOnTheFirstBroker();
    kafka.createTopic("dead", 1);
    kafka.startSecondBroker();
    await(() -> kafka.tryToCreate("events", Map.of(0, List.of(1), 1, List.of(1))));
    long[] syncedBytes = new long[2];
    try (var intake = new InProcessIntake(kafka, cluster, EVENTS)) {
      ledger.awaitFinalOfThePresent();
      for (int partition : List.of(0, 1)) {
        ledger.write("events", partition, "bad", "{}");
        syncedBytes[partition] = Files.size(kafka.logOnSecondBroker("events", partition));
        pay(partition, "unsynced", 1, 2, 3);
      }
      ledger.awaitCommitted("in", 8);
    }

    kafka.killSecondBroker();
    for (int partition : List.of(0, 1)) {
      try (var log =
          FileChannel.open(
              kafka.logOnSecondBroker("events", partition), StandardOpenOption.WRITE)) {
        log.truncate(syncedBytes[partition]);
      }
    }
    kafka.startSecondBroker();
    pay(0, "shop", 1, 2, 3, 4, 5);
    pay(1, "shop", 6);

    try (var intake = new InProcessIntake(kafka, cluster, EVENTS)) {
      assertThat(ledger.amounts("shop")).containsExactlyInAnyOrder(1L, 2L, 3L, 4L, 5L, 6L);
    }
    assertThat(ledger.letters()).map(letter -> letter.key()).containsExactly("bad", "bad");
  }

  @Test
  void finalsGoOnWhileTheOnlyBrokerOfTheLettersIsStoppedAndANewTopicGetsThree() throws Exception {
    makeKafkasOwnTopicsOnTheFirstBroker();
    kafka.startSecondBroker();
    kafka.startThirdBroker();
    await(() -> ledger.admin.describeCluster().nodes().get().size() == 3);
    kafka.tryToCreate("events", Map.of(0, List.of(0, 1, 2)));
    kafka.tryToCreate("dead", Map.of(0, List.of(1)));
    try (var intake = new InProcessIntake(kafka, cluster, EVENTS)) {
      ledger.awaitFinalOfThePresent();
      kafka.stopSecondBroker();

      ledger.write("events", 0, "bad", "{}");
      pay(0, "shop", 1, 2);
      assertThat(ledger.amounts("shop")).containsExactlyInAnyOrder(1L, 2L);

      kafka.startSecondBroker();
      ledger.awaitCommitted("in", 3);
      await(() -> !ledger.letters().isEmpty());
      assertThat(ledger.letters()).hasSize(1);
    }

    var other = Map.of("topics", "events", "errors.deadletterqueue.topic.name", "new");
    try (var intake = new InProcessIntake(kafka, cluster, other)) {
      await(() -> ledger.admin.listTopics().names().get().contains("new"));
      await(() -> catchThrowable(() -> replicasOf("new")) == null);
      assertThat(replicasOf("new")).isEqualTo(3);
    }
  }

  @Test
  void anIntakeThatIsCutOffFromTheClusterGivesItsPartitionsUpAndComesBack() throws Exception {
    kafka.createTopic("events", 2);
    try (var link = new CuttableLink(Ports.findFree(1), URI.create(cluster.address(0)).getPort());
        var sound = new InProcessIntake(kafka, cluster, EVENTS);
        var other =
            new InProcessIntake(
                kafka,
                cluster,
                Map.of("topics", "events", "tidemark.nodes", "http://127.0.0.1:" + link.port()))) {
      await(() -> ledger.members() == 2);
      ledger.awaitFinalOfThePresent();

      link.setCut(true);
      pay(0, "shop", 1);
      pay(1, "shop", 2);
      await(() -> ledger.members() == 1);
      assertThat(ledger.amounts("shop")).containsExactlyInAnyOrder(1L, 2L);

      link.setCut(false);
      await(() -> ledger.members() == 2);
      pay(0, "shop", 3);
      pay(1, "shop", 4);
      assertThat(ledger.amounts("shop")).containsExactlyInAnyOrder(1L, 2L, 3L, 4L);
    }
  }

  @Test
  void aLetterKeepsItsRecordsTimestampOnlyIfItsTopicsRetentionLeavesItTime() throws Exception {
    kafka.createTopic("events", 1);
    var brief = new NewTopic("dead", 1, (short) 1).configs(Map.of("retention.ms", "3600000"));
    ledger.admin.createTopics(List.of(brief)).all().get();
    long nowMs = System.currentTimeMillis();
    try (var intake = new InProcessIntake(kafka, cluster, EVENTS);
        var producer =
            new KafkaProducer<>(
                Map.of("bootstrap.servers", kafka.bootstrap()),
                new StringSerializer(),
                new StringSerializer())) {
      for (long ageMs : List.of(60_000L, 7_200_000L)) {
        producer.send(new ProducerRecord<>("events", 0, nowMs - ageMs, "bad", "{}")).get();
      }
      await(() -> ledger.letters().size() == 2);
    }

    assertThat(ledger.letters().get(0).timestamp()).isEqualTo(nowMs - 60_000);
    assertThat(ledger.letters().get(1).timestamp()).isGreaterThanOrEqualTo(nowMs);
  }

  private void makeKafkasOwnTopicsOnTheFirstBroker() throws Exception {
    ledger.offsets("in");
    ledger.admin.fenceProducers(List.of("any")).all().get();
  }

  private int replicasOf(String topic) throws Exception {
    var described = ledger.admin.describeTopics(List.of(topic)).allTopicNames().get();
    return described.get(topic).partitions().get(0).replicas().size();
  }

  private void pay(int partition, String key, long... amounts) throws Exception {
    for (long amount : amounts) {
      ledger.write("events", partition, key, "{'kind': 'authorization', 'amount': " + amount + "}");
    }
  }

  private static void await(Callable<Boolean> done) throws Exception {
    while (!done.call()) {
      Thread.sleep(100);
    }
  }
}
