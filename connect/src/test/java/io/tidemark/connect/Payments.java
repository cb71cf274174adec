package io.tidemark.connect;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.ClientConfig;
import io.tidemark.client.TidemarkClient;
import io.tidemark.result.Result;
import io.tidemark.result.Stage;
import io.tidemark.server.local.LocalCluster;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * A merchant takes one payment of 10.00 a second, each with a signal 500 ms later, so there is no
 * pair. The records have no time but their Kafka timestamps.
 */
final class Payments implements AutoCloseable {
  private final KafkaProducer<String, String> producer;
  private final FutureTask<Long> run = new FutureTask<>(this::produce);
  private final long firstWindow;
  private volatile boolean isOver;

  Payments(KafkaFixture kafka) {
    producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", kafka.bootstrap()),
            new StringSerializer(),
            new StringSerializer());
    producer.partitionsFor("events");
    firstWindow = (System.currentTimeMillis() / 1_000 + 1) * SECOND;
    new Thread(run).start();
  }

  /** The sink of docs/reference/kafka.md, which leaves all times at their defaults. */
  static Map<String, String> sink(LocalCluster cluster, String topics) {
    return Map.of(
        "connector.class", TidemarkSinkConnector.class.getName(),
        "topics", topics,
        "tidemark.nodes", cluster.address(0),
        "errors.tolerance", "all",
        "errors.deadletterqueue.topic.name", "dead",
        "errors.deadletterqueue.topic.replication.factor", "1",
        "consumer.override.isolation.level", "read_committed");
  }

  /** Returns the window after the last. */
  private long produce() throws Exception {
    long window = firstWindow;
    for (; !isOver; window += SECOND) {
      sendAt(window / MILLI + 250, "{\"kind\": \"authorization\", \"amount\": 1000}");
      sendAt(window / MILLI + 750, "{\"kind\": \"signal\"}");
    }
    return window;
  }

  private void sendAt(long millis, String value) throws Exception {
    Thread.sleep(Math.max(0, millis - System.currentTimeMillis()));
    producer.send(new ProducerRecord<>("events", null, millis, "m42", value)).get();
  }

  /** Writes another merchant's record from the near future, for whose time the task will wait. */
  void keepTheTaskFromPolling(long millis) throws Exception {
    long due = System.currentTimeMillis() + millis;
    producer
        .send(new ProducerRecord<>("events", null, due, "other", "{\"kind\": \"signal\"}"))
        .get();
  }

  void stopAndAssertOneInEachWindow(LocalCluster cluster) throws Exception {
    isOver = true;
    long end = run.get();
    assertThat(end).isGreaterThan(firstWindow);
    try (var client = TidemarkClient.connect(new ClientConfig(cluster.addresses()))) {
      for (long window = firstWindow; window < end; window += SECOND) {
        Result result;
        do {
          result = client.result("m42", window, Duration.ofSeconds(5)).get();
        } while (result.stage() != Stage.FINAL);
        var totals = result.totals();
        assertThat(
                new long[] {
                  totals.count(), totals.sum(), totals.signals(), result.pairs().possible()
                })
            .as("count, sum, signals and pairs of second %d", (window - firstWindow) / SECOND)
            .containsExactly(1, 1000, 1, 0);
      }
    }
  }

  @Override
  public void close() {
    run.cancel(true);
    producer.close(Duration.ZERO);
  }
}
