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
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * A real worker reads a topic that has the records of an aborted and of a committed transaction.
 */
@Tag("slow")
@Timeout(280)
class AbortedTransactionTest {
  private static final String ISOLATION = "consumer.override.isolation.level";

  @Test
  void aSinkThatWouldCountAbortedRecordsDoesNotStart(@TempDir Path dir) throws Exception {
    var spec = new LocalSpec(dir.resolve("cluster")).nodes(1).settings(Map.of("horizon", "10m"));
    try (var kafka = new KafkaFixture(dir.resolve("kafka"));
        var cluster = LocalCluster.start(spec).awaitReady();
        var client = TidemarkClient.connect(new ClientConfig(cluster.addresses()));
        var producer =
            new KafkaProducer<>(
                Map.of("bootstrap.servers", kafka.bootstrap(), "transactional.id", "till"),
                new StringSerializer(),
                new StringSerializer())) {
      kafka.createTopic("events", 1);
      kafka.startWorker();
      long first = client.layout().settings().windowOf(System.currentTimeMillis() * Micros.MILLI);
      producer.initTransactions();
      begin(producer, 1);
      producer.abortTransaction();
      begin(producer, 10);
      producer.commitTransaction();

      Map<String, String> sink = new HashMap<>();
      sink.put("connector.class", TidemarkSinkConnector.class.getName());
      sink.put("topics", "events");
      sink.put("tidemark.nodes", cluster.address(0));
      // The records are older than the sink.
      sink.put("tidemark.time", "arrival");
      sink.put(ISOLATION, "read_uncommitted");
      await(() -> kafka.tryToAdd("careless", sink));
      await(
          () ->
              kafka.workerLog().contains("aborted transactions would count")
                  || sum(client, first) > 0);
      sink.remove(ISOLATION);
      // Its hold must get past the records and markers that it is never given.
      sink.put("tidemark.hold.ms", "1000");
      await(() -> kafka.tryToAdd("careful", sink));
      await(() -> sum(client, first) >= 10);

      assertThat(sum(client, first)).isEqualTo(10);
    }
  }

  private static void begin(KafkaProducer<String, String> producer, int amount) throws Exception {
    producer.beginTransaction();
    String value = "{\"kind\": \"authorization\", \"amount\": %d}".formatted(amount);
    producer.send(new ProducerRecord<>("events", "m42", value)).get();
  }

  /** Of the finals from window {@code first} until now. */
  private static long sum(TidemarkClient client, long first) throws Exception {
    long nowMicros = System.currentTimeMillis() * Micros.MILLI;
    long sum = 0;
    for (long window = first; window <= nowMicros; window += Micros.SECOND) {
      Result result;
      do {
        result = client.result("m42", window, Duration.ofSeconds(10)).get();
      } while (result.stage() != Stage.FINAL);
      sum += result.totals().sum();
    }
    return sum;
  }

  private static void await(Callable<Boolean> done) throws Exception {
    while (!done.call()) {
      Thread.sleep(100);
    }
  }
}
