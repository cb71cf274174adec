package io.tidemark.connect;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.connect.RefusalNotes.Note;
import java.util.List;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.connect.sink.SinkRecord;
import org.junit.jupiter.api.Test;

class RefusalNotesTest {
  @Test
  void aNoteOfAWholePollCoversAllOfItAndNoOtherRecordsInTheSamePlaces() {
    List<SinkRecord> refused = records(500, 1_000);

    Note note = Note.of(noteOf(refused).at(0));

    assertThat(refused).allMatch(note::covers);
    assertThat(records(500, 1_001)).noneMatch(note::covers);
  }

  @Test
  void aNoteOfAnyNumberOfRecordsFitsInAnOffsetsMetadata() {
    Note note = noteOf(records(20_000, 1_000));
    var limit = new SendLimit(Long.MIN_VALUE, Long.MIN_VALUE, Long.MIN_VALUE);

    OffsetAndMetadata both = limit.addedTo(note.at(0));

    assertThat(both.metadata()).hasSizeLessThan(3_400);
    assertThat(Note.of(both)).isEqualTo(note);
    assertThat(SendLimit.of(both)).isEqualTo(limit);
  }

  @Test
  void aNoteWithoutAFilterCoversAllBeforeItsOffset() {
    Note earlier = Note.of(new OffsetAndMetadata(0, "tidemark judged 50 1799070000000000"));

    Note note = Note.of(earlier.and(noteOf(records(1, 1))).at(0));

    assertThat(records(50, 1_000)).allMatch(note::covers);
  }

  private static Note noteOf(List<SinkRecord> refused) {
    return refused.stream().map(Note::of).reduce(Note.NONE, Note::and);
  }

  private static List<SinkRecord> records(int count, long timestampMillis) {
    return LongStream.range(0, count)
        .mapToObj(
            offset ->
                new SinkRecord(
                    "events",
                    0,
                    null,
                    "m",
                    null,
                    "",
                    offset,
                    timestampMillis,
                    TimestampType.CREATE_TIME))
        .toList();
  }
}
