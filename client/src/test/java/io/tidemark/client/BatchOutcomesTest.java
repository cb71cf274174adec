package io.tidemark.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.event.Event;
import io.tidemark.event.EventWriter;
import io.tidemark.event.Receipt;
import io.tidemark.event.Receipts;
import io.tidemark.event.Refusal;
import io.tidemark.time.Stamp;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BatchOutcomesTest {
  private static final long SENT = 1_800_000_000_000_000L;
  private static final Receipt SAVED = new Receipt.Saved(new Stamp(1, 2));
  private static final Receipt BUSY = new Receipt.Refused(Refusal.OVERLOADED, "busy");
  private static final Receipt LATE = new Receipt.Refused(Refusal.FRONTIER_PASSED, "late");
  private static final Receipt BAD = new Receipt.Refused(Refusal.MALFORMED, "bad");

  @Test
  void onlyEventsThatAnotherNodeMayTakeAreSentAgain() {
    BatchOutcomes outcomes = batchOf(4);
    outcomes.record(null, new Receipts(BUSY, Map.of(0, BAD, 2, SAVED)));
    assertThat(outcomes.toResend()).containsExactly(1, 3);

    outcomes.record(new int[] {1, 3}, new Receipts(SAVED, Map.of(1, LATE)));

    assertThat(outcomes.wantsResend()).isFalse();
    assertThat(IntStream.range(0, 4).mapToObj(outcomes.outcome("")::get))
        .containsExactly(BAD, SAVED, SAVED, LATE);
  }

  @Test
  void aRefusalAfterALostAttemptDoesNotClaimThatNothingWasSaved() {
    BatchOutcomes outcomes = batchOf(2);
    outcomes.record(null, null);
    outcomes.record(null, new Receipts(LATE, Map.of(1, BAD)));

    assertThat(outcomes.outcome("").get(0)).isInstanceOf(Receipt.Unknown.class);
    assertThat(outcomes.outcome("").get(1)).isEqualTo(BAD);
  }

  @Test
  void anEarlierAttemptsLateReceiptOverridesARefusal() {
    BatchOutcomes outcomes = batchOf(1);
    outcomes.record(null, new Receipts(LATE, Map.of()));
    assertThat(outcomes.isCertain()).isFalse();

    outcomes.record(null, new Receipts(SAVED, Map.of()));
    outcomes.record(null, new Receipts(BUSY, Map.of()));

    assertThat(outcomes.outcome("").get(0)).isEqualTo(SAVED);
  }

  @Test
  void eachUnknownGivesBackTheSentOfItsOwnEvent() {
    BatchOutcomes outcomes = batchOf(3);
    outcomes.record(null, new Receipts(new Receipt.Unknown("No reply."), Map.of(1, SAVED)));

    for (int position : new int[] {0, 2}) {
      var unknown = (Receipt.Unknown) outcomes.outcome("").get(position);
      assertThat(unknown.sent()).isEqualTo(SENT + position);
      assertThat(unknown.detail()).contains("'sent', " + (SENT + position));
    }
  }

  private static BatchOutcomes batchOf(int count) {
    EventWriter run = new EventWriter(64);
    for (int position = 0; position < count; position++) {
      run.add(Event.signal("s" + position, "m").withSent(SENT + position));
    }
    return new BatchOutcomes(run.toBytes(), count);
  }
}
