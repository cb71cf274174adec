package io.tidemark.connect;

import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A real worker's task gets a partition whose only broker is down. */
@Tag("slow")
@Timeout(280)
class BrokerDownInRebalanceTest {
  @Test
  void theTaskWaitsForTheBrokerAndThenCountsAllRecords(@TempDir Path dir) throws Exception {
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
      kafka.add("in", sink);
      while (!kafka.workerLog().contains("before the position for partition")) {
        Thread.sleep(100);
      }

      try (var payments = new Payments(kafka)) {
        Thread.sleep(3_000);
        kafka.awaitTask("in", "RUNNING");
        kafka.startSecondBroker();
        payments.stopAndAssertOneInEachWindow(cluster);
      }
    }
  }
}
