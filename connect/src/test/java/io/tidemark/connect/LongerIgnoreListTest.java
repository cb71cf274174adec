package io.tidemark.connect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.connect.RefusalNotes.Note;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.connect.sink.SinkRecord;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Refused records are delivered again with more fields ignored. */
@Tag("slow")
class LongerIgnoreListTest extends TaskFixture {
  @Test
  void deadLettersDoNotCountWhenTheyAreDeliveredAgainWithMoreFieldsIgnored() throws Exception {
    startCluster(1);
    EventsTask before = sink(0, Map.of(), 0);
    SinkRecord[] poll = {withTill(), record(0, now(), Map.of("kind", "signal", "device", "caf\t"))};
    put(before, poll);
    awaitDeadLetters(before, poll.length);

    List<String> ignored = List.of("till", "device");
    put(sink(0, Map.of("tidemark.ignore", String.join(",", ignored)), 0), poll);

    for (SinkRecord record : poll) {
      assertThat(isSaved(eventOf(record, ignored))).isFalse();
    }
  }

  @Test
  void aRecordThatStoppedTheTaskCountsOnceItsFieldIsIgnored() throws Exception {
    startCluster(1);
    String topic = "errors.deadletterqueue.topic.name";
    EventsTask stopped = sink(0, Map.of(topic, ""), 0);
    SinkRecord record = withTill();
    put(stopped, record);
    assertThatThrownBy(() -> deadLettersOnceCommitted(stopped)).hasMessageContaining(topic);

    put(sink(0, Map.of(topic, "", "tidemark.ignore", "till"), 0), record);

    assertThat(isSaved(eventOf(record, List.of("till")))).isTrue();
  }

  @Test
  void theCommitThatFencesATaskKeepsTheNote() throws Exception {
    startCluster(1);
    put(sink(0, Map.of(), 0), withTill());
    OffsetAndMetadata noted = committed.get(partition(0));
    assertThat(Note.of(noted)).isNotEqualTo(Note.NONE);
    List<OffsetAndMetadata> fences = new ArrayList<>();
    afterNextCommit = () -> fences.add(committed.get(partition(0)));

    put(sink(0, Map.of("tidemark.ignore", "till"), 0), plain(0, now()));

    assertThat(fences).map(Note::of).containsExactly(Note.of(noted));
    assertThat(fences).map(OffsetAndMetadata::offset).containsExactly(noted.offset());
  }
}
