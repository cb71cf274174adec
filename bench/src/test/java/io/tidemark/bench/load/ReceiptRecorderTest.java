package io.tidemark.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.bench.WorkloadFixtures;
import io.tidemark.bench.record.CopyStamp;
import io.tidemark.bench.record.FailureKind;
import io.tidemark.bench.record.Observations;
import io.tidemark.bench.record.UnknownCopies;
import io.tidemark.bench.traffic.EventCase;
import io.tidemark.bench.traffic.GeneratedBatch;
import io.tidemark.bench.traffic.GeneratedEvent;
import io.tidemark.event.Receipt;
import io.tidemark.event.Receipts;
import io.tidemark.event.Refusal;
import io.tidemark.time.Stamp;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ReceiptRecorderTest {
  private final Observations seen =
      Observations.empty(
          WorkloadFixtures.traffic("'rate': [[0, 10000]], 'late_share': 0", Map.of()));
  private final List<UnknownCopies> unknowns = new ArrayList<>();
  private final ReceiptRecorder books = new ReceiptRecorder(seen, 0, true, unknowns::add);

  /** Its first event has no key, and the others are plain. */
  private final GeneratedBatch batch =
      WorkloadFixtures.batches(seen.traffic()).stream()
          .filter(
              b ->
                  b.role(0) == EventCase.KEYLESS
                      && b.size() > 2
                      && b.sharingStamp() == b.size() - 1)
          .findFirst()
          .orElseThrow();

  private final long due = seen.plan().dueMicros(batch.tick());
  private final ReceiptRecorder.BatchRecord account = books.open(batch, due);

  private Receipt savedAt(long delay) {
    return new Receipt.Saved(new Stamp(due + delay - 10, due + delay + 10));
  }

  private Receipts refusingFirst(Refusal refusal, Receipt others) {
    return new Receipts(others, Map.of(0, new Receipt.Refused(refusal, "")));
  }

  @Test
  void theEarliestCopyCountsEvenIfItsReceiptComesLast() {
    account.attempted(6, null, refusingFirst(Refusal.MALFORMED, savedAt(500)), due + 600);
    account.attempted(0, null, refusingFirst(Refusal.MALFORMED, savedAt(20)), due + 900);

    assertThat(seen.receiptLog().batch(batch.node(), batch.tick()))
        .isEqualTo(new CopyStamp(due + 10, due + 30, 0));
    assertThat(books.unsettled()).isZero();
    assertThat(seen.failures().passed()).isTrue();
  }

  @Test
  void aBatchThatIsSavedInPiecesKeepsEachEventsFirstCopyAndNoneSingly() {
    Receipt busy = new Receipt.Refused(Refusal.OVERLOADED, "");
    account.attempted(0, null, new Receipts(busy, Map.of(1, savedAt(20))), due + 100);
    assertThat(books.unsettled()).isEqualTo(batch.size() - 1);
    account.attempted(6, new int[] {2}, new Receipts(savedAt(300), Map.of()), due + 400);

    assertThat(seen.receiptLog().batch(batch.node(), batch.tick())).isNull();
    assertThat(seen.receiptLog().countingSingles()).isEmpty();
    assertThat(copyOf(1)).isEqualTo(new CopyStamp(due + 10, due + 30, 0));
    assertThat(copyOf(2)).isEqualTo(new CopyStamp(due + 290, due + 310, 6));

    account.attempted(0, new int[] {1, 2}, new Receipts(savedAt(200), Map.of()), due + 500);
    assertThat(copyOf(1)).isEqualTo(new CopyStamp(due + 10, due + 30, 0));
    assertThat(copyOf(2)).isEqualTo(new CopyStamp(due + 190, due + 210, 0));
  }

  @Test
  void piecesBeyondWhatAByteCanNumberAreKeptSingly() {
    for (int delay = 400; delay > 100; delay--) {
      account.attempted(0, new int[] {1}, new Receipts(savedAt(delay), Map.of()), due + 500);
    }

    assertThat(seen.receiptLog().countingSingles())
        .isEqualTo(Map.of(batch.serial(1), new CopyStamp(due + 91, due + 111, 0)));
    assertThat(copyOf(2)).isNull();
  }

  private @Nullable CopyStamp copyOf(int position) {
    return seen.receiptLog()
        .sharedCopy(new GeneratedEvent(seen.traffic()).at(batch.serial(position)));
  }

  @Test
  void onlyEventsThatEndAsOverloadedAreShed() {
    account.ended(refusingFirst(Refusal.UNAVAILABLE, new Receipt.Refused(Refusal.OVERLOADED, "")));
    books.close();

    assertThat(seen.tally().shed).isEqualTo(batch.size() - 1);
    assertThat(books.unsettled()).isEqualTo(1);
    assertThat(seen.failures().count(FailureKind.UNACKNOWLEDGED)).isEqualTo(batch.size());
  }

  @Test
  void aRunThatOnlyShedsHasNotPassed() {
    account.neverSent();
    books.close();

    assertThat(seen.failures().passed()).isFalse();
  }

  @Test
  void anAttemptWithoutAReplyIsInDoubtAndUnsettled() {
    account.attempted(0, null, null, due + 100);

    assertThat(unknowns)
        .singleElement()
        .satisfies(unknown -> assertThat(unknown.serials()).hasSize(batch.size() - 1));
    assertThat(books.unsettled()).isEqualTo(batch.size());
  }

  @Test
  void anInvalidEventMustBeRefusedWithItsOwnCode() {
    account.attempted(0, null, refusingFirst(Refusal.PAST_HORIZON, savedAt(20)), due + 100);
    account.attempted(6, null, new Receipts(savedAt(20), Map.of()), due + 100);

    assertThat(seen.failures().count(FailureKind.WRONG)).isEqualTo(2);
  }

  @Test
  void aStampMustTouchTheRoundTrip() {
    account.attempted(0, null, refusingFirst(Refusal.MALFORMED, savedAt(111)), due + 100);

    assertThat(seen.failures().count(FailureKind.BROKEN_BOUNDS)).isEqualTo(1);
  }
}
