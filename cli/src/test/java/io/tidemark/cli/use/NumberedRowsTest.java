package io.tidemark.cli.use;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.event.Event;
import io.tidemark.event.Receipt;
import io.tidemark.query.Answer;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class NumberedRowsTest {
  private static final Event ROW = Event.authorization("p-1", "shop", 100);
  private static final Stamp EARLIER = new Stamp(10, 11);
  private static final Stamp OWN = new Stamp(20, 21);
  private static final Receipt SAVED = new Receipt.Saved(OWN);

  @Test
  void anEqualRowOfAnEarlierRunIsARepeatOnlyIfTheUserSaysSo() {
    Answer earlier = found(ROW.withSent(5).withStamp(EARLIER));

    assertThat(send(ROW, false, earlier)).isInstanceOf(Receipt.Refused.class);
    assertThat(send(ROW, true, earlier)).isEqualTo(SAVED);
    assertThat(send(ROW.withDevice("till"), true, earlier)).isInstanceOf(Receipt.Refused.class);
  }

  @Test
  void aRowWithItsOwnTimeIsARepeatIfThatIsEqualToo() {
    Answer earlier = found(ROW.withSent(5).withStamp(EARLIER));

    assertThat(send(ROW.withSent(5), false, earlier)).isEqualTo(SAVED);
    assertThat(send(ROW.withSent(6), false, earlier)).isInstanceOf(Receipt.Refused.class);
    assertThat(send(ROW.withStamp(OWN), false, earlier, earlier))
        .isInstanceOf(Receipt.Refused.class);
  }

  @Test
  void aRowThatTakesTheOtherOnesPlaceIsReported() {
    Answer later = found(ROW.withSent(5).withStamp(new Stamp(30, 31)));
    Answer own = found(ROW.withSent(6).withStamp(OWN));

    assertThat(send(ROW.withStamp(OWN), false, later, own)).isInstanceOf(Receipt.Unknown.class);
    assertThat(send(ROW.withStamp(OWN), false, own, own)).isEqualTo(SAVED);
  }

  @Test
  void aCopyThatTheClientGaveAnotherNodeIsTheRowItself() {
    var sent = new AtomicLong();
    try (var rows =
        new NumberedRows(
            event -> {
              sent.set(System.currentTimeMillis() * Micros.MILLI);
              return completedFuture(SAVED);
            },
            (event, near) -> completedFuture(found(ROW.withSent(sent.get()).withStamp(EARLIER))),
            false,
            Duration.ofHours(1))) {
      assertThat(rows.send(ROW).join()).isEqualTo(SAVED);
    }
  }

  @Test
  void anOwnerIsAskedAgainAndARowThatNoneConfirmsIsUnknown() {
    Answer busy = new Answer.Unavailable("Busy.");
    assertThat(send(ROW, false, busy, found(ROW.withSent(5).withStamp(OWN)))).isEqualTo(SAVED);

    try (var rows =
        new NumberedRows(
            event -> completedFuture(SAVED),
            (event, near) -> completedFuture(busy),
            false,
            Duration.ZERO)) {
      assertThat(rows.send(ROW).join()).isInstanceOf(Receipt.Unknown.class);
    }
  }

  @Test
  void theLongestIdsHaveRoomForAHashAndStayApart() {
    String prefix = "p".repeat(Event.MAX_NAME_LENGTH - 1);

    assertThat(List.of(prefix + 1, prefix + 2))
        .map(id -> NumberedRows.withHashInId(Event.signal(id, "shop")).id())
        .allMatch(id -> id.length() == Event.MAX_NAME_LENGTH)
        .doesNotHaveDuplicates();
  }

  private static Answer found(Event copy) {
    return new Answer.Found(copy, false, null);
  }

  private static Receipt send(Event row, boolean isRepeat, Answer... answers) {
    Queue<Answer> left = new ArrayDeque<>(List.of(answers));
    try (var rows =
        new NumberedRows(
            event -> completedFuture(SAVED),
            (event, near) -> completedFuture(left.remove()),
            isRepeat,
            Duration.ofHours(1))) {
      return rows.send(row).join();
    }
  }
}
