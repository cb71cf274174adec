package io.tidemark.route.stream;

import io.tidemark.host.DelayEstimator;
import io.tidemark.host.Host;
import io.tidemark.host.MessageTopic;
import io.tidemark.host.SizeLimit;
import io.tidemark.host.Timing;
import io.tidemark.lane.FrontierSteps;
import io.tidemark.lane.PartitionSections;
import io.tidemark.time.Micros;
import io.tidemark.time.SilenceLimit;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * The receiving end of a stream. It passes messages on only in an unbroken sequence, which is what
 * makes a frontier proof that the events before it have arrived.
 */
final class StreamReceiver {

  /** Credit also asks the server of a silent stream whether it still has it. */
  static final long PROBE_PERIOD_MICROS = Timing.RETRY_MICROS;

  /** A limit is worth a message of its own only once the stream is this close to it. */
  private static final long NEAR_LIMIT_MICROS = Timing.REFRESH_MICROS + Timing.RETRY_MICROS;

  /** A stream's window doubles so many times before it is the most that any stream gets. */
  private static final int WINDOW_DOUBLINGS = 4;

  /**
   * A queue in a link or a node's loop also delays commits, and answers on their way out. So it
   * must be kept shorter than an owner's, and this much of it counts twice.
   */
  private static final long SURCHARGE_MICROS = Timing.QUEUE_MICROS / 2;

  /** From best to worst. A stream never goes back: its consumer opens a new one. */
  private enum State {
    OPEN,
    /** The server is about to stop. Its messages are still taken, but it counts as late. */
    CLOSING,
    /** The server has said that it does not know this stream, or can't go on. */
    GONE,
    /** The listener wants another server, so nothing is taken from this one. */
    DECLINED
  }

  private final Host host;
  private final StreamConsumer consumer;
  private final int server;
  private final long stream;
  private final boolean isRetry;

  /** By then some message should have come without a wait. */
  private final long calibratedAtMicros;

  private final SilenceLimit silenceLimit = new SilenceLimit(Timing.HEARTBEAT_MICROS);

  private final DelayEstimator transit = new DelayEstimator();

  /** How much later than usual the newest message was read. */
  private long waitMicros;

  /** From a relay: how long its latest lane had waited before that. */
  private long sourcesMicros;

  /** How late the newest events were through the server's fault, and the least that any were. */
  private long upstreamMicros;

  private long leastUpstreamMicros = Micros.NEVER;

  private boolean fallenBehind;
  private long eventsAtMicros = Micros.BEGINNING;
  private int opening;
  private long expected;
  private State state = State.OPEN;
  private boolean followsContradiction;
  private long receivedBytes;
  private StreamCredit credit;

  /** The credit that is left, as the consumer's flow control last heard. */
  private long onTheWayBytes;

  /** The window from which the credit was last raised. */
  private long grantedWindowBytes;

  private boolean closed;

  /** How many messages the stream may have carried in all. */
  private long allowedMessages;

  private long creditedAtMicros;
  private StreamMark mark = StreamMark.NOTHING_YET;

  private long heardAtMicros;
  private long freshAtMicros;
  private long soundAtMicros;
  private long backlogAtMicros = Micros.BEGINNING;

  StreamReceiver(StreamConsumer consumer, int server, boolean isRetry) {
    this.consumer = consumer;
    this.host = consumer.host;
    this.server = server;
    this.isRetry = isRetry;
    stream = host.random().nextLong();
    long openedAt = host.loop().nowMicros();
    calibratedAtMicros =
        openedAt
            + (consumer.streams.ownDelayMicros() > 0
                ? Timing.GIVE_UP_MICROS
                : Timing.REFRESH_MICROS);
    creditedAtMicros = openedAt;
    heardAtMicros =
        freshAtMicros =
            soundAtMicros = openedAt + host.layout().cluster().roundTripMicros(host.self(), server);
    grantedWindowBytes = windowBytes();
    credit = consumer.flow.credit(grantedWindowBytes).withLags(List.of());
    WireWriter out = StreamMultiplexer.message(StreamMultiplexer.FOLLOW, stream);
    consumer.listener.request().writeTo(out);
    sendCredit(out);
  }

  private void sendCredit(WireWriter out) {
    allowedMessages = expected + consumer.streams.windowMessages();
    noteOnTheWay();
    credit.writeTo(out);
    host.network().send(server, out.varint(allowedMessages));
  }

  /**
   * How much may be on the way. It starts small and grows by what arrives, as in TCP's slow start.
   * Behind a long queue, streams are given up and others opened before much of them has come, and a
   * full window for each would keep the queue as long as it is.
   */
  private long windowBytes() {
    long mostBytes = host.tuning().get(SizeLimit.STREAM_CREDIT_BYTES);
    long grownBytes = Math.min(mostBytes, (mostBytes >> WINDOW_DOUBLINGS) + receivedBytes);
    return Math.min(grownBytes, consumer.flow.windowBytes(onTheWayBytes));
  }

  private void noteOnTheWay() {
    long bytes = closed ? 0 : Math.max(0, credit.bytes() - receivedBytes);
    if (bytes != onTheWayBytes) {
      consumer.flow.promised(bytes - onTheWayBytes);
      onTheWayBytes = bytes;
    }
  }

  private boolean isShortOfMessages() {
    return allowedMessages - expected <= consumer.streams.windowMessages() / 2;
  }

  void receive(WireReader in) {
    int itsOpening = in.int32();
    long number = in.varint();
    long sentAt = in.varint() * Micros.MILLI;
    long waited = in.natural() * Micros.MILLI;
    long sourcesWaited = in.natural() * Micros.MILLI;
    StreamMark newer = StreamMark.read(in, host.layout().cluster().size());
    if (number < expected || state == State.DECLINED) {
      return;
    }
    if (number == 0 && consumer.listener.declines(newer)) {
      state = State.DECLINED;
      return;
    }
    if (number > expected
        || (number > 0 && itsOpening != opening)
        || (number == 0 && !consumer.listener.starts(newer))) {
      consumer.reopen(this);
      return;
    }
    if (consumer.listener.contradicts(newer)) {
      if (followsContradiction) {
        // The server does not see it, and would do the same again at once.
        state = State.DECLINED;
      } else {
        consumer.reopen(this).followsContradiction = true;
      }
      return;
    }
    opening = itsOpening;
    expected++;
    receivedBytes += in.remaining();
    long transitMicros = time(sentAt, newer, in.remaining() > 0);
    waitMicros = waited + transitMicros + Math.min(transitMicros, SURCHARGE_MICROS);
    sourcesMicros = sourcesWaited;
    eventsAtMicros = in.remaining() > 0 ? heardAtMicros : eventsAtMicros;
    if (in.remaining() > 0) {
      // The rest waited for this reader's credit, or on links that would delay a stand-in too.
      upstreamMicros = transitMicros + (newer.current() ? 0 : sourcesWaited);
      leastUpstreamMicros = Math.min(leastUpstreamMicros, upstreamMicros);
    }
    mark = newer;
    try {
      consumer.listener.take(
          newer, new PartitionSections(in.array(), in.position(), in.remaining()));
    } catch (MalformedException e) {
      // Some of its events are lost, so no later frontier of this stream is proof.
      consumer.reopen(this);
      throw e;
    }
    noteOnTheWay();
    if (onTheWayBytes <= grantedWindowBytes / 2 || isShortOfMessages()) {
      grant();
    }
  }

  /** Returns how long the message has waited on its way. */
  private long time(long sentAtMicros, StreamMark newer, boolean hasEvents) {
    long now = host.loop().nowMicros();
    long transitMicros = transit.waitOf(now - sentAtMicros, now);
    if (expected > 1) {
      silenceLimit.heard(now, now - freshAtMicros);
      silenceLimit.expectWithin(
          FrontierSteps.nextMessageMicros(
              host.layout(), mark.frontier().micros(), newer.frontier().micros()));
    }
    if (expected > 1 && newer.current() && server != host.self()) {
      consumer.streams.noteArrival(transitMicros);
    }
    heardAtMicros = now;
    if (server != host.self() && now > calibratedAtMicros) {
      consumer.streams.inbound().arrived(transitMicros);
    }
    boolean isBacklog = hasEvents && !newer.current();
    backlogAtMicros = isBacklog ? now : backlogAtMicros;
    // A backlog queues on the way, which is no fault of the sender.
    freshAtMicros = isBacklog ? now : now - transitMicros + newer.restMicros();
    if (!newer.stale()) {
      soundAtMicros = freshAtMicros;
    }
    return transitMicros;
  }

  /** Sends credit if there is news worth a message, or the stream needs keeping alive. */
  void grant() {
    long now = host.loop().nowMicros();
    long windowBytes = windowBytes();
    boolean raises = windowBytes > onTheWayBytes;
    StreamCredit next = consumer.flow.credit(raises ? receivedBytes + windowBytes : credit.bytes());
    next = next.withLags(withOwnWait(next.lags(), now));
    if (now - creditedAtMicros
            >= (silenceMicros(now) > PROBE_PERIOD_MICROS
                ? PROBE_PERIOD_MICROS
                : Timing.REFRESH_MICROS)
        || (raises && onTheWayBytes <= windowBytes / 2)
        || isShortOfMessages()
        || (next.limitMicros() > credit.limitMicros()
            && mark.frontier().micros()
                > credit.limitMicros() - host.layout().settings().paced(NEAR_LIMIT_MICROS))
        || (!next.lags().equals(credit.lags()) && now - creditedAtMicros >= Timing.BATCH_MICROS)
        || next.barrier() != credit.barrier()) {
      MessageTopic topic =
          next.barrier() != credit.barrier() ? MessageTopic.BARRIER : MessageTopic.ROUTE;
      credit = next;
      grantedWindowBytes = raises ? windowBytes : grantedWindowBytes;
      creditedAtMicros = now;
      sendCredit(topic.message().varint(StreamMultiplexer.CREDIT).int64(stream));
    }
  }

  /** Only the stream that is furthest on speaks for the owners. */
  private List<OwnerLag> withOwnWait(List<OwnerLag> lags, long nowMicros) {
    if (lags.isEmpty() || !consumer.isFurthest(this, nowMicros)) {
      return List.of();
    }
    List<OwnerLag> sums = new ArrayList<>();
    for (OwnerLag lag : lags) {
      // A relay must know all of its owners, since it adds each lane's wait to theirs.
      if (consumer.kind == StreamRequest.Source.ROW || lag.worstMicros() >= OwnerLag.LEAST_MICROS) {
        sums.add(lag.plus(waitMicros(nowMicros, false)));
      }
    }
    return sums;
  }

  /**
   * How much later than usual its events are read here. Silence is no wait: it means a failure,
   * which refusing events would not mend.
   */
  long waitMicros(long nowMicros, boolean withSources) {
    return silenceMicros(nowMicros) > Timing.SILENCE_MICROS
        ? 0
        : waitMicros + (withSources ? sourcesMicros : 0);
  }

  long upstreamMicros() {
    return upstreamMicros;
  }

  /** How much later its events come than at its best. One that is catching up has lost nothing. */
  long lostMicros() {
    return Math.max(0, upstreamMicros - leastUpstreamMicros);
  }

  /** As its consumer has judged. It then counts as late. */
  boolean hasFallenBehind() {
    return fallenBehind;
  }

  void setFallenBehind(boolean fallenBehind) {
    this.fallenBehind = fallenBehind;
  }

  StreamRequest.Source kind() {
    return consumer.kind;
  }

  /** Whether events keep coming, however late. */
  boolean isBusy(long nowMicros) {
    return state == State.OPEN && nowMicros - eventsAtMicros < Timing.SILENCE_MICROS;
  }

  /** Whether events still come without a break, from a server that hears its own sources. */
  boolean isMerelySlow(long nowMicros) {
    return isBusy(nowMicros)
        && silenceMicros(nowMicros) < Timing.HEARTBEAT_MICROS + Timing.TICK_MICROS
        && !mark.stale();
  }

  void close() {
    closed = true;
    noteOnTheWay();
    host.network().send(server, StreamMultiplexer.message(StreamMultiplexer.CLOSE, stream));
  }

  /** The server does not know this stream. One that it never served is asked for again later. */
  void lost() {
    state = isGone() ? state : State.GONE;
    if (isHeard()) {
      consumer.reopen(this);
    }
  }

  /** The server is about to stop. From now on the stream counts as late, so another is opened. */
  void closing() {
    state = isGone() ? state : State.CLOSING;
    consumer.review(host.loop().nowMicros());
  }

  /** The server has probably died. The stream counts as late until its next message. */
  void suspect() {
    freshAtMicros = Micros.BEGINNING;
    consumer.review(host.loop().nowMicros());
  }

  /** When it is worth asking another server as well, unless a message comes first. */
  long overdueAt(long nowMicros) {
    return freshAtMicros
        + (isHeard()
            ? silenceLimit.micros(nowMicros, StreamConsumer.TIMEOUT_MICROS)
            : StreamConsumer.TIMEOUT_MICROS);
  }

  /** Whether the server has just sent events, and has more waiting. */
  boolean isSendingBacklog(long nowMicros) {
    return !mark.current() && nowMicros - backlogAtMicros < StreamConsumer.TIMEOUT_MICROS;
  }

  boolean isGone() {
    return state.compareTo(State.GONE) >= 0;
  }

  /** Whether it replaces a stream on which the same server said nothing, or fell silent. */
  boolean isRetry() {
    return isRetry;
  }

  /** A server that speaks, but does not hear its own sources, is as late as a silent one. */
  boolean isLate(long nowMicros) {
    return state != State.OPEN
        || nowMicros - Math.min(freshAtMicros, soundAtMicros) > StreamConsumer.TIMEOUT_MICROS;
  }

  boolean isHeard() {
    return expected > 0;
  }

  long silenceMicros(long nowMicros) {
    return nowMicros - heardAtMicros;
  }

  StreamMark mark() {
    return mark;
  }

  long stream() {
    return stream;
  }

  int server() {
    return server;
  }
}
