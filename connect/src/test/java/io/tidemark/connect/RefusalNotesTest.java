package io.tidemark.connect;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.KeyHash;
import io.tidemark.connect.RefusalNotes.Note;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.connect.sink.SinkRecord;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class RefusalNotesTest {
  private static final TopicPartition PARTITION = new TopicPartition("events", 0);
  private static final TopicId OLD =
      new TopicId("q1Sh-9_ISia_zwGINzRvyQ", "b2xkLW9sZC1vbGQtb2xkLQ");
  private static final TopicId NEW = new TopicId(OLD.cluster(), "bmV3LW5ldy1uZXctbmV3LQ");

  @Test
  void aNoteOfAWholePollCoversAllOfItAndNoOtherRecordsInTheSamePlaces() {
    List<SinkRecord> refused = records(500, 1_000);

    Note united =
        refused.stream().map(record -> Note.of(List.of(record))).reduce(Note.NONE, Note::and);
    Note note = Note.of(united.at(0, 1));

    assertThat(note).isEqualTo(noteOf(refused));
    assertThat(refused).allMatch(note::covers);
    assertThat(records(500, 1_001)).noneMatch(note::covers);
  }

  @Test
  void aNoteOfAnyNumberOfRecordsFitsInAnOffsetsMetadata() {
    Note note = noteOf(records(20_000, 1_000));
    var limit = new SendLimit(Long.MIN_VALUE, Long.MIN_VALUE, Long.MIN_VALUE);

    OffsetAndMetadata both = limit.addedTo(OLD.addedTo(note.at(0, 1)));

    assertThat(both.metadata()).hasSizeLessThan(3_400);
    assertThat(Note.of(both)).isEqualTo(note);
    assertThat(SendLimit.of(both)).isEqualTo(limit);
    assertThat(TopicId.of(both)).isEqualTo(OLD);
  }

  @Test
  void aNoteWithoutAFilterCoversAllBeforeItsOffset() {
    Note earlier = Note.of(new OffsetAndMetadata(0, "tidemark judged 50 1799070000000000"));

    Note note = Note.of(earlier.and(noteOf(records(1, 1))).at(0, 1));

    assertThat(records(50, 1_000)).allMatch(note::covers);
  }

  @Test
  @Tag("slow")
  void everyCommitOfAThousandPartitionsFitsInOneBatchAndTheirNotesStillCover() {
    var kafka = new SmallBatches();
    List<SinkRecord> refused = records(20, 1_000);
    Note note = noteOf(refused);
    Map<TopicPartition, Note> more = new HashMap<>();
    Map<TopicPartition, OffsetAndMetadata> next = new HashMap<>();
    var notes = new RefusalNotes(kafka, 0);
    for (int number = 0; number < 1_024; number++) {
      var partition = new TopicPartition("events", number);
      notes.delivered(partition, 0);
      more.put(partition, note);
      next.put(partition, new OffsetAndMetadata(0));
    }

    notes.add(more);
    // Written one by one, each note has its full size.
    kafka.committed.clear();
    notes.forget(more.keySet());
    for (TopicPartition partition : more.keySet()) {
      notes.delivered(partition, 0);
      notes.add(Map.of(partition, note));
    }
    notes.raiseLimits(more.keySet(), 5);
    notes.tryToCommit(next);

    for (OffsetAndMetadata committed : kafka.committed.values()) {
      assertThat(refused).allMatch(Note.of(committed)::covers);
    }
    Note folded = Note.of(kafka.committed.get(new TopicPartition("events", 0)));
    assertThat(records(20, 999)).noneMatch(folded::covers);
  }

  @Test
  void aRecordOfADeletedTopicCommitsNoOffsetBeyondTheNewOnesStart() {
    var kafka = new SmallBatches();
    kafka.committed.put(PARTITION, new OffsetAndMetadata(300));
    var notes = new RefusalNotes(kafka, 0);
    assertThat(notes.knows(Set.of(PARTITION))).isTrue();
    notes.delivered(PARTITION, 300);

    kafka.committed.clear();
    notes.raiseLimits(Set.of(PARTITION), 5);
    assertThat(kafka.committed.get(PARTITION).offset()).isZero();

    kafka.committed.clear();
    notes.add(Map.of(PARTITION, noteOf(records(1, 1_000))));
    assertThat(kafka.committed.get(PARTITION).offset()).isZero();
  }

  @Test
  void anOffsetThatHasLandedOnANewTopicIsTakenBackBeforeItsFirstRecordIsSent() {
    var kafka = new SmallBatches();
    var notes = new RefusalNotes(kafka, 0);
    notes.delivered(PARTITION, 0);
    notes.raiseLimits(Set.of(PARTITION), 5);
    notes.tryToCommit(Map.of(PARTITION, new OffsetAndMetadata(300)));

    notes.delivered(PARTITION, 0);
    notes.raiseLimits(Set.of(PARTITION), 5);
    assertThat(kafka.committed.get(PARTITION).offset()).isZero();

    // From then on it keeps what the worker commits.
    notes.tryToCommit(Map.of(PARTITION, new OffsetAndMetadata(20)));
    notes.delivered(PARTITION, 20);
    notes.raiseLimits(Set.of(PARTITION), 6);
    assertThat(kafka.committed.get(PARTITION).offset()).isEqualTo(20);
  }

  @Test
  void anOffsetThatLandsOnATopicThatWasMadeAgainSendsTheNextTaskToItsStart() {
    List<BiConsumer<SmallBatches, RefusalNotes>> commits =
        List.of(
            (kafka, notes) -> notes.raiseLimits(Set.of(PARTITION), 5),
            (kafka, notes) -> notes.add(Map.of(PARTITION, noteOf(records(301, 1_000)))),
            (kafka, notes) -> notes.tryToCommit(Map.of(PARTITION, new OffsetAndMetadata(300))));
    for (var commit : commits) {
      var kafka = new SmallBatches();
      kafka.committed.put(PARTITION, new OffsetAndMetadata(300));
      RefusalNotes notes = open(kafka);
      assertThat(notes.startsOver(PARTITION)).isFalse();
      notes.delivered(PARTITION, 300);

      kafka.beforeCommit =
          () -> {
            kafka.committed.clear();
            kafka.topic = NEW;
          };
      commit.accept(kafka, notes);
      kafka.beforeCommit = () -> {};

      // The worker crashes now. So does the next, once it has committed where it stands.
      open(kafka).tryToCommit(Map.of(PARTITION, new OffsetAndMetadata(300)));
      RefusalNotes next = open(kafka);
      assertThat(next.startsOver(PARTITION)).isTrue();

      next.delivered(PARTITION, 0);
      assertThat(next.knows(Set.of(PARTITION))).isTrue();
      next.raiseLimits(Set.of(PARTITION), 5);
      assertThat(kafka.committed.get(PARTITION).offset()).isZero();
      assertThat(next.startsOver(PARTITION)).isFalse();
      assertThat(open(kafka).startsOver(PARTITION)).isFalse();
    }
  }

  @Test
  void anOffsetThatNamesNoOtherTopicOfThisClusterStands() {
    var plain = new OffsetAndMetadata(300);
    for (OffsetAndMetadata committed :
        List.of(
            plain,
            SendLimit.first(0, 5).addedTo(plain),
            OLD.addedTo(plain),
            new TopicId("mirrored", "other").addedTo(plain))) {
      var kafka = new SmallBatches();
      kafka.committed.put(PARTITION, committed);
      RefusalNotes notes = open(kafka);

      assertThat(notes.startsOver(PARTITION)).isFalse();
      notes.tryToCommit(Map.of(PARTITION, plain));
      assertThat(TopicId.of(kafka.committed.get(PARTITION))).isEqualTo(OLD);
    }
  }

  @Test
  void whatWasFetchedFromTheOldTopicsStartIsNotTakenForTheNewOnes() {
    var kafka = new SmallBatches();
    RefusalNotes notes = open(kafka);
    kafka.topic = NEW;
    assertThat(notes.startsOver(PARTITION)).isFalse();

    kafka.position = 500;
    assertThat(notes.startsOver(PARTITION)).isTrue();
  }

  @Test
  void aDeletedTopicIsLeftOutOfACommit() {
    var kafka = new SmallBatches();
    var other = new TopicPartition("other", 0);
    RefusalNotes notes = open(kafka);
    notes.opened(other);

    kafka.deleted = Set.of(other);
    notes.tryToCommit(Map.of(PARTITION, new OffsetAndMetadata(7), other, new OffsetAndMetadata(3)));

    assertThat(kafka.committed).containsOnlyKeys(PARTITION);
    assertThat(kafka.committed.get(PARTITION).offset()).isEqualTo(7);
    assertThat(TopicId.of(kafka.committed.get(PARTITION))).isEqualTo(OLD);
  }

  /** If it threw, the worker would go back to offsets of its own choice. */
  @Test
  void aCommitThatHasATopicOfWhoseDeletionTheConsumerHasNotHeardIsGivenUp() {
    var kafka = new SmallBatches();
    RefusalNotes notes = open(kafka);

    kafka.deletedUnheard = Set.of(PARTITION);
    notes.tryToCommit(Map.of(PARTITION, new OffsetAndMetadata(7)));

    assertThat(kafka.committed).isEmpty();
  }

  @Test
  void aLimitWithAFourthNumberIsThatOfATaskThatFiledByArrival() {
    long hash = KeyHash.hash("till");
    SendLimit stored = SendLimit.of(new OffsetAndMetadata(0, "tidemark sent " + hash + " 9 5 300"));

    assertThat(stored.seenWith(SendLimit.hash(List.of("till"), FilingTime.ARRIVAL)))
        .isEqualTo(new SendLimit(hash, 9, 5));
    assertThat(
            stored
                .seenWith(SendLimit.hash(List.of("till"), FilingTime.RECORD))
                .otherSettingsUntilMicros())
        .isEqualTo(9);
  }

  /** As a new task does. */
  private static RefusalNotes open(SmallBatches kafka) {
    kafka.position = kafka.committed.getOrDefault(PARTITION, new OffsetAndMetadata(0)).offset();
    var notes = new RefusalNotes(kafka, 0);
    notes.opened(PARTITION);
    assertThat(notes.knows(Set.of(PARTITION))).isTrue();
    return notes;
  }

  /** A group's coordinator with Kafka's default {@code message.max.bytes}. */
  private static final class SmallBatches extends FakeOffsets {
    Runnable beforeCommit = () -> {};
    TopicId topic = OLD;
    Set<TopicPartition> deleted = Set.of();
    Set<TopicPartition> deletedUnheard = Set.of();
    long position = -1;

    @Override
    public TopicId topicId(TopicPartition partition) {
      return deleted.contains(partition) ? null : topic;
    }

    @Override
    public void commit(Map<TopicPartition, OffsetAndMetadata> offsets) {
      beforeCommit.run();
      if (offsets.keySet().stream().anyMatch(deletedUnheard::contains)) {
        throw new TimeoutException("The consumer retries a commit for an unknown topic.");
      }
      if (offsets.values().stream().mapToInt(each -> 100 + each.metadata().length()).sum()
          > 1 << 20) {
        throw new RecordTooLargeException();
      }
      committed.putAll(offsets);
    }

    @Override
    public long position(TopicPartition partition) {
      return position;
    }
  }

  private static Note noteOf(List<SinkRecord> refused) {
    return Note.of(refused);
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
