package io.tidemark.connect;

import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A real worker's task gets a partition whose only broker is down. */
@Tag("slow")
@Timeout(280)
class BrokerDownInRebalanceTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theTaskWaitsForTheBrokerAndThenCountsAllRecords(boolean isDeleted, @TempDir Path dir)
      throws Exception {
    var spec = new LocalSpec(dir.resolve("cluster")).nodes(1).settings(Map.of("horizon", "10m"));
    try (var kafka = new KafkaFixture(dir.resolve("kafka"));
        var cluster = LocalCluster.start(spec).awaitReady()) {
      kafka.createTopic("dead", 1);
      kafka.createTopic("events", 1);
      kafka.startWorker();
      kafka.awaitWorkers(1);
      kafka.startSecondBroker();
      while (!kafka.tryToCreateOnBothBrokers("far")) {
        Thread.sleep(100);
      }
      kafka.killSecondBroker();
      Map<String, String> sink = new HashMap<>(Payments.sink(cluster, "events,far"));
      sink.put("consumer.override.default.api.timeout.ms", "10000");
      sink.put("consumer.override.allow.auto.create.topics", "false");
      kafka.add("in", sink);
      while (!kafka.workerLog().contains("The holds stay where they are")) {
        Thread.sleep(100);
      }

      try (var payments = new Payments(kafka)) {
        Thread.sleep(3_000);
        kafka.awaitTask("in", "RUNNING");
        if (isDeleted) {
          try (Admin admin = Admin.create(Map.of("bootstrap.servers", kafka.bootstrap()))) {
            admin.deleteTopics(List.of("far")).all().get();
          }
        }
        kafka.startSecondBroker();
        payments.stopAndAssertOneInEachWindow(cluster);
      }
    }
  }
}
