package io.tidemark.bench.load;

import io.tidemark.bench.record.Copy;
import io.tidemark.bench.record.Doubt;
import io.tidemark.bench.record.Failure;
import io.tidemark.bench.record.Observations;
import io.tidemark.bench.record.Tally;
import io.tidemark.bench.traffic.Batch;
import io.tidemark.bench.traffic.Draw;
import io.tidemark.bench.traffic.Role;
import io.tidemark.bench.workload.Plan;
import io.tidemark.event.Receipt;
import io.tidemark.event.Receipts;
import io.tidemark.event.Refusal;
import io.tidemark.time.Stamp;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Enters one region's receipts in the ledger, judges them, and times them. */
final class Bookkeeper {
  private static final Receipts NO_RECEIPTS =
      new Receipts(new Receipt.Unknown("No reply."), Map.of());

  private final Observations seen;
  private final Plan plan;
  private final int region;
  private final boolean sharesClock;
  private final Consumer<Doubt> doubts;
  private final Tally tally = new Tally();

  /**
   * Each is written by one thread only: the first by the producer's, the others by the client's.
   */
  private volatile long offered;

  private volatile long settled;
  private final AtomicLong shed = new AtomicLong();

  /** With {@code sharesClock}, the nodes run on this machine, so that stamps can be judged. */
  Bookkeeper(Observations seen, int region, boolean sharesClock, Consumer<Doubt> doubts) {
    this.seen = seen;
    this.region = region;
    this.sharesClock = sharesClock;
    this.doubts = doubts;
    plan = seen.plan();
  }

  /** Opens the account of a batch that is being sent at {@code now}. */
  Account open(Batch batch, long now) {
    long due = plan.due(batch.tick());
    if (!batch.isResends()) {
      offered += batch.size();
      if (plan.measures(due - 1)) {
        tally.offered += batch.size();
        tally.lateness.recordValue(Math.max(0, now - due));
      }
    }
    return new Account(batch, due);
  }

  long settled() {
    return settled;
  }

  long unsettled() {
    return offered - settled - shed.get();
  }

  /** Hands in the tally. An event that was shed is as missing as one that was never answered. */
  void close() {
    tally.shed = shed.get();
    seen.tally().add(tally);
    seen.verdict()
        .add(
            Failure.UNACKNOWLEDGED,
            unsettled(),
            () -> "some events had no final receipt after the drain");
    seen.verdict()
        .add(
            Failure.UNACKNOWLEDGED,
            tally.shed,
            () -> "some events were shed, because the cluster took less than it was offered");
  }

  private static boolean isOverloaded(Receipt receipt) {
    return receipt instanceof Receipt.Refused refused && refused.refusal() == Refusal.OVERLOADED;
  }

  /** One batch, through all its attempts. */
  final class Account {
    private final Batch batch;
    private final long due;
    private final boolean[] isSettled;
    private int newlySettled;

    /** Of the attempt whose receipts are being entered. */
    private Stamp ownClock;

    private Account(Batch batch, long due) {
      this.batch = batch;
      this.due = due;
      isSettled = new boolean[batch.size()];
    }

    /**
     * @param positions which of the batch's events the attempt carried; null for all
     * @param replied in the attempt's order; null if no reply will ever come
     */
    void attempted(int node, int[] positions, Receipts replied, long now) {
      Receipts receipts = replied == null ? NO_RECEIPTS : replied;
      ownClock = receipts.ownClock();
      int[] carried = positions == null ? IntStream.range(0, batch.size()).toArray() : positions;
      boolean together = shareOneReceipt(carried, receipts);
      if (together) {
        enterShared(node, carried, receipts.usual(), now);
      }
      LongArrayList doubtful = new LongArrayList();
      for (int i = 0; i < carried.length; i++) {
        if (!together || !batch.sharesStamp(carried[i])) {
          enterSingle(node, carried[i], receipts.get(i), now, doubtful);
        }
      }
      if (!doubtful.isEmpty()) {
        doubts.accept(new Doubt(node, doubtful.toLongArray(), false));
      }
      settled += newlySettled;
      newlySettled = 0;
    }

    /** Sheds the events that ended as {@code overloaded}. No copy of those can have been saved. */
    void ended(Receipts outcome) {
      if (!batch.isResends()
          && (isOverloaded(outcome.usual())
              || outcome.exceptions().values().stream().anyMatch(Bookkeeper::isOverloaded))) {
        shed.addAndGet(
            IntStream.range(0, batch.size())
                .filter(position -> isOverloaded(outcome.get(position)))
                .count());
      }
    }

    void neverSent() {
      shed.addAndGet(batch.isResends() ? 0 : batch.size());
    }

    private boolean shareOneReceipt(int[] carried, Receipts receipts) {
      return batch.sharingStamp() > 0
          && (carried.length == batch.size()
              || Arrays.stream(carried).filter(batch::sharesStamp).count() == batch.sharingStamp())
          && receipts.exceptions().keySet().stream().noneMatch(i -> batch.sharesStamp(carried[i]));
    }

    private void enterShared(int node, int[] carried, Receipt receipt, long now) {
      if (receipt instanceof Receipt.Saved saved) {
        seen.ledger().savedBatch(batch.node(), batch.tick(), stampedBy(node, saved.stamp(), now));
        for (int position : carried) {
          if (batch.sharesStamp(position)) {
            acknowledge(position, now);
          }
        }
      } else if (receipt instanceof Receipt.Refused refused) {
        count(refused, batch.sharingStamp(), now);
      } else {
        doubts.accept(
            new Doubt(
                node,
                Arrays.stream(carried)
                    .filter(batch::sharesStamp)
                    .mapToLong(batch::serial)
                    .toArray(),
                true));
      }
    }

    private void enterSingle(
        int node, int position, Receipt receipt, long now, LongArrayList doubtful) {
      Role role = batch.role(position);
      if (receipt instanceof Receipt.Saved saved) {
        enterSaved(node, position, saved, now);
      } else if (receipt instanceof Receipt.Refused refused) {
        count(refused, 1, now);
        if (role != Role.PLAIN && !refused.refusal().tryAnotherNode()) {
          judge(position, refused, fits(role, refused.refusal(), now));
          settle(position);
        }
      } else if (role.refusal() == null) {
        doubtful.add(batch.serial(position));
      }
    }

    private void enterSaved(int node, int position, Receipt.Saved saved, long now) {
      long serial = batch.serial(position);
      switch (batch.role(position)) {
        case PLAIN -> seen.ledger().savedSingle(serial, stampedBy(node, saved.stamp(), now));
        case LATE -> {
          Stamp own = new Draw(seen.traffic()).at(serial).ownStamp();
          judge(position, saved, saved.stamp().equals(own));
          seen.ledger().savedSingle(serial, new Copy(own, Copy.NO_NODE));
        }
        default -> judge(position, saved, false);
      }
      acknowledge(position, now);
    }

    /** Any event can grow too old while it is being tried. */
    private boolean fits(Role role, Refusal refusal, long now) {
      return role == Role.LATE
          ? refusal != Refusal.MALFORMED
          : refusal == role.refusal()
              || refusal == Refusal.PAST_HORIZON
                  && now - due > plan.settings().horizon() - plan.settings().maxUncertainty();
    }

    private void judge(int position, Receipt receipt, boolean isRight) {
      if (!isRight) {
        seen.verdict()
            .add(
                Failure.WRONG,
                1,
                () ->
                    "the "
                        + batch.role(position)
                        + " "
                        + new Draw(seen.traffic()).at(batch.serial(position)).toEvent()
                        + " got "
                        + receipt);
      }
    }

    /** The copy arrived between its due time and its receipt, so an honest stamp touches that. */
    private Copy stampedBy(int node, Stamp stamp, long now) {
      boolean misses =
          sharesClock
              && (stamp.latest() < due || stamp.earliest() > now)
              && !plan.clockFaultNear(due, now);
      Stamp own = ownClock == null ? stamp : ownClock;
      boolean leavesOwn = stamp.earliest() < own.earliest() || stamp.latest() > own.latest();
      if (misses || leavesOwn || stamp.uncertainty() > plan.settings().maxUncertainty()) {
        seen.verdict()
            .add(
                Failure.BROKEN_BOUNDS,
                1,
                () ->
                    "node %d gave %s to events sent at %d and confirmed at %d"
                        .formatted(node, stamp, due, now));
      }
      return new Copy(stamp.earliest(), stamp.latest(), node, own.midpoint());
    }

    private void count(Receipt.Refused refused, int copies, long now) {
      tally.refused[refused.refusal().ordinal()] += plan.measures(now) ? copies : 0;
    }

    private void acknowledge(int position, long now) {
      if (settle(position)) {
        long scheduled = due - batch.waited(position);
        tally.saved += plan.measures(now) ? 1 : 0;
        if (plan.measures(scheduled)) {
          tally.ackByRegion[region].recordValue(Math.max(0, now - scheduled));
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
