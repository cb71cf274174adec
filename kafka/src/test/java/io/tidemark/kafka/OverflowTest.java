package io.tidemark.kafka;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.event.Event;
import io.tidemark.kafka.LateRecords.Late;
import io.tidemark.query.Answer;
import io.tidemark.time.Stamp;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OverflowTest {
  private static final TopicPartition FIRST = new TopicPartition("events", 0);
  private static final TopicPartition SECOND = new TopicPartition("events", 1);
  private static final Event EVENT = Event.signal("s", "m42").withSent(5);
  private static final int MANY = 40_000;

  private Overflow overflow;
  private LateRecords late;
  private boolean isRuledOut;

  @BeforeEach
  void start(@TempDir Path folder) {
    overflow = new Overflow(folder);
    late =
        new LateRecords(
            event -> completedFuture(new Answer.NotFound(0, 0, isRuledOut)),
            () -> 0,
            () -> 30,
            () -> 0,
            overflow);
  }

  @Test
  void aRecordComesBackWithAllThatItsLetterAndItsLookUpNeed() throws IOException {
    var bare = Records.of(0, 7, -1, null, null);
    var full = Records.of(0, 9, 1_000, "kä", "");
    full.headers().add("a", new byte[] {1}).add("a", null);
    List<RefusedRecord> records =
        List.of(
            new DeadLetter(bare, "malformed: ü"),
            new Late(full, EVENT.withStamp(new Stamp(3, 4)), true, FutureRecords.FAR_AHEAD));

    assertThat(overflow.store(FIRST, records)).isEqualTo(2);
    List<RefusedRecord> back = overflow.takeFirst(FIRST);

    assertThat(back)
        .usingRecursiveComparison()
        .ignoringFieldsMatchingRegexes(".*serialized.*Size")
        .isEqualTo(records);
    assertThat(overflow.partitions()).isEmpty();
  }

  @Test
  void eachRecordGetsOneLetterInOrderThoughSomeWereUndecidedOnDisk() {
    for (int offset = 0; offset < MANY; offset++) {
      var record = Records.of(0, offset, 0, null, null);
      if (offset % 3 == 0) {
        late.add(new Late(record, EVENT, true, FutureRecords.FAR_AHEAD));
      } else {
        late.decided(new DeadLetter(record, "malformed"));
      }
      if (offset % 500 == 0) {
        late.balance(Map.of());
        late.advance();
      }
    }
    assertThat(overflow.partitions()).containsExactly(FIRST);
    assertThat(committable(FIRST)).isZero();

    isRuledOut = true;
    assertThat(drain(FIRST)).isEqualTo(LongStream.range(0, MANY).boxed().toList());
  }

  @Test
  void aStuckPartitionLeavesRoomForAnotherAndLettersOnTheirWayStay() {
    refuse(FIRST, 0, MANY);
    refuse(SECOND, 0, MANY);
    List<DeadLetter> onTheirWay = List.copyOf(late.lettersBefore(FIRST, 100));

    late.balance(Map.of(FIRST, 100L));

    assertThat(late.lettersBefore(FIRST, 100)).containsExactlyElementsOf(onTheirWay).hasSize(100);
    assertThat(drain(SECOND)).hasSize(MANY);
  }

  @Test
  void recordsThatKafkaHasLostOrGivenToAnotherTaskLeaveTheDisk() {
    refuse(FIRST, 0, MANY);
    refuse(SECOND, 0, MANY);
    late.balance(Map.of());

    late.cutBack(FIRST, 30_001);
    late.revoked(Set.of(SECOND));
    refuse(FIRST, 30_005, 30_006);

    assertThat(drain(FIRST)).hasSize(30_002).endsWith(30_000L, 30_005L);
    assertThat(overflow.partitions()).isEmpty();
  }

  @Test
  void aFewLargeRecordsGoToDiskToo() {
    for (int offset = 0; offset < 20; offset++) {
      late.decided(new DeadLetter(Records.of(0, offset, 0, null, "x".repeat(1 << 20)), "large"));
    }

    late.balance(Map.of());

    assertThat(late.lettersBefore(FIRST, MANY)).hasSize(1);
    assertThat(drain(FIRST)).hasSize(20);
  }

  private void refuse(TopicPartition partition, int from, int until) {
    for (int offset = from; offset < until; offset++) {
      late.decided(
          new DeadLetter(Records.of(partition.partition(), offset, 0, null, null), "malformed"));
    }
  }

  private long committable(TopicPartition partition) {
    return late.limit(Map.of(partition, (long) MANY)).get(partition);
  }

  /** Gives the offsets of the letters, as they were written. */
  private List<Long> drain(TopicPartition partition) {
    List<Long> offsets = new ArrayList<>();
    long committed = 0;
    for (int round = 0; committed < MANY; round++) {
      assertThat(round).isLessThan(200);
      late.balance(Map.of());
      late.advance();
      committed = committable(partition);
      List<DeadLetter> due = List.copyOf(late.lettersBefore(partition, committed));
      due.forEach(letter -> offsets.add(letter.record().offset()));
      late.written(due);
    }
    return offsets;
  }
}
