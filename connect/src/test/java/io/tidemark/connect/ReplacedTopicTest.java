package io.tidemark.connect;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.ClientConfig;
import io.tidemark.client.TidemarkClient;
import io.tidemark.event.Kind;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import io.tidemark.time.Micros;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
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

/**
 * A real worker finds the commit of one topic on another, as if it had landed there just as the
 * topic was made again.
 */
@Tag("slow")
@Timeout(280)
class ReplacedTopicTest {
  @Test
  void anOffsetOfAnotherTopicSkipsNoRecord(@TempDir Path dir) throws Exception {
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
      kafka.createTopic("old", 1);
      kafka.createTopic("new", 1);
      kafka.startWorker("offset.flush.interval.ms=200");
      long sent = System.currentTimeMillis() * Micros.MILLI;
      String value = "{\"id\": \"%s\", \"kind\": \"signal\", \"sent\": %d}";
      producer.send(new ProducerRecord<>("old", "m42", value.formatted("old", sent))).get();
      producer.send(new ProducerRecord<>("new", "m42", value.formatted("first", sent))).get();
      producer.send(new ProducerRecord<>("new", "m42", value.formatted("second", sent))).get();
      addSink(kafka, cluster, "old");
      OffsetAndMetadata stale = awaitCommit(admin, "old", 1);

      admin
          .alterConsumerGroupOffsets("connect-new", Map.of(new TopicPartition("new", 0), stale))
          .all()
          .get();
      addSink(kafka, cluster, "new");
      awaitCommit(admin, "new", 2);
      long after = System.currentTimeMillis() * Micros.MILLI;

      var find =
          new Query.FindEvent(
              client.layout().partitionOf("m42"), "m42", Kind.SIGNAL, "first", sent);
      Answer answer;
      do {
        answer = client.ask(find, Duration.ofSeconds(1)).get();
      } while (!(answer instanceof Answer.Found)
          && !(answer instanceof Answer.NotFound absent && absent.frontierMicros() > after));
      assertThat(answer).isInstanceOf(Answer.Found.class);
    }
  }

  private static void addSink(KafkaFixture kafka, LocalCluster cluster, String topic)
      throws InterruptedException {
    var sink =
        Map.of(
            "connector.class",
            TidemarkSinkConnector.class.getName(),
            "topics",
            topic,
            "tidemark.time",
            "arrival",
            "tidemark.nodes",
            cluster.address(0));
    kafka.add(topic, sink);
  }

  private static OffsetAndMetadata awaitCommit(Admin admin, String topic, long offset)
      throws Exception {
    while (true) {
      OffsetAndMetadata committed =
          admin
              .listConsumerGroupOffsets("connect-" + topic)
              .partitionsToOffsetAndMetadata()
              .get()
              .get(new TopicPartition(topic, 0));
      if (committed != null && committed.offset() == offset) {
        return committed;
      }
      Thread.sleep(100);
    }
  }
}
