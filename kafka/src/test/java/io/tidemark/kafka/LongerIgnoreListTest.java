package io.tidemark.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A task that ignores more fields follows one that has refused records. */
@Tag("slow")
class LongerIgnoreListTest extends TaskFixture {
  private static final Map<String, String> LONGER = Map.of("tidemark.ignore", "till,device");

  @Test
  void aRecordThatHasItsLetterIsNotReadAgainAfterACrashOrAReset() throws Exception {
    startCluster(1);
    Task before = sink(Map.of(), 0);
    put(before, withTill(), record(0, now(), Map.of("kind", "signal", "device", 7)));
    awaitDeadLetters(before, 2);

    sink(LONGER, 0);
    assertThat(kafka.seeks.remove(partition(0))).isEqualTo(2);

    committed.clear();
    sink(LONGER, 0);
    assertThat(kafka.seeks.remove(partition(0))).isEqualTo(2);
  }

  @Test
  void aRecordThatStoppedTheTaskCountsOnceItsFieldIsIgnored() throws Exception {
    startCluster(1);
    String topic = "errors.deadletterqueue.topic.name";
    Task stopped = sink(Map.of(topic, ""), 0);
    var record = withTill();
    put(stopped, record);
    assertThatThrownBy(() -> deadLettersOnceCommitted(stopped)).hasMessageContaining(topic);
    stopped.handOver(List.of(partition(0)));
    assertThat(committedOffset(0)).isZero();

    put(sink(Map.of(topic, "", "tidemark.ignore", "till"), 0), record);

    assertThat(isSaved(eventOf(record, List.of("till")))).isTrue();
  }

  /** That version wrote letters ahead of its offset, and noted how far. */
  @Test
  void aRecordThatTheOldSinkHasJudgedIsOnlyLookedUp() throws Exception {
    startCluster(1);
    Task old = sink(HOLD, 0);
    var saved = stamped(0, now());
    var refused =
        record(0, now(), Map.of("kind", "signal", "till", 7, "earliest", now(), "latest", now()));
    var fresh = plain(0, now());
    put(old, saved);
    kafka.copies.clear();
    committed.put(partition(0), new OffsetAndMetadata(0, "tidemark judged 2 1799 5 16384"));
    // The note outlives a task that gets none of those records.
    sink(LONGER, 0).commit();

    Task after = sink(Map.of("tidemark.ignore", "till", "tidemark.hold.ms", "500"), 0);
    put(after, saved, refused, fresh);

    assertThat(deadLettersOnceCommitted(after))
        .singleElement()
        .asString()
        .startsWith("refused-before");
    assertThat(List.of(saved, refused, fresh))
        .map(record -> isSaved(eventOf(record, List.of("till"))))
        .containsExactly(true, false, true);
  }
}
