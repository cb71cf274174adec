package io.tidemark.bench.load;

import static java.util.Objects.requireNonNull;

import io.tidemark.bench.record.CopyStamp;
import io.tidemark.bench.record.FailureKind;
import io.tidemark.bench.record.Observations;
import io.tidemark.bench.record.ProducerStatistics;
import io.tidemark.bench.record.UnknownCopies;
import io.tidemark.bench.traffic.EventCase;
import io.tidemark.bench.traffic.GeneratedBatch;
import io.tidemark.bench.traffic.GeneratedEvent;
import io.tidemark.bench.workload.RunPlan;
import io.tidemark.event.Receipt;
import io.tidemark.event.Receipts;
import io.tidemark.event.Refusal;
import io.tidemark.time.Stamp;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Enters one region's receipts in the receipt log, judges them, and times them. */
final class ReceiptRecorder {
  private static final Receipts NO_RECEIPTS =
      new Receipts(new Receipt.Unknown("No reply."), Map.of());

  private final Observations seen;
  private final RunPlan plan;
  private final int region;
  private final boolean sharesClock;
  private final Consumer<UnknownCopies> unknowns;
  private final ProducerStatistics tally = new ProducerStatistics();

  /**
   * Each is written by one thread only: the first by the producer's, the others by the client's.
   */
  private final AtomicLong offered = new AtomicLong();

  private final AtomicLong settled = new AtomicLong();
  private final AtomicLong shed = new AtomicLong();

  /** With {@code sharesClock}, the nodes run on this machine, so that stamps can be judged. */
  ReceiptRecorder(
      Observations seen, int region, boolean sharesClock, Consumer<UnknownCopies> unknowns) {
    this.seen = seen;
    this.region = region;
    this.sharesClock = sharesClock;
    this.unknowns = unknowns;
    plan = seen.plan();
  }

  /** Opens the account of a batch that is being sent at {@code nowMicros}. */
  BatchRecord open(GeneratedBatch batch, long nowMicros) {
    long due = plan.dueMicros(batch.tick());
    if (!batch.isResends()) {
      offered.addAndGet(batch.size());
      if (plan.measures(due - 1)) {
        tally.offered += batch.size();
        tally.lateness.recordValue(Math.max(0, nowMicros - due));
      }
    }
    return new BatchRecord(batch, due);
  }

  long settled() {
    return settled.get();
  }

  long unsettled() {
    return offered.get() - settled.get() - shed.get();
  }

  /** Hands in the tally. An event that was shed is as missing as one that was never answered. */
  void close() {
    tally.shed = shed.get();
    seen.tally().add(tally);
    seen.failures()
        .add(
            FailureKind.UNACKNOWLEDGED,
            unsettled(),
            () -> "some events had no final receipt after the drain");
    seen.failures()
        .add(
            FailureKind.UNACKNOWLEDGED,
            tally.shed,
            () -> "some events were shed, because the cluster took less than it was offered");
  }

  private static boolean isOverloaded(Receipt receipt) {
    return receipt instanceof Receipt.Refused refused && refused.refusal() == Refusal.OVERLOADED;
  }

  /** One batch, through all its attempts. */
  final class BatchRecord {
    private final GeneratedBatch batch;
    private final long dueMicros;
    private final boolean[] isSettled;
    private int newlySettled;

    /** Of the attempt whose receipts are being entered. */
    private @Nullable Stamp ownClock;

    private BatchRecord(GeneratedBatch batch, long dueMicros) {
      this.batch = batch;
      this.dueMicros = dueMicros;
      isSettled = new boolean[batch.size()];
    }

    /**
     * @param positions which of the batch's events the attempt carried; null for all
     * @param replied in the attempt's order; null if no reply will ever come
     */
    void attempted(
        int node, int @Nullable [] positions, @Nullable Receipts replied, long nowMicros) {
      Receipts receipts = replied == null ? NO_RECEIPTS : replied;
      ownClock = receipts.ownClock();
      int count = positions == null ? batch.size() : positions.length;
      Receipt[] each = receipts.toArray(count);
      LongArrayList doubtful = new LongArrayList();
      LongArrayList alike = new LongArrayList(count);
      Receipt shared = null;
      Map<Receipt, LongArrayList> others = new HashMap<>();
      for (int i = 0; i < count; i++) {
        int position = positions == null ? i : positions[i];
        if (batch.sharesStamp(position) && (shared == null || Objects.equals(shared, each[i]))) {
          shared = each[i];
          alike.add(batch.serial(position));
          tally(position, shared, nowMicros);
        } else if (batch.sharesStamp(position)) {
          tally(position, each[i], nowMicros);
          others
              .computeIfAbsent(each[i], unused -> new LongArrayList())
              .add(batch.serial(position));
        } else {
          enterSingle(node, position, each[i], nowMicros, doubtful);
        }
      }
      if (shared != null) {
        enterAlike(node, alike, shared, nowMicros);
      }
      others.forEach((receipt, serials) -> enterAlike(node, serials, receipt, nowMicros));
      if (!doubtful.isEmpty()) {
        unknowns.accept(new UnknownCopies(node, doubtful.toLongArray()));
      }
      settled.addAndGet(newlySettled);
      newlySettled = 0;
    }

    /** Sheds the events that ended as {@code overloaded}. No copy of those can have been saved. */
    void ended(Receipts outcome) {
      if (!batch.isResends()
          && (isOverloaded(outcome.usual())
              || outcome.exceptions().values().stream().anyMatch(ReceiptRecorder::isOverloaded))) {
        int count = 0;
        for (Receipt receipt : outcome.toArray(batch.size())) {
          count += isOverloaded(receipt) ? 1 : 0;
        }
        shed.addAndGet(count);
      }
    }

    void neverSent() {
      shed.addAndGet(batch.isResends() ? 0 : batch.size());
    }

    private void tally(int position, Receipt receipt, long nowMicros) {
      if (receipt instanceof Receipt.Saved) {
        acknowledge(position, nowMicros);
      } else if (receipt instanceof Receipt.Refused refused) {
        count(refused, position, nowMicros);
      }
    }

    /** Plain events that got one receipt: all of the batch's, or a piece. */
    private void enterAlike(int node, LongArrayList serials, Receipt receipt, long nowMicros) {
      boolean isWhole = serials.size() == batch.sharingStamp();
      if (receipt instanceof Receipt.Saved saved) {
        CopyStamp copy = stampedBy(node, saved.stamp(), nowMicros);
        if (isWhole) {
          seen.receiptLog().savedBatch(batch.node(), batch.tick(), copy);
        } else {
          seen.receiptLog().savedPiece(batch.node(), batch.tick(), serials, copy);
        }
      } else if (receipt instanceof Receipt.Unknown) {
        unknowns.accept(new UnknownCopies(node, serials.toLongArray()));
      }
    }

    private void enterSingle(
        int node, int position, Receipt receipt, long nowMicros, LongArrayList doubtful) {
      EventCase role = batch.role(position);
      if (receipt instanceof Receipt.Saved saved) {
        enterSaved(node, position, saved, nowMicros);
      } else if (receipt instanceof Receipt.Refused refused) {
        count(refused, position, nowMicros);
        if (role != EventCase.PLAIN && !refused.refusal().tryAnotherNode()) {
          judge(position, refused, fits(role, refused.refusal(), nowMicros));
          settle(position);
        }
      } else if (role.refusal() == null) {
        doubtful.add(batch.serial(position));
      }
    }

    private void enterSaved(int node, int position, Receipt.Saved saved, long nowMicros) {
      long serial = batch.serial(position);
      switch (batch.role(position)) {
        case PLAIN ->
            seen.receiptLog().savedSingle(serial, stampedBy(node, saved.stamp(), nowMicros));
        case LATE -> {
          Stamp own = new GeneratedEvent(seen.traffic()).at(serial).ownStamp();
          judge(position, saved, saved.stamp().equals(own));
          seen.receiptLog()
              .savedSingle(serial, new CopyStamp(requireNonNull(own), CopyStamp.NO_NODE));
        }
        default -> judge(position, saved, false);
      }
      acknowledge(position, nowMicros);
    }

    /** Any event can grow too old while it is being tried. */
    private boolean fits(EventCase role, Refusal refusal, long nowMicros) {
      return role == EventCase.LATE
          ? refusal != Refusal.MALFORMED
          : refusal == role.refusal()
              || (refusal == Refusal.PAST_HORIZON
                  && nowMicros - dueMicros
                      > plan.settings().horizonMicros() - plan.settings().maxUncertaintyMicros());
    }

    private void judge(int position, Receipt receipt, boolean isRight) {
      if (!isRight) {
        seen.failures()
            .add(
                FailureKind.WRONG,
                1,
                () ->
                    "the "
                        + batch.role(position)
                        + " "
                        + new GeneratedEvent(seen.traffic()).at(batch.serial(position)).toEvent()
                        + " got "
                        + receipt);
      }
    }

    /** The copy arrived between its due time and its receipt, so an honest stamp touches that. */
    private CopyStamp stampedBy(int node, Stamp stamp, long nowMicros) {
      boolean misses =
          sharesClock
              && (stamp.latest() < dueMicros || stamp.earliest() > nowMicros)
              && !plan.clockFaultNear(dueMicros, nowMicros);
      Stamp own = ownClock == null ? stamp : ownClock;
      // A gateway stamps by its node's clock. Its own only tells when, unless the node has stamped
      // again.
      boolean isGateway = plan.workload().gateways() > 0;
      boolean leavesOwn =
          !isGateway && (stamp.earliest() < own.earliest() || stamp.latest() > own.latest());
      if (misses || leavesOwn || stamp.uncertainty() > plan.settings().maxUncertaintyMicros()) {
        seen.failures()
            .add(
                FailureKind.BROKEN_BOUNDS,
                1,
                () ->
                    "%s %d gave %s to events sent at %d and confirmed at %d"
                        .formatted(
                            isGateway ? "gateway" : "node", node, stamp, dueMicros, nowMicros));
      }
      return new CopyStamp(
          stamp.earliest(),
          stamp.latest(),
          isGateway && ownClock == null ? CopyStamp.NO_NODE : node,
          own.midpoint());
    }

    private void count(Receipt.Refused refused, int position, long nowMicros) {
      if (plan.measures(nowMicros)) {
        tally.refused[refused.refusal().ordinal()]++;
        tally.hotRefused[refused.refusal().ordinal()] += batch.isHot(position) ? 1 : 0;
      }
    }

    private void acknowledge(int position, long nowMicros) {
      if (settle(position)) {
        long scheduled = dueMicros - batch.waited(position);
        tally.saved += plan.measures(nowMicros) ? 1 : 0;
        if (plan.measures(scheduled)) {
          long waitedMicros = Math.max(0, nowMicros - scheduled);
          tally.ackByRegion[region].recordValue(waitedMicros);
          if (batch.isHot(position)) {
            tally.hotAck.recordValue(waitedMicros);
          }
        }
      }
    }

    /** Returns whether this is the first word on an original. */
    private boolean settle(int position) {
      if (batch.isResends() || isSettled[position]) {
        return false;
      }
      isSettled[position] = true;
      newlySettled++;
      return true;
    }
  }
}
