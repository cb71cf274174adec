package io.tidemark.connect;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Two real workers with Kafka's defaults, except that a dead one's tasks wait for 20 s and not for
 * five minutes. To wait those out, run it with {@code -Drebalance.delay.ms=300000}.
 */
@Tag("slow")
@Timeout(600)
class DeadWorkerTest {
  private static final String DELAY =
      "scheduled.rebalance.max.delay.ms=" + Integer.getInteger("rebalance.delay.ms", 20_000);

  @Test
  void theDeathOfTheWorkerWithTheOnlyTaskLosesAndMisfilesNothing(@TempDir Path dir)
      throws Exception {
    var spec = new LocalSpec(dir.resolve("cluster")).nodes(1).settings(Map.of("horizon", "330s"));
    try (var kafka = new KafkaFixture(dir.resolve("kafka"), KafkaFixture.DEFAULT_BROKER);
        var cluster = LocalCluster.start(spec).awaitReady()) {
      kafka.createTopic("events", 2);
      // The first leads, and only a leader that survives delays tasks. It gives them out by name.
      kafka.startDefaultWorker(0, DELAY + "\nclient.id=survivor");
      kafka.awaitWorkers(1);
      kafka.startDefaultWorker(1, DELAY + "\nclient.id=doomed");
      kafka.awaitWorkers(2);
      kafka.add("in", Payments.sink(cluster, "events"));
      assertThat(kafka.awaitTask("in", "RUNNING")).contains(kafka.workerAddress(1));
      try (var payments = new Payments(kafka)) {
        // By then the hold is moving, and some records are final.
        Thread.sleep(18_000);
        kafka.killWorker(1);
        kafka.awaitTask("in", kafka.workerAddress(0));

        payments.stopAndAssertOneInEachWindow(cluster);
      }
      assertThat(kafka.endOffset("dead")).isZero();
    }
  }
}
