package io.tidemark.connect;

import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A real worker's task gives up its partitions before it has heard that a topic was deleted. */
@Tag("slow")
@Timeout(280)
class DeletedTopicTest {
  @Test
  void theOtherTopicIsReadOn(@TempDir Path dir) throws Exception {
    var spec = new LocalSpec(dir.resolve("cluster")).nodes(1).settings(Map.of("horizon", "10m"));
    try (var kafka = new KafkaFixture(dir.resolve("kafka"), "auto.create.topics.enable=false");
        var cluster = LocalCluster.start(spec).awaitReady();
        var admin = Admin.create(Map.of("bootstrap.servers", kafka.bootstrap()))) {
      kafka.createTopic("events", 1);
      kafka.createTopic("doomed", 1);
      // A commit by the worker would be retried for longer than this test may take.
      kafka.startDefaultWorker(0, "consumer.default.api.timeout.ms=290000");
      kafka.add("in", Payments.sink(cluster, "events,doomed"));
      kafka.awaitTask("in", "RUNNING");
      try (var payments = new Payments(kafka)) {
        Thread.sleep(3_000);
        payments.keepTheTaskFromPolling(4_000);
        Thread.sleep(500);
        admin.deleteTopics(List.of("doomed")).all().get();
        kafka.restartTask("in");
        Thread.sleep(3_000);

        payments.stopAndAssertOneInEachWindow(cluster);
      }
    }
  }
}
