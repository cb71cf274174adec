package io.tidemark.connect;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.ClientConfig;
import io.tidemark.client.Held;
import io.tidemark.client.TidemarkClient;
import io.tidemark.event.Kind;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A real worker delivers saved records again after {@code tidemark.ignore} has been emptied. */
@Tag("slow")
@Timeout(280)
class ChangedIgnoreTest {
  private static final TopicPartition EVENTS = new TopicPartition("events", 0);
  private static final TopicPartition DEAD = new TopicPartition("dead", 0);

  @Test
  void recordsThatCountAreNoDeadLetters(@TempDir Path dir) throws Exception {
    var spec = new LocalSpec(dir.resolve("cluster")).nodes(1).settings(Map.of("horizon", "10m"));
    try (var kafka = new KafkaFixture(dir.resolve("kafka"));
        var cluster = LocalCluster.start(spec).awaitReady();
        var client = TidemarkClient.connect(new ClientConfig(cluster.addresses()));
        var admin = Admin.create(Map.of("bootstrap.servers", kafka.bootstrap()));
        var producer =
            new KafkaProducer<>(
                Map.of("bootstrap.servers", kafka.bootstrap()),
                new StringSerializer(),
                new StringSerializer())) {
      kafka.createTopic(EVENTS.topic(), 1);
      kafka.createTopic(DEAD.topic(), 1);
      kafka.startWorker();
      long heldMicros = ((Held.At) client.holdAsFarAs(0, "other", 0).get()).from();
      // This one is late, and keeps the offset back for as long as the hold stands.
      long lateMillis = (heldMicros - 600 * SECOND) / MILLI + 1;
      producer
          .send(
              new ProducerRecord<>(EVENTS.topic(), 0, lateMillis, "m42", "{\"kind\": \"signal\"}"))
          .get();
      Thread.sleep(2_000);
      long nowMicros = System.currentTimeMillis() * MILLI;
      for (String fields :
          new String[] {"'till': 7", "'device': ''", "'id': 'last', 'device': 7"}) {
        String value = ("{'kind': 'signal', " + fields + "}").replace('\'', '"');
        producer.send(new ProducerRecord<>(EVENTS.topic(), "m42", value)).get();
      }
      Map<String, String> sink = new HashMap<>();
      sink.put("connector.class", TidemarkSinkConnector.class.getName());
      sink.put("topics", EVENTS.topic());
      sink.put("tidemark.nodes", cluster.address(0));
      sink.put("errors.tolerance", "all");
      sink.put("errors.deadletterqueue.topic.name", DEAD.topic());
      sink.put("tidemark.time", "arrival");
      sink.put("tidemark.ignore", "till,device");
      await(() -> kafka.tryToAdd("sink", sink));
      int partition = client.layout().partitionOf("m42");
      var last = new Query.FindEvent(partition, "m42", Kind.SIGNAL, "last", nowMicros);
      await(() -> client.ask(last, Duration.ZERO).get() instanceof Answer.Found);

      String firstSettings = settingsIn(committed(admin));
      sink.remove("tidemark.ignore");
      await(() -> kafka.tryToAdd("sink", sink));
      // The second task has them again once it has noted its settings.
      await(() -> !settingsIn(committed(admin)).equals(firstSettings));
      assertThat(committed(admin).offset()).isZero();
      client.liftHold(0, "other").get();
      await(() -> committed(admin).offset() == 4);

      try (var ledger = new Ledger(kafka, cluster)) {
        assertThat(ledger.letters()).hasSize(1);
      }
    }
  }

  private static String settingsIn(OffsetAndMetadata committed) {
    return committed.metadata().replaceFirst(".*tidemark sent (\\S+).*", "$1");
  }

  private static OffsetAndMetadata committed(Admin admin) throws Exception {
    var all = admin.listConsumerGroupOffsets("connect-sink").partitionsToOffsetAndMetadata().get();
    return all.getOrDefault(EVENTS, new OffsetAndMetadata(0));
  }

  private static void await(Callable<Boolean> done) throws Exception {
    while (!done.call()) {
      Thread.sleep(100);
    }
  }
}
