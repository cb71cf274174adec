package io.tidemark.connect;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.connect.RefusalNotes.Note;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.connect.sink.SinkRecord;
import org.junit.jupiter.api.Test;

/** A task that stood still has committed the old topic's note on one that was made again. */
class StaleNoteTest {
  private static final TopicPartition EVENTS = new TopicPartition("events", 0);

  @Test
  void aNoteOfManyRefusalsCoversNoRecordOfTheNewTopic() {
    var kafka =
        new FakeOffsets() {
          @Override
          public TopicId topicId(TopicPartition partition) {
            return new TopicId("kafka", "new");
          }
        };
    Note full = Note.of(records(9_000_000));
    kafka.committed.put(EVENTS, new TopicId("kafka", "old").addedTo(full.at(0, 1)));
    var notes = new RefusalNotes(kafka, 0);
    notes.opened(EVENTS);
    assertThat(notes.knows(Set.of(EVENTS))).isTrue();
    assertThat(notes.startsOver(EVENTS)).isTrue();

    List<SinkRecord> good = records(1_000);
    notes.delivered(EVENTS, 0);
    assertThat(notes.knows(Set.of(EVENTS))).isTrue();
    notes.raiseLimits(Set.of(EVENTS), 1);

    assertThat(good.stream().filter(record -> notes.covers(EVENTS, record)).count()).isZero();
    assertThat(Note.of(kafka.committed.get(EVENTS))).isEqualTo(Note.NONE);
  }

  private static List<SinkRecord> records(long timestampMillis) {
    return LongStream.range(0, 6_000)
        .mapToObj(
            offset ->
                new SinkRecord(
                    "events",
                    0,
                    null,
                    null,
                    null,
                    null,
                    offset,
                    timestampMillis,
                    TimestampType.CREATE_TIME))
        .toList();
  }
}
