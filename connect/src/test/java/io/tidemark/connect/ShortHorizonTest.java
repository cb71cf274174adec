package io.tidemark.connect;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A real worker with Kafka's defaults, and a cluster with its own. */
@Tag("slow")
@Timeout(280)
class ShortHorizonTest {
  @Test
  void theSinkDoesNotStartAndItsStatusNamesTheRemedies(@TempDir Path dir) throws Exception {
    try (var kafka = new KafkaFixture(dir.resolve("kafka"));
        var cluster =
            LocalCluster.start(new LocalSpec(dir.resolve("cluster")).nodes(1)).awaitReady()) {
      kafka.createTopic("events", 1);
      kafka.startDefaultWorker(0, "");

      kafka.add("in", Payments.sink(cluster, "events"));

      assertThat(kafka.awaitTask("in", "FAILED"))
          .contains("scheduled.rebalance.max.delay.ms=0", "horizon=330s");
    }
  }
}
