package io.tidemark.client;

import io.tidemark.binary.Frame;
import io.tidemark.binary.ReceiptCodec;
import io.tidemark.event.EventCursor;
import io.tidemark.event.EventWriter;
import io.tidemark.event.Receipt;
import io.tidemark.event.Receipts;
import io.tidemark.event.Refusal;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Loop;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Sends one batch, and what is left of it again, until each of its events has an outcome. */
final class Delivery implements Gate.Waiter {
  private static final long PATIENCE = 500 * Micros.MILLI;
  private static final long BETWEEN_TRIES = 100 * Micros.MILLI;

  /**
   * With more attempts open, the whole cluster is slow, and each further one waits twice as long.
   */
  private static final int EAGER_ATTEMPTS = 3;

  private final Producer producer;
  private final Loop loop;
  private final Gate gate;
  private final int wanted;
  private final byte[] run;
  private final int count;
  private final BatchListener listener;
  private final long deadline;
  private final List<Attempt> open = new ArrayList<>(2);
  private Attempt newest;
  private Cancellable timer = Cancellable.NOTHING;
  private String trouble = "No receipt came in time.";
  private boolean inLine;
  private boolean settled;

  /** Made only if the first attempt does not settle everything. */
  private Fates fates;

  Delivery(Producer producer, int wanted, byte[] run, int count, BatchListener listener) {
    this.producer = producer;
    this.loop = producer.loop();
    this.gate = producer.gate();
    this.wanted = wanted;
    this.run = run;
    this.count = count;
    this.listener = listener;
    this.deadline = loop.now() + producer.deadlineMicros();
  }

  @Override
  public long deadline() {
    return deadline;
  }

  /** A first try that left no time for a second could well end in doubt. */
  @Override
  public long lastCall() {
    return newest == null ? deadline - producer.deadlineMicros() / 8 : deadline;
  }

  @Override
  public void onTurn() {
    inLine = false;
    if (settled || fates != null && !fates.wantsResend()) {
      return;
    }
    Optional<Steering.Choice> choice =
        newest == null
            ? producer.steering().first(wanted)
            : producer.steering().next(newest.choice, this::isOpenAt);
    choice.ifPresentOrElse(this::send, () -> wakeIn(BETWEEN_TRIES));
  }

  @Override
  public void onTooLate(Receipt.Refused why) {
    inLine = false;
    if (!settled && fates().wantsResend()) {
      fates.record(fates.toResend(), new Receipts(why, Map.of()));
      if (open.isEmpty()) {
        settle(fates.outcome(trouble));
      }
    }
  }

  private boolean isOpenAt(int node) {
    return open.stream().anyMatch(attempt -> attempt.choice.node() == node);
  }

  private void send(Steering.Choice choice) {
    int[] positions = fates == null ? null : fates.toResend();
    byte[] events = positions == null ? run : select(positions);
    newest = new Attempt(choice, positions, events.length);
    open.add(newest);
    gate.sent(choice.node(), events.length);
    producer.connectionTo(choice.node()).call(Frame.SUBMIT, events, ReceiptCodec::read, newest);
    wakeIn(PATIENCE << Math.max(0, open.size() - EAGER_ATTEMPTS));
  }

  private byte[] select(int[] positions) {
    EventWriter selected = new EventWriter(run.length / count * positions.length + 64);
    EventCursor cursor = new EventCursor(run);
    for (int position = 0; selected.count() < positions.length && cursor.next(); position++) {
      if (position == positions[selected.count()]) {
        selected.add(cursor);
      }
    }
    return selected.toBytes();
  }

  private void wakeIn(long micros) {
    timer.cancel();
    timer = loop.schedule(Math.max(0, Math.min(micros, deadline - loop.now())), this::wake);
  }

  private void wake() {
    if (open.contains(newest)) {
      blame(newest, unavailable("No receipt came in time."));
    }
    if (loop.now() >= deadline) {
      open.forEach(attempt -> fates().record(attempt.positions, null));
      settle(fates().outcome(trouble));
    } else {
      wakeIn(Micros.NEVER);
      if (fates().wantsResend() && !inLine) {
        inLine = true;
        gate.join(this);
      }
    }
  }

  /** A node that is only overloaded is as good as any other. */
  private void blame(Attempt attempt, Receipt.Refused why) {
    gate.failed(attempt.choice.node(), attempt.sentAt, why);
    if (why.refusal() != Refusal.OVERLOADED) {
      producer.steering().failed(attempt.choice.node());
    }
  }

  private static Receipt.Refused unavailable(String why) {
    return new Receipt.Refused(Refusal.UNAVAILABLE, "No node could be reached. " + why);
  }

  /**
   * {@code receipts} is null if there are none; {@code left} is whether the node may have read it.
   */
  private void onEnd(Attempt attempt, Receipts receipts, boolean left) {
    open.remove(attempt);
    boolean conclusive = receipts != null && isConclusive(receipts);
    if (!conclusive) {
      blame(
          attempt,
          receipts != null
                  && receipts.usual() instanceof Receipt.Refused refused
                  && !Fates.isConclusive(refused)
              ? refused
              : unavailable(trouble));
    } else if (loop.now() < attempt.sentAt + PATIENCE) {
      producer.steering().succeeded(attempt.choice.node());
      gate.saved(attempt.choice.node(), attempt.bytes);
    }
    gate.ended(attempt.choice.node(), attempt.bytes);
    if (left) {
      listener.onAttempt(attempt.choice.node(), attempt.positions, receipts);
    }
    if (settled) {
      tellIfDone();
    } else if (conclusive && fates == null) {
      settle(receipts);
    } else {
      if (left) {
        fates().record(attempt.positions, receipts);
      }
      review(attempt);
    }
  }

  private void review(Attempt ended) {
    if (fates().wantsResend()) {
      if (ended == newest) {
        wakeIn(newest.sentAt + BETWEEN_TRIES - loop.now());
      }
    } else if (open.isEmpty() || fates.isCertain()) {
      settle(fates.outcome(trouble));
    }
  }

  private void settle(Receipts outcome) {
    settled = true;
    timer.cancel();
    producer.release(run.length);
    listener.onSettled(outcome);
    tellIfDone();
  }

  private void tellIfDone() {
    if (open.isEmpty()) {
      listener.onDone();
    }
  }

  private boolean isConclusive(Receipts receipts) {
    return (Fates.isConclusive(receipts.usual()) || receipts.exceptions().size() == count)
        && receipts.exceptions().values().stream().allMatch(Fates::isConclusive);
  }

  private Fates fates() {
    if (fates == null) {
      fates = new Fates(count);
    }
    return fates;
  }

  private final class Attempt implements Call<Receipts> {
    private final Steering.Choice choice;
    private final int[] positions;
    private final int bytes;
    private final long sentAt = loop.now();

    Attempt(Steering.Choice choice, int[] positions, int bytes) {
      this.bytes = bytes;
      this.choice = choice;
      this.positions = positions;
    }

    @Override
    public void onReply(Receipts receipts) {
      onEnd(this, receipts, true);
    }

    @Override
    public void onRejected(Frame.Problem problem, String detail) {
      Refusal refusal =
          switch (problem) {
            case MALFORMED -> Refusal.MALFORMED;
            case OVERLOADED -> Refusal.OVERLOADED;
            default -> Refusal.UNAVAILABLE;
          };
      onReply(new Receipts(new Receipt.Refused(refusal, detail), Map.of()));
    }

    @Override
    public void onLost(boolean mayHaveArrived, String why) {
      trouble = why;
      onEnd(this, null, mayHaveArrived);
    }
  }
}
