package io.tidemark.connect;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.regex.Pattern;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * The holds move only when Kafka says where the partitions end. A real broker has a new partition,
 * and the test keeps the consumer from being given it: a classic one rejoins only when it polls.
 */
@Tag("slow")
@Timeout(280)
class UnassignedPartitionTest {
  private static final String GIVEN = "The ends are given.";

  @Test
  void noEndsAreGivenWhileANewPartitionOrTopicHasNoTask(@TempDir Path dir) throws Exception {
    try (var kafka = new KafkaFixture(dir)) {
      kafka.createTopic("events", 1);
      kafka.createTopic("other", 1);
      Map<String, Object> settings = Map.of("bootstrap.servers", kafka.bootstrap());
      try (var listing = consumer(settings, "listing");
          var matching = consumer(settings, "matching");
          var admin = Admin.create(settings)) {
        listing.subscribe(List.of("events", "events-2"));
        matching.subscribe(Pattern.compile("events.*"));
        var listed = new WorkerOffsets(listing, settings, Map.of("topics", "events, events-2"));
        var matched = new WorkerOffsets(matching, settings, Map.of("topics.regex", "events.*"));
        try {
          awaitEnds(listing, listed);
          awaitEnds(matching, matched);

          kafka.createTopic("events-2", 1);
          while (!admin.listTopics().names().get().contains("events-2")) {
            Thread.sleep(100);
          }
          assertThat(outcome(listed)).isEqualTo("No task reads [events-2-0] yet.");
          assertThat(outcome(matched)).isEqualTo("No task reads [events-2-0] yet.");
          awaitEnds(listing, listed);
          awaitEnds(matching, matched);

          kafka.growTopic("events", 2);
          // That the consumer knows of it is not enough.
          while (listing.partitionsFor("events").size() < 2) {
            Thread.sleep(100);
          }
          assertThat(outcome(listed)).isEqualTo("No task reads [events-1] yet.");
          awaitEnds(listing, listed);
        } finally {
          listed.close();
          matched.close();
        }
      }
    }
  }

  private static KafkaConsumer<String, String> consumer(Map<String, Object> common, String group) {
    Map<String, Object> settings = new HashMap<>(common);
    settings.put("group.id", group);
    settings.put("group.protocol", "classic");
    settings.put("metadata.max.age.ms", "200");
    settings.put("allow.auto.create.topics", "false");
    return new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
  }

  private static void awaitEnds(KafkaConsumer<?, ?> consumer, KafkaOffsets offsets) {
    do {
      consumer.poll(Duration.ofMillis(200));
    } while (!outcome(offsets).equals(GIVEN));
  }

  /** A question that a slow broker does not answer in time is asked again. */
  private static String outcome(KafkaOffsets offsets) {
    while (true) {
      try {
        offsets.ends(Set.of(new TopicPartition("events", 0))).join();
        return GIVEN;
      } catch (CompletionException e) {
        if (!(e.getCause() instanceof TimeoutException)) {
          return String.valueOf(e.getCause().getMessage());
        }
      }
    }
  }
}
