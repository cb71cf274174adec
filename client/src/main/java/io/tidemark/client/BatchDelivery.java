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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Sends one batch, and what is left of it again, until each of its events has an outcome. */
final class BatchDelivery implements InFlightLimiter.Waiter {
  private static final long TIMEOUT_MICROS = 500 * Micros.MILLI;
  private static final long BETWEEN_TRIES_MICROS = 100 * Micros.MILLI;

  /**
   * With more attempts open, the whole cluster is slow, and each further one waits twice as long.
   */
  private static final int EAGER_ATTEMPTS = 3;

  private static final int NO_NODE = -1;

  private final BatchProducer producer;
  private final Loop loop;
  private final Destination wanted;
  private final byte[] run;
  private final int count;
  private final int reservedBytes;
  private final BatchListener listener;
  private final long deadlineMicros;
  private final List<Attempt> open = new ArrayList<>(2);
  private @Nullable Attempt newest;
  private Cancellable timer = Cancellable.NOTHING;
  private String trouble = "No receipt came in time.";
  private boolean inLine;
  private boolean settled;

  /** Set once all that is left of it is of busy keys. */
  private BusyLines.@Nullable Line busyLine;

  /** The node that it waits for in that line, until that node fails. */
  private int busyAt = NO_NODE;

  /** Made only if the first attempt does not settle everything. */
  private @Nullable BatchOutcomes outcomes;

  BatchDelivery(
      BatchProducer producer,
      Destination wanted,
      byte[] run,
      int count,
      int reservedBytes,
      long deadlineMicros,
      BatchListener listener) {
    this.producer = producer;
    this.loop = producer.loop();
    this.reservedBytes = reservedBytes;
    this.wanted = wanted;
    this.run = run;
    this.count = count;
    this.listener = listener;
    this.deadlineMicros = deadlineMicros;
  }

  /** Takes the line that all its events belong in, if they are busy. */
  void start(BusyLines.@Nullable Line line) {
    if (line != null) {
      keepApart(line, wanted.node());
    }
    limiter().join(this);
  }

  private void keepApart(BusyLines.Line line, int node) {
    leaveBusyLine();
    line.hold(reservedBytes);
    busyLine = line;
    busyAt = node;
  }

  private void leaveBusyLine() {
    if (busyLine != null) {
      busyLine.hold(-reservedBytes);
      busyLine = null;
    }
  }

  private InFlightLimiter limiter() {
    return busyLine == null || busyAt == NO_NODE ? producer.limiter() : busyLine.limiterAt(busyAt);
  }

  @Override
  public long deadlineMicros() {
    return deadlineMicros;
  }

  @Override
  public long lastCallMicros() {
    return newest == null ? producer.lastFirstTryMicros(deadlineMicros) : deadlineMicros;
  }

  @Override
  public void onTurn() {
    inLine = false;
    if (settled || (outcomes != null && !outcomes.wantsResend())) {
      return;
    }
    choose().ifPresentOrElse(this::send, () -> wakeIn(BETWEEN_TRIES_MICROS));
  }

  private Optional<NodeSelector.Choice> choose() {
    if (staysInBusyLine()) {
      return Optional.of(new NodeSelector.Choice(busyAt, -1));
    }
    busyAt = NO_NODE;
    if (newest == null) {
      return producer.nodeSelector().first(wanted.node());
    }
    if (mayHaveHold() && outcomes != null && outcomes.needsChosenNode()) {
      return producer.nodeSelector().only(wanted.node(), this::isOpenAt);
    }
    return producer.nodeSelector().next(newest.choice, this::isOpenAt);
  }

  private boolean staysInBusyLine() {
    return busyAt != NO_NODE
        && producer.nodeSelector().isWell(busyAt)
        && !isOpenAt(busyAt)
        && (busyAt == wanted.node() || outcomes == null || !outcomes.anyNeedsChosenNode());
  }

  /** If so, no other node's frontier says that an event is too late. */
  private boolean mayHaveHold() {
    return wanted.isChosen() && producer.nodeSelector().isActive(wanted.node());
  }

  @Override
  public void onTooLate(Receipt.Refused why) {
    inLine = false;
    if (!settled && outcomes().wantsResend()) {
      if (busyLine == null || busyAt == NO_NODE) {
        outcomes().record(outcomes().toResend(), new Receipts(why, Map.of()));
      } else if (newest == null) {
        // One that was tried keeps its events' own refusals, which may name several keys.
        outcomes().record(null, new Receipts(busyLine.refusal(), Map.of()));
      }
      if (open.isEmpty()) {
        settle(outcomes().outcome(trouble));
      }
    }
  }

  private boolean isOpenAt(int node) {
    return open.stream().anyMatch(attempt -> attempt.choice.node() == node);
  }

  private void send(NodeSelector.Choice choice) {
    int[] positions = outcomes == null ? null : outcomes.toResend();
    byte[] events = positions == null ? run : select(positions);
    newest = new Attempt(choice, producer.connectionTo(choice.node()), positions, events.length);
    open.add(newest);
    newest.limiter.sent(choice.node(), events.length);
    newest.call = newest.connection.call(Frame.SUBMIT, events, ReceiptCodec::read, newest);
    wakeIn(TIMEOUT_MICROS << Math.max(0, open.size() - EAGER_ATTEMPTS));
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
    timer =
        loop.schedule(Math.max(0, Math.min(micros, deadlineMicros - loop.nowMicros())), this::wake);
  }

  private void wake() {
    if (newest != null && open.contains(newest)) {
      recordRefusal(newest, unavailable("No receipt came in time."));
    }
    if (loop.nowMicros() >= deadlineMicros) {
      giveUp();
    } else {
      wakeIn(Micros.NEVER);
      if (outcomes().wantsResend() && !inLine) {
        inLine = true;
        limiter().join(this);
      }
    }
  }

  /** An attempt that still waits for its node's greeting is withdrawn, and so leaves no doubt. */
  private void giveUp() {
    List<Attempt> unsent = new ArrayList<>();
    for (Attempt attempt : open) {
      if (attempt.connection.wasWelcomed()) {
        outcomes().record(attempt.positions, null);
      } else {
        attempt.call.cancel();
        unsent.add(attempt);
      }
    }
    settle(outcomes().outcome(trouble));
    unsent.forEach(attempt -> attempt.onLost(false, trouble));
  }

  /** A node that is only overloaded is as good as any other. */
  private void recordRefusal(Attempt attempt, Receipt.Refused why) {
    attempt.limiter.failed(attempt.choice.node(), attempt.sentAtMicros, why);
    if (why.refusal() != Refusal.OVERLOADED) {
      producer.nodeSelector().failed(attempt.choice.node());
    }
  }

  private static Receipt.Refused unavailable(String why) {
    return new Receipt.Refused(Refusal.UNAVAILABLE, "No node could be reached. " + why);
  }

  /**
   * {@code receipts} is null if there are none; {@code left} is whether the node may have read it.
   */
  private void onEnd(Attempt attempt, @Nullable Receipts receipts, boolean left) {
    open.remove(attempt);
    boolean conclusive = receipts != null && isConclusive(receipts);
    if (receipts != null && !conclusive && isOnlyBusy(receipts)) {
      noteBusyKeys(attempt, receipts);
    } else if (!conclusive) {
      recordRefusal(
          attempt,
          receipts != null
                  && receipts.usual() instanceof Receipt.Refused refused
                  && !BatchOutcomes.isConclusive(refused)
              ? refused
              : unavailable(trouble));
    } else if (loop.nowMicros() < attempt.sentAtMicros + TIMEOUT_MICROS) {
      producer.nodeSelector().succeeded(attempt.choice.node());
      attempt.limiter.saved(attempt.choice.node(), attempt.bytes);
    }
    attempt.limiter.ended(attempt.choice.node(), attempt.bytes);
    if (left) {
      listener.onAttempt(attempt.choice.node(), attempt.positions, receipts);
    }
    boolean frontierDecides = attempt.choice.node() == wanted.node() || !mayHaveHold();
    if (settled) {
      tellIfDone();
    } else if (receipts != null
        && conclusive
        && outcomes == null
        && (frontierDecides || !anyBehindFrontier(receipts))) {
      settle(receipts);
    } else {
      if (left) {
        outcomes().record(attempt.positions, receipts, frontierDecides);
      }
      review(attempt);
    }
  }

  /** Whether the node has taken all that it could, but for the events of busy keys. */
  private static boolean isOnlyBusy(Receipts receipts) {
    return allOf(receipts)
        .allMatch(
            one ->
                BatchOutcomes.isConclusive(one)
                    || (one instanceof Receipt.Refused refused && refused.busy() != null));
  }

  private static Stream<Receipt> allOf(Receipts receipts) {
    return Stream.concat(Stream.of(receipts.usual()), receipts.exceptions().values().stream());
  }

  /** That is no fault of the node's, and must not slow what else is sent to it. */
  private void noteBusyKeys(Attempt attempt, Receipts receipts) {
    int node = attempt.choice.node();
    producer.nodeSelector().succeeded(node);
    for (Receipt receipt : allOf(receipts).distinct().toList()) {
      if (receipt instanceof Receipt.Refused refused && refused.busy() != null) {
        BusyLines.Line line = producer.busyLines().learn(refused, refused.busy());
        line.limiterAt(node).failed(node, attempt.sentAtMicros, refused);
        if (!settled) {
          keepApart(line, node);
        }
      }
    }
  }

  private void review(Attempt ended) {
    if (outcomes().wantsResend()) {
      if (ended == newest) {
        wakeIn(newest.sentAtMicros + BETWEEN_TRIES_MICROS - loop.nowMicros());
      }
    } else if (open.isEmpty() || outcomes().isCertain()) {
      settle(outcomes().outcome(trouble));
    }
  }

  private void settle(Receipts outcome) {
    settled = true;
    timer.cancel();
    leaveBusyLine();
    producer.release(reservedBytes);
    listener.onSettled(outcome);
    tellIfDone();
  }

  private void tellIfDone() {
    if (open.isEmpty()) {
      listener.onDone();
    }
  }

  private boolean isConclusive(Receipts receipts) {
    return (BatchOutcomes.isConclusive(receipts.usual()) || receipts.exceptions().size() == count)
        && receipts.exceptions().values().stream().allMatch(BatchOutcomes::isConclusive);
  }

  private static boolean anyBehindFrontier(Receipts receipts) {
    return BatchOutcomes.isBehindFrontier(receipts.usual())
        || receipts.exceptions().values().stream().anyMatch(BatchOutcomes::isBehindFrontier);
  }

  private BatchOutcomes outcomes() {
    if (outcomes == null) {
      outcomes = new BatchOutcomes(run, count);
    }
    return outcomes;
  }

  private final class Attempt implements PendingCall<Receipts> {
    private final NodeSelector.Choice choice;
    private final NodeConnection connection;
    private final int @Nullable [] positions;
    private final int bytes;
    private final InFlightLimiter limiter = limiter();
    private final long sentAtMicros = loop.nowMicros();
    private Cancellable call = Cancellable.NOTHING;

    Attempt(
        NodeSelector.Choice choice,
        NodeConnection connection,
        int @Nullable [] positions,
        int bytes) {
      this.connection = connection;
      this.bytes = bytes;
      this.choice = choice;
      this.positions = positions;
    }

    @Override
    public void onReply(Receipts receipts) {
      onEnd(this, receipts, true);
    }

    @Override
    public void onRejected(Frame.ErrorCode problem, String detail) {

      onReply(new Receipts(new Receipt.Refused(problem.refusal(), detail), Map.of()));
    }

    @Override
    public void onLost(boolean mayHaveArrived, String why) {
      // Its connection may have failed in the same turn in which it was withdrawn.
      if (open.contains(this)) {
        trouble = why;
        onEnd(this, null, mayHaveArrived);
      }
    }
  }
}
