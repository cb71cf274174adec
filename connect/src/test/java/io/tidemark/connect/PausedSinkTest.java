package io.tidemark.connect;

import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A real worker with Kafka's defaults, and a sink with its own. */
@Tag("slow")
@Timeout(280)
class PausedSinkTest {
  @Test
  void aPauseOfFortySecondsLosesAndMisfilesNothing(@TempDir Path dir) throws Exception {
    var spec = new LocalSpec(dir.resolve("cluster")).nodes(1).settings(Map.of("horizon", "10m"));
    try (var kafka = new KafkaFixture(dir.resolve("kafka"), KafkaFixture.DEFAULT_BROKER);
        var cluster = LocalCluster.start(spec).awaitReady()) {
      kafka.createTopic("events", 2);
      kafka.startDefaultWorker(0, "");
      kafka.add("in", Payments.sink(cluster, "events"));
      kafka.awaitTask("in", "RUNNING");
      try (var payments = new Payments(kafka)) {
        // By then the hold is moving.
        Thread.sleep(12_000);
        kafka.setPaused("in", true);
        Thread.sleep(40_000);
        kafka.setPaused("in", false);
        Thread.sleep(3_000);

        payments.stopAndAssertOneInEachWindow(cluster);
      }
    }
  }
}
