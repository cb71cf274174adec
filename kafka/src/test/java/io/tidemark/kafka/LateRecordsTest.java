package io.tidemark.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.event.Event;
import io.tidemark.event.Receipt;
import io.tidemark.event.Refusal;
import io.tidemark.query.Answer;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class LateRecordsTest {
  private static final TopicPartition PARTITION = new TopicPartition("events", 0);
  private static final Event EVENT = Event.signal("s", "m42").withSent(5);
  private static final Answer NEVER_SAVED = new Answer.NotFound(0, 100, true);
  private static final long DELIVERED = 1_000_000;
  private static final long HORIZON = 30;
  private static final Overflow NO_DISK = new Overflow(Path.of("missing"));

  private final List<CompletableFuture<Answer>> asked = new ArrayList<>();
  private long nowMicros;
  private long roomBytes;
  private final LateRecords late =
      new LateRecords(
          event -> {
            asked.add(new CompletableFuture<>());
            return asked.get(asked.size() - 1);
          },
          () -> this.nowMicros,
          () -> HORIZON,
          () -> this.roomBytes,
          NO_DISK);

  @Test
  void onlyUnansweredLookUpsAreRepeatedAndTheirOffsetsWait() {
    add(3);
    late.advance();
    assertThat(committable()).isZero();

    asked.get(0).complete(new Answer.Found(EVENT, true, null));
    asked.get(1).complete(new Answer.Unavailable("Busy."));
    asked.get(2).complete(NEVER_SAVED);
    late.advance();
    assertThat(asked).hasSize(4);
    assertThat(dead()).containsExactly(2L);
    assertThat(committable()).isEqualTo(1);

    asked.get(3).complete(NEVER_SAVED);
    late.advance();
    assertThat(dead()).containsExactly(1L, 2L);
    assertThat(committable()).isEqualTo(DELIVERED);
  }

  @Test
  void aRecordIsNoDeadLetterWhileAnEarlierCopyCanStillBeSaved() {
    add(1);
    late.advance();

    asked.get(0).complete(new Answer.NotFound(0, 10, false));
    late.advance();
    assertThat(dead()).isEmpty();
    assertThat(committable()).isZero();

    asked.get(1).complete(new Answer.Found(EVENT, true, null));
    late.advance();
    assertThat(dead()).isEmpty();
    assertThat(committable()).isEqualTo(DELIVERED);
  }

  @Test
  void aRecordWithItsOwnStampWaitsOnlyUntilEveryFrontierHasPassedIt() {
    late.add(
        new LateRecords.Late(
            Records.of(0, 0, 0, null, null),
            EVENT.withStamp(new Stamp(5, 7)),
            true,
            new Receipt.Refused(Refusal.FRONTIER_PASSED, "Too late.")));
    late.advance();

    asked.get(0).complete(new Answer.NotFound(0, 5, false));
    late.advance();
    assertThat(dead()).isEmpty();

    asked.get(1).complete(new Answer.NotFound(0, 6, false));
    late.advance();
    assertThat(dead()).containsExactly(0L);
  }

  @Test
  void aRecordWhoseWindowsAreLostDoesNotKeepItsOffsetForEver() {
    add(1);
    late.advance();

    asked.get(0).complete(new Answer.Lost(0, 100));
    late.advance();

    assertThat(letters().map(DeadLetter::reason))
        .singleElement()
        .asString()
        .contains("may have counted", "lost");
    assertThat(committable()).isEqualTo(DELIVERED);
  }

  @Test
  void aRemovedTimeLeavesADoubtInTheDeadLetterAndAnInvalidAnswerMakesNone() {
    add(2);
    late.advance();

    asked.get(0).complete(new Answer.Removed(9));
    asked.get(1).complete(new Answer.Invalid("No."));
    late.advance();

    assertThat(letters().map(DeadLetter::reason))
        .singleElement()
        .asString()
        .contains("may have counted");
    assertThat(committable()).isEqualTo(1);
  }

  @Test
  void aRecordWithSentInMillisecondsIsADeadLetterThoughItsLookUpIsRefused() {
    var record = Records.of(0, 0, 0, null, null);
    Event inMillis = EVENT.withSent(1_800_000_000_000L);
    late.add(new LateRecords.Late(record, inMillis, true, FutureRecords.FAR_AHEAD));
    late.advance();

    asked.get(0).complete(new Answer.Invalid("It looks like milliseconds."));
    late.advance();

    assertThat(dead()).containsExactly(0L);
  }

  @Test
  void oneAnswerSettlesARecordThatHasNoCopyOnItsWay() {
    var record = Records.of(0, 0, 0, null, null);
    late.add(new LateRecords.Late(record, EVENT, false, FutureRecords.FAR_AHEAD));
    late.advance();

    answerRounds(new Answer.NotFound(0, 10, false));

    assertThat(dead()).containsExactly(0L);
  }

  @Test
  void theOpenLookUpsAreBoundedAndARevokedPartitionIsForgotten() {
    add(LateRecords.MAX_ROUND + LateRecords.MAX_WAITING);
    late.advance();
    late.advance();
    assertThat(asked).hasSize(LateRecords.MAX_ROUND);
    assertThat(late.isFull()).isTrue();

    late.revoked(Set.of(PARTITION));
    asked.forEach(answer -> answer.complete(NEVER_SAVED));
    late.advance();
    assertThat(dead()).isEmpty();
    assertThat(late.isFull()).isFalse();
  }

  @Test
  void recordsThatMayBeWaitingForTheTasksOwnHoldDoNotKeepItFromReadingOn() {
    int count = 2 * LateRecords.MAX_WAITING;
    Answer notYet = new Answer.NotFound(0, 10, false);
    add(count);
    nowMicros = HORIZON;

    answerRounds(notYet);
    assertThat(late.isFull()).isFalse();
    assertThat(dead()).isEmpty();
    assertThat(committable()).isZero();

    // No hold explains so long a wait.
    nowMicros = 2 * HORIZON;
    answerRounds(notYet);
    assertThat(late.isFull()).isTrue();

    answerRounds(NEVER_SAVED);
    assertThat(dead()).hasSize(count).doesNotHaveDuplicates();
    assertThat(committable()).isEqualTo(DELIVERED);
  }

  @Test
  void noMoreThanSoManyAreKeptThoughAllWaitOnlyForTheFrontier() {
    add(LateRecords.ALWAYS_KEPT);
    // Nothing says yet that they wait for the frontier.
    assertThat(late.neededFrontierMicros()).isEqualTo(Micros.BEGINNING);

    for (int i = 0; i < 3; i++) {
      answerRounds(new Answer.NotFound(0, 10, false));
    }
    assertThat(late.isFull()).isTrue();
    assertThat(late.neededFrontierMicros()).isEqualTo(EVENT.sent() + HORIZON + 1);

    answerRounds(NEVER_SAVED);
    assertThat(late.isFull()).as("their letters take the same room").isTrue();
    late.written(letters().toList());
    assertThat(late.isFull()).isFalse();
    assertThat(late.neededFrontierMicros()).isEqualTo(Micros.BEGINNING);
  }

  @Test
  void aTaskCatchesUpIfItsHeapHasRoomForWhatArrivesWhileTheFrontierLags() {
    assertThat(catchesUpWithRoomFor(512 << 20, Micros.NEVER)).isTrue();
  }

  @Test
  @Tag("slow")
  void aTaskCatchesUpHoweverSmallItsHeap() {
    // The task before the outage may have sent what was up to a horizon ahead of it.
    assertThat(catchesUpWithRoomFor(64 << 20, -45 * Micros.SECOND)).isTrue();
  }

  /**
   * 2,500 records arrive each second. The horizon is 60 s, the frontier lags by 50 s, and the task
   * begins 105 s behind. Returns whether it reads a record within the horizon in the next 3
   * minutes.
   */
  private boolean catchesUpWithRoomFor(long bytes, long sentBeforeUntilMicros) {
    long horizon = 60 * Micros.SECOND;
    var why = new Receipt.Refused(Refusal.PAST_HORIZON, "Too old.");
    var kept =
        new LateRecords(
            event -> {
              long frontier = nowMicros - 50 * Micros.SECOND;
              return CompletableFuture.completedFuture(
                  new Answer.NotFound(0, frontier, frontier > event.sent() + horizon));
            },
            () -> nowMicros,
            () -> horizon,
            () -> bytes,
            NO_DISK);
    var record = Records.of(0, 0, 0, "m42", "{'kind': 'signal'}");
    long sent = -105 * Micros.SECOND;
    for (; nowMicros < 180 * Micros.SECOND; nowMicros += Micros.SECOND) {
      for (int poll = 0; poll < 10; poll++) {
        kept.advance();
        kept.written(List.copyOf(kept.lettersBefore(PARTITION, DELIVERED)));
      }
      for (int poll = 0; poll < 4 && !kept.isFull(); poll++, sent += Micros.SECOND) {
        if (sent > nowMicros - horizon) {
          return true;
        }
        for (int i = 0; i < 2_500; i++) {
          kept.add(
              new LateRecords.Late(
                  record, EVENT.withSent(sent), sent <= sentBeforeUntilMicros, why));
        }
      }
    }
    return false;
  }

  @Test
  void recordsThatKafkaHasLostLeaveTheirOffsetsToTheNewOnes() {
    add(4);
    late.advance();
    List.of(0, 2).forEach(decided -> asked.get(decided).complete(NEVER_SAVED));
    List.of(1, 3).forEach(open -> asked.get(open).complete(new Answer.Unavailable("Busy.")));
    late.advance();

    late.cutBack(PARTITION, 2);
    answerRounds(NEVER_SAVED);

    assertThat(dead()).containsExactly(0L, 1L);
  }

  @Test
  void largeRecordsFillTheRoomSooner() {
    roomBytes = 512 << 20;
    add(LateRecords.ALWAYS_KEPT);
    assertThat(late.keepsTooMany()).isFalse();

    var large = Records.of(0, 0, 0, null, "x".repeat(1 << 20));
    for (int i = 0; i < 512; i++) {
      late.add(new LateRecords.Late(large, EVENT, true, FutureRecords.FAR_AHEAD));
    }
    assertThat(late.keepsTooMany()).isTrue();
  }

  private void answerRounds(Answer answer) {
    for (int round = 0; round < 12; round++) {
      asked.forEach(each -> each.complete(answer));
      late.advance();
    }
  }

  private void add(int count) {
    var why = new Receipt.Refused(Refusal.PAST_HORIZON, "Too old.");
    for (int offset = 0; offset < count; offset++) {
      late.add(new LateRecords.Late(Records.of(0, offset, 0, null, null), EVENT, true, why));
    }
  }

  private long committable() {
    return late.limit(Map.of(PARTITION, DELIVERED)).get(PARTITION);
  }

  private Stream<DeadLetter> letters() {
    return late.lettersBefore(PARTITION, DELIVERED).stream();
  }

  private List<Long> dead() {
    return letters().map(letter -> letter.record().offset()).toList();
  }
}
