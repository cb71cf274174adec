package io.tidemark.route.stream;

import io.tidemark.host.Host;
import io.tidemark.lane.Lane;
import io.tidemark.lane.Sections;
import io.tidemark.time.Micros;
import io.tidemark.time.SilenceLimit;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.Reader;
import io.tidemark.wire.Writer;

/**
 * The receiving end of a stream. It passes messages on only in an unbroken sequence, which is what
 * makes a frontier proof that the events before it have arrived.
 */
final class Inlet {
  private static final long CREDIT_PERIOD = Micros.SECOND;

  /** Credit also asks the server of a silent stream whether it still has it. */
  static final long PROBE_PERIOD = 500 * Micros.MILLI;

  /** A limit is worth a message of its own only once the stream is this close to it. */
  private static final long NEAR_LIMIT = 1_500 * Micros.MILLI;

  private final Host host;
  private final Streams streams;
  private final Follower follower;
  private final Follower.Listener listener;
  private final int server;
  private final long stream;
  private final long windowBytes;

  private final SilenceLimit silenceLimit = new SilenceLimit(Lane.IDLE_PERIOD);

  private int opening;
  private long expected;
  private boolean gone;
  private boolean declined;
  private boolean closing;
  private long receivedBytes;
  private Credit credit;

  /** How many messages the stream may have carried in all. */
  private long allowedMessages;

  private long creditedAt;
  private Mark mark = Mark.NOTHING_YET;

  /** Our time less the sender's, for the quickest message so far. No clock is involved. */
  private long quickest = Micros.NEVER;

  private long heardAt;
  private long freshAt;
  private long soundAt;
  private long backlogAt = Micros.BEGINNING;

  Inlet(
      Host host,
      Streams streams,
      Follower follower,
      Follower.Listener listener,
      int server,
      long windowBytes) {
    this.streams = streams;
    this.host = host;
    this.follower = follower;
    this.listener = listener;
    this.server = server;
    this.windowBytes = windowBytes;
    stream = host.random().nextLong();
    long openedAt = host.loop().now();
    creditedAt = openedAt;
    heardAt = freshAt = soundAt = openedAt + host.layout().cluster().roundTrip(host.self(), server);
    credit = listener.credit(windowBytes);
    Writer out = Streams.message(Streams.FOLLOW, stream);
    listener.request().writeTo(out);
    sendCredit(out);
  }

  private void sendCredit(Writer out) {
    allowedMessages = expected + streams.windowMessages();
    credit.writeTo(out);
    host.network().send(server, out.varint(allowedMessages));
  }

  private boolean isShortOfMessages() {
    return allowedMessages - expected <= streams.windowMessages() / 2;
  }

  void receive(Reader in) {
    int itsOpening = in.int32();
    long number = in.varint();
    long sentAt = in.varint() * Micros.MILLI;
    Mark newer = Mark.read(in, host.layout().cluster().size());
    if (number < expected || declined) {
      return;
    }
    if (number == 0 && listener.declines(newer)) {
      declined = true;
      gone = true;
      return;
    }
    if (number > expected
        || number > 0 && itsOpening != opening
        || number == 0 && !listener.starts(newer)) {
      follower.reopen(this);
      return;
    }
    opening = itsOpening;
    expected++;
    receivedBytes += in.remaining();
    time(sentAt, newer, in.remaining() > 0);
    mark = newer;
    try {
      listener.take(newer, new Sections(in.array(), in.position(), in.remaining()));
    } catch (MalformedException e) {
      // Some of its events are lost, so no later frontier of this stream is proof.
      follower.reopen(this);
      throw e;
    }
    if (credit.bytes() - receivedBytes < windowBytes / 2 || isShortOfMessages()) {
      grant();
    }
  }

  private void time(long sentAt, Mark newer, boolean hasEvents) {
    long now = host.loop().now();
    // Creeps up a little, since two monotonic clocks do not run at quite the same speed.
    quickest = Math.min(now - sentAt, quickest + Math.max(0, now - heardAt) / 1_000);
    if (expected > 1) {
      silenceLimit.heard(now, now - freshAt);
    }
    heardAt = now;
    boolean isBacklog = hasEvents && !newer.current();
    backlogAt = isBacklog ? now : backlogAt;
    // A backlog queues on the way, which is no fault of the sender.
    freshAt = isBacklog ? now : sentAt + quickest + newer.rest();
    if (!newer.stale()) {
      soundAt = freshAt;
    }
  }

  /** Sends credit if there is news worth a message, or the stream needs keeping alive. */
  void grant() {
    long now = host.loop().now();
    Credit next =
        listener.credit(listener.hasRoom() ? receivedBytes + windowBytes : credit.bytes());
    if (now - creditedAt >= (silence(now) > PROBE_PERIOD ? PROBE_PERIOD : CREDIT_PERIOD)
        || next.bytes() - credit.bytes() >= windowBytes / 2
        || isShortOfMessages()
        || next.limit() > credit.limit()
            && mark.frontier() > credit.limit() - host.layout().settings().paced(NEAR_LIMIT)
        || next.strained() != credit.strained()) {
      credit = next;
      creditedAt = now;
      sendCredit(Streams.message(Streams.CREDIT, stream));
    }
  }

  void close() {
    host.network().send(server, Streams.message(Streams.CLOSE, stream));
  }

  /** The server does not know this stream. One that it never served is asked for again later. */
  void lost() {
    gone = true;
    if (isHeard()) {
      follower.reopen(this);
    }
  }

  /** The server is about to stop. From now on the stream counts as late, so another is opened. */
  void closing() {
    closing = true;
    follower.review(host.loop().now());
  }

  /** The server has probably died. The stream counts as late until its next message. */
  void suspect() {
    freshAt = Micros.BEGINNING;
    follower.review(host.loop().now());
  }

  /** When it is worth asking another server as well, unless a message comes first. */
  long overdueAt(long now) {
    return freshAt + (isHeard() ? silenceLimit.micros(now, Follower.PATIENCE) : Follower.PATIENCE);
  }

  /** Whether the server has just sent events, and has more waiting. */
  boolean isSendingBacklog(long now) {
    return !mark.current() && now - backlogAt < Follower.PATIENCE;
  }

  boolean isGone() {
    return gone;
  }

  /** A server that speaks, but does not hear its own sources, is as late as a silent one. */
  boolean isLate(long now) {
    return gone || closing || now - Math.min(freshAt, soundAt) > Follower.PATIENCE;
  }

  boolean isHeard() {
    return expected > 0;
  }

  long silence(long now) {
    return now - heardAt;
  }

  Mark mark() {
    return mark;
  }

  long stream() {
    return stream;
  }

  int server() {
    return server;
  }
}
