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

/** A source in a real worker, with a broker that makes no topics by itself. */
@Tag("slow")
@Timeout(180)
class MissingProgressTopicTest {
  @Test
  void theSourceSaysWhyItWritesNoFinals(@TempDir Path dir) throws Exception {
    var spec = new LocalSpec(dir.resolve("cluster")).nodes(1).settings(Map.of("keep", "1h"));
    try (var kafka = new KafkaFixture(dir.resolve("kafka"), "auto.create.topics.enable=false");
        var cluster = LocalCluster.start(spec).awaitReady()) {
      kafka.createTopic("finals", 1);
      kafka.startWorker();
      var source =
          Map.of(
              "connector.class", TidemarkSourceConnector.class.getName(),
              "topic", "finals",
              "tidemark.nodes", cluster.address(0));
      kafka.add("out", source);

      while (!kafka.workerLog().contains("Nothing is written")) {
        Thread.sleep(200);
      }
      assertThat(kafka.workerLog()).contains("'finals-progress'", "tidemark.progress.topic");
    }
  }
}
