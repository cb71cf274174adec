package io.tidemark.route;

import io.tidemark.host.Counter;
import io.tidemark.host.Host;
import io.tidemark.host.MemoryBudget;
import io.tidemark.host.SizeLimit;
import io.tidemark.host.Timing;
import io.tidemark.lane.Frontier;
import io.tidemark.route.stream.OwnerLag;
import io.tidemark.route.stream.StreamConsumer;
import io.tidemark.route.stream.StreamCredit;
import io.tidemark.route.stream.StreamMark;
import io.tidemark.route.stream.StreamRequest;
import io.tidemark.route.stream.StreamSender;
import io.tidemark.time.Micros;
import io.tidemark.wire.Slices;
import java.util.List;

/**
 * One owner's feed from a relay: a cursor into the relay's {@link RelayBacklog}, which moves as the
 * owner's credit allows. An owner that needs more than the backlog has gets a merge of its own
 * until it is within the backlog again. That is costly, since the holders then read every entry of
 * the row once more.
 *
 * <p>Every change between the two starts again at the frontier that the owner has been sent. Some
 * events then come twice, which does no harm.
 */
final class OwnerFeed implements StreamSender.Producer, RowMerge.Sink {
  /** How long an owner waits for a new relay to find out where in the lanes it has started. */
  private static final long MAX_WAIT_MICROS = Timing.FAILOVER_MICROS / 2;

  /**
   * Half of the nodes are outside the hubs, and only follow the frontier. No final waits for them,
   * so they hear of it only when it passes a multiple of this.
   */
  private static final long BYSTANDER_STEP_MICROS = Timing.REFRESH_MICROS / 4;

  private sealed interface Source {}

  /** It is not yet known whether the backlog has what the owner needs. */
  private record Undecided(long sinceMicros) implements Source {}

  private record Cursor(long nextBatch) implements Source {}

  private record OwnMerge(RowMerge merge) implements Source {}

  private final Host host;
  private final Relay relay;
  private final RelayBacklog backlog;
  private final StreamRequest request;
  private final StreamSender sender;
  private final Barriers barriers;

  /** How much longer than the relay's other feeds this one may be silent. */
  private final long restMicros;

  private Source source;
  private List<OwnerLag> lags = List.of();
  private Frontier sentFrontier = Frontier.UNKNOWN;

  /** What has been sent since a lane of the row passed the owner's limit. */
  private long overshootBytes;

  OwnerFeed(
      Host host, Relay relay, RelayBacklog backlog, StreamRequest request, StreamSender sender) {
    this.host = host;
    this.relay = relay;
    this.backlog = backlog;
    this.request = request;
    this.sender = sender;
    boolean isBystander = request.partitions().size() == 0 && host.layout().placement().hasHubs();
    restMicros = isBystander ? BYSTANDER_STEP_MICROS : 0;
    barriers = new Barriers(relay::raiseBarrier);
    barriers.ask(sender.credit().barrier());
    boolean resumes =
        !relay.hasAllFrom(request.fromMicros(), request.partitions())
            && backlog.start() <= request.after()
            && request.after() <= backlog.end();
    source = resumes ? new Cursor(request.after()) : new Undecided(host.loop().nowMicros());
  }

  /** The owner has all events before this time, or does not want them. */
  private long neededFromMicros() {
    return Math.max(request.fromMicros(), sentFrontier.micros());
  }

  /** The relay has added a batch to its backlog. An owner hears something in any case. */
  void batchAdded(FeedBatch batch) {
    if (restMicros > 0 && mayRest(batch)) {
      return;
    }
    if (source instanceof OwnMerge own
        && !isAtLimit(batch.newest())
        && sender.hasCredit()
        && relay.hasAllFrom(neededFromMicros(), request.partitions())) {
      own.merge().close();
      source = new Undecided(host.loop().nowMicros());
    }
    if (!pump() && !(source instanceof OwnMerge)) {
      // A row with a stalled lane may keep it waiting for long, but owes it nothing without events.
      boolean current = batch.mark().current() && batch.reachMicros() == Micros.BEGINNING;
      sender.offer(
          batch.mark().at(sentFrontier, barriers.passed(), 0, current).resting(restMicros));
    }
  }

  private boolean mayRest(FeedBatch batch) {
    return source instanceof Cursor
        && Math.floorDiv(batch.mark().frontier().micros(), restMicros)
            == Math.floorDiv(sentFrontier.micros(), restMicros)
        && batch.madeAtMicros() - sender.sentAtMicros() < restMicros
        && barriers.passed() >= sender.credit().barrier();
  }

  /** Sends from the backlog all that the owner's credit allows, and says whether there was any. */
  boolean pump() {
    boolean sent = false;
    while (mayTakeMore() && findPlace() instanceof Cursor at && at.nextBatch() < backlog.end()) {
      if (isTooFarApart(backlog.get(at.nextBatch()))) {
        openOwnMerge();
      } else {
        sendFrom(at.nextBatch());
        sent = true;
      }
    }
    return sent;
  }

  private Source findPlace() {
    long now = host.loop().nowMicros();
    if (source instanceof Cursor cursor && cursor.nextBatch() < backlog.start()) {
      source = new Undecided(now);
    }
    if (source instanceof Undecided undecided) {
      if (relay.hasAllFrom(neededFromMicros(), request.partitions())) {
        source = new Cursor(backlog.seek(neededFromMicros()));
      } else if ((relay.lacksSomeFrom(neededFromMicros(), request.partitions())
              && !mayTakeSnapshot(undecided))
          || (relay.hasSeenEvents() && now - undecided.sinceMicros() > MAX_WAIT_MICROS)) {
        openOwnMerge();
      }
    }
    return source;
  }

  /** An owner that is further behind than any backlog gets a moment to turn to a snapshot. */
  private boolean mayTakeSnapshot(Undecided undecided) {
    return host.loop().nowMicros() - undecided.sinceMicros() <= MAX_WAIT_MICROS
        && backlog.frontier().micros() - Feeds.BACKLOG_MICROS > neededFromMicros();
  }

  private void openOwnMerge() {
    host.counters().add(Counter.FEED_REREADS, 1);
    overshootBytes = 0;
    source = new OwnMerge(relay.merge(request.partitions(), neededFromMicros(), this));
  }

  /** Sends one batch, and in the same message as many after it as are allowed. */
  private void sendFrom(long first) {
    Slices out = new Slices();
    long mostBytes = Math.min(sender.creditBytes(), host.tuning().get(SizeLimit.RELAY_BATCH_BYTES));
    long next = first;
    FeedBatch batch;
    do {
      batch = backlog.get(next++);
      int bytes = batch.addTo(out, request.partitions());
      overshootBytes = isAtLimit(batch.newest()) ? overshootBytes + bytes : 0;
    } while (next < backlog.end() && out.sizeBytes() < mostBytes && !hasOvershot());
    source = new Cursor(next);
    sender.noteWaited(host.loop().nowMicros() - batch.madeAtMicros(), batch.waitedMicros());
    StreamMark mark = batch.mark();
    StreamMark newest = backlog.get(backlog.end() - 1).mark();
    boolean current = next == backlog.end() && mark.current();
    // In calm the frontier says all that the batch's number would, in fewer bytes.
    boolean heldBack = batch.reachMicros() - RowFeeds.MIN_LEAD_MICROS > mark.frontier().micros();
    send(newest.at(mark.frontier(), mark.barrier(), heldBack ? next : 0, current), out);
  }

  /** The mark has the relay's barrier, and the owner is sent its own. */
  private void send(StreamMark mark, Slices sections) {
    if (restMicros == 0) {
      sender.expediteIfAwaited(sentFrontier, mark);
    }
    sentFrontier = sentFrontier.max(mark.frontier());
    barriers.pass(mark.barrier());
    sender.send(
        mark.at(mark.frontier(), barriers.passed(), mark.position(), mark.current())
            .resting(restMicros),
        sections);
  }

  private boolean mayTakeMore() {
    return sender.hasCredit() && !(hasOvershot() && isAtLimit(sentFrontier));
  }

  private boolean isAtLimit(Frontier frontier) {
    return frontier.hasReached(sender.credit().limitMicros());
  }

  /** Limits travel with a delay, so a little may be sent beyond one. */
  private boolean hasOvershot() {
    return overshootBytes > host.tuning().get(SizeLimit.RELAY_OVERSHOOT_BYTES);
  }

  /**
   * Whether the owner needs a lane that is stuck, and has no room for the lanes that have run on.
   * Batches mix the two, so only a merge of its own can hold the others back.
   */
  private boolean isTooFarApart(FeedBatch batch) {
    long leadMicros = host.layout().settings().paced(RowFeeds.MIN_LEAD_MICROS);
    return hasOvershot()
        && isAtLimit(batch.newest())
        && batch.newest().hasReached(sentFrontier.micros() + leadMicros);
  }

  /** The first batch that it may still read. With a merge of its own, it may come back to any. */
  long nextBatch() {
    return source instanceof Cursor cursor ? cursor.nextBatch() : backlog.start();
  }

  boolean hasOwnMerge() {
    return source instanceof OwnMerge;
  }

  StreamRequest request() {
    return request;
  }

  StreamSender sender() {
    return sender;
  }

  @Override
  public void take(FeedBatch batch) {
    Slices out = new Slices();
    batch.addTo(out, request.partitions());
    sender.noteWaited(0, batch.waitedMicros());
    if (out.sizeBytes() > 0 || sender.maySendMessage()) {
      send(batch.mark(), out);
    }
  }

  @Override
  public long windowBytes(long onTheWayBytes) {
    if (!sender.hasCredit()) {
      return 0;
    }
    // All that its merge has asked for ends up at the owner, beside that of each other row. The
    // owner's budget is taken to be like this node's.
    long allLanes = (long) host.layout().rows() * request.lanes().size();
    long evenBytes = host.memory().ceilingBytes(MemoryBudget.Use.FEEDS) / 4 / allLanes;
    return 1 + Math.min(evenBytes, 4 * sender.creditBytes());
  }

  @Override
  public StreamConsumer.Hedging hedging() {
    return StreamConsumer.Hedging.IN_TURN;
  }

  @Override
  public StreamCredit credit(long bytes) {
    return new StreamCredit(
        bytes,
        sender.credit().limitMicros(),
        Micros.BEGINNING,
        sender.lags(),
        relay.raisedBarrier());
  }

  @Override
  public void credited() {
    if (!sender.lags().equals(lags)) {
      lags = sender.lags();
      relay.lagsChanged();
    }
    barriers.ask(sender.credit().barrier());
    if (source instanceof OwnMerge own) {
      own.merge().grant();
    } else {
      pump();
    }
  }

  @Override
  public void closed() {
    if (source instanceof OwnMerge own) {
      own.merge().close();
    }
    relay.remove(this);
  }
}
