package io.tidemark.connect;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A real topic is deleted and made again under a running intake, which need see no rebalance. */
@Tag("slow")
@Timeout(280)
class RemadeTopicTest {
  @Test
  void eachRecordOfTheNewTopicCountsOnceOrIsOneLetter(@TempDir Path dir) throws Exception {
    var spec = new LocalSpec(dir.resolve("cluster")).nodes(1).settings(Map.of("horizon", "10m"));
    try (var kafka = new KafkaFixture(dir.resolve("kafka"), "auto.create.topics.enable=false");
        var cluster = LocalCluster.start(spec).awaitReady();
        var ledger = new Ledger(kafka, cluster)) {
      kafka.createTopic("events", 1);
      try (var intake = new InProcessIntake(kafka, cluster, Map.of("topics", "events"))) {
        write(ledger, 1, 5);
        ledger.awaitCommitted("in", 5);

        ledger.admin.deleteTopics(List.of("events")).all().get();
        kafka.createTopic("events", 1);
        try (var fresh = new Ledger(kafka, cluster)) {
          write(fresh, 6, 15);
        }
        ledger.awaitCommitted("in", 10);

        assertThat(ledger.amounts("shop"))
            .containsExactlyInAnyOrder(1L, 2L, 4L, 5L, 7L, 8L, 10L, 11L, 13L, 14L);
        assertThat(ledger.letters()).hasSize(5);
      }
    }
  }

  private static void write(Ledger ledger, int first, int last) throws Exception {
    for (int amount = first; amount <= last; amount++) {
      String kind = amount % 3 == 0 ? "neither" : "authorization";
      ledger.write("events", 0, "shop", "{'kind': '%s', 'amount': %d}".formatted(kind, amount));
    }
  }
}
