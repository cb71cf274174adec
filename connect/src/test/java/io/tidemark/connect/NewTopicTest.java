package io.tidemark.connect;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.connect.RefusalNotes.Note;
import io.tidemark.event.Event;
import io.tidemark.query.Answer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.RetriableException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A topic is deleted and made again under a running task. */
@Tag("slow")
class NewTopicTest extends TaskFixture {
  @Test
  void aNoteOfARefusalDoesNotOutliveItsTopic() throws Exception {
    startCluster(1);
    EventsTask sink = sink(0, Map.of(), 0);
    long ahead = now() + 240 * SECOND;
    put(sink, stamped(0, ahead));
    assertThat(deadLettersOnceCommitted(sink)).hasSize(1);

    // Kafka deletes a topic's committed offsets with it, and there need be no rebalance.
    committed.clear();
    offset = 0;
    SinkRecord first = plain(0, ahead);
    put(sink, first);

    Event event = eventOf(first, List.of());
    Answer answer;
    do {
      answer = lookUp(event);
    } while (answer instanceof Answer.Unavailable);
    assertThat(answer).isInstanceOf(Answer.Found.class);
  }

  @Test
  void noOffsetIsCommittedPastTheStartOfANewTopicUntilItIsReadFromThere() throws Exception {
    startCluster(1);
    EventsTask sink = sink(0, Map.of(), 0, 1);
    offset = 300;
    put(sink, plain(0, now()));

    // The consumer has read on at its old position.
    topicOfFirstPartition = new TopicId("kafka", "second");
    position = 302;
    put(sink, plain(0, now()), plain(1, now()));

    Map<TopicPartition, OffsetAndMetadata> next = wouldCommit(sink, new HashMap<>(delivered));
    assertThat(next.get(partition(0)).offset()).isZero();
    assertThat(TopicId.of(next.get(partition(0)))).isEqualTo(topicOfFirstPartition);
    assertThat(next.get(partition(1)).offset()).isEqualTo(303);

    offset = 0;
    put(sink, plain(0, now()));
    assertThat(committed.get(partition(0)).offset()).isZero();
    assertThat(deadLettersOnceCommitted(sink)).isEmpty();
  }

  /** An assignment makes the worker poll again if it has no record left to retry. */
  @Test
  void recordsThatArePolledAfterASeekAndBeforeAPutReturnsAreNotSkipped() throws Exception {
    startCluster(1);
    EventsTask sink = sink(0, Map.of(), 0);
    offset = 300;
    put(sink, plain(0, now()));
    topicOfFirstPartition = new TopicId("kafka", "second");
    position = 301;
    assertThatThrownBy(() -> sink.put(List.of())).isInstanceOf(RetriableException.class);
    assertThat(seeks.remove(partition(0))).isEqualTo(0L);

    offset = 0;
    position = 1;
    SinkRecord first = plain(0, now());
    put(sink, first);
    if (seeks.remove(partition(0), 0L)) {
      put(sink, first);
    }

    assertThat(seeks).isEmpty();
    assertThat(wouldCommit(sink, delivered).get(partition(0)).offset()).isEqualTo(1);
    Event event = eventOf(first, List.of());
    while (!isSaved(event)) {
      Thread.sleep(100);
    }
  }

  @Test
  void aNoteThatIsWrittenOntoANewTopicCoversNoneOfItsRecords() throws Exception {
    startCluster(1);
    EventsTask sink = sink(0, Map.of(), 0);
    long ahead = now() + 240 * SECOND;
    // These were fetched before the topic was made again.
    put(sink, plain(0, now()), stamped(0, ahead), stamped(0, ahead + 3_600 * SECOND));
    awaitDeadLetters(sink, 2);
    assertThat(Note.of(committed.get(partition(0)))).isNotEqualTo(Note.NONE);

    offset = 0;
    SinkRecord[] poll = {plain(0, ahead), plain(0, ahead + MILLI), plain(0, ahead + SECOND)};
    put(sink, poll);

    for (SinkRecord record : poll) {
      Event event = eventOf(record, List.of());
      Answer answer;
      do {
        answer = lookUp(event);
      } while (answer instanceof Answer.Unavailable);
      assertThat(answer).isInstanceOf(Answer.Found.class);
    }
  }
}
