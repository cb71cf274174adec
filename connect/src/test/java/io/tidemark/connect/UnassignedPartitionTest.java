package io.tidemark.connect;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A real broker has a new partition or topic, which the intake's consumer does not notice. */
@Tag("slow")
@Timeout(280)
class UnassignedPartitionTest {
  @ParameterizedTest
  @ValueSource(strings = {"topics", "topics.regex"})
  void finalsWaitUntilItHasATask(String setting, @TempDir Path dir) throws Exception {
    var spec = new LocalSpec(dir.resolve("cluster")).nodes(1).settings(Map.of("horizon", "10m"));
    boolean isListed = setting.equals("topics");
    String topics = isListed ? "events" : "events.*";
    try (var kafka = new KafkaFixture(dir.resolve("kafka"));
        var cluster = LocalCluster.start(spec).awaitReady();
        var ledger = new Ledger(kafka, cluster)) {
      kafka.createTopic("events", 1);
      kafka.createTopic("other", 1);
      var unaware =
          Map.of(
              setting,
              topics,
              "tidemark.hold.ms",
              "1000",
              "consumer.override.metadata.max.age.ms",
              "600000");
      try (var intake = new InProcessIntake(kafka, cluster, unaware)) {
        assertThat(ledger.counted("shop")).isEmpty();
        if (isListed) {
          kafka.growTopic("events", 2);
        } else {
          kafka.createTopic("events-2", 2);
        }
        ledger.write(
            isListed ? "events" : "events-2", 1, "shop", "{'kind': 'authorization', 'amount': 5}");

        assertThat(ledger.isFinal(ledger.windowOfThePresent(), Duration.ofSeconds(10))).isFalse();
      }
      try (var intake = new InProcessIntake(kafka, cluster, Map.of(setting, topics))) {
        assertThat(ledger.amounts("shop")).containsExactly(5L);
      }
    }
  }
}
