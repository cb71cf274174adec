package io.tidemark.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.event.Receipt;
import io.tidemark.event.Receipts;
import io.tidemark.event.Refusal;
import io.tidemark.time.Stamp;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FatesTest {
  private static final Receipt SAVED = new Receipt.Saved(new Stamp(1, 2));
  private static final Receipt BUSY = new Receipt.Refused(Refusal.OVERLOADED, "busy");
  private static final Receipt LATE = new Receipt.Refused(Refusal.FRONTIER_PASSED, "late");
  private static final Receipt BAD = new Receipt.Refused(Refusal.MALFORMED, "bad");

  @Test
  void onlyEventsThatAnotherNodeMayTakeAreSentAgain() {
    Fates fates = new Fates(4);
    fates.record(null, new Receipts(BUSY, Map.of(0, BAD, 2, SAVED)));
    assertThat(fates.toResend()).containsExactly(1, 3);

    fates.record(new int[] {1, 3}, new Receipts(SAVED, Map.of(1, LATE)));

    assertThat(fates.wantsResend()).isFalse();
    assertThat(IntStream.range(0, 4).mapToObj(fates.outcome("")::get))
        .containsExactly(BAD, SAVED, SAVED, LATE);
  }

  @Test
  void aRefusalAfterALostAttemptDoesNotClaimThatNothingWasSaved() {
    Fates fates = new Fates(2);
    fates.record(null, null);
    fates.record(null, new Receipts(LATE, Map.of(1, BAD)));

    assertThat(fates.outcome("").get(0)).isInstanceOf(Receipt.Unknown.class);
    assertThat(fates.outcome("").get(1)).isEqualTo(BAD);
  }

  @Test
  void anEarlierAttemptsLateReceiptOverridesARefusal() {
    Fates fates = new Fates(1);
    fates.record(null, new Receipts(LATE, Map.of()));
    assertThat(fates.isCertain()).isFalse();

    fates.record(null, new Receipts(SAVED, Map.of()));
    fates.record(null, new Receipts(BUSY, Map.of()));

    assertThat(fates.outcome("").get(0)).isEqualTo(SAVED);
  }
}
