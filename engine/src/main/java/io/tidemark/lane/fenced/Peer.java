package io.tidemark.lane.fenced;

import io.tidemark.host.Host;
import io.tidemark.lane.Entry;
import io.tidemark.time.Micros;
import io.tidemark.wire.Reader;
import io.tidemark.wire.Writer;

/**
 * Another holder of one lane, and the session with it. Every message names the sender's boot and
 * time, and echoes the receiver's. The echo measures the link, and proves that the message is from
 * this session: nothing that either end said before it restarted is believed.
 */
final class Peer {

  /** What {@link #open} found. */
  enum Arrival {
    CURRENT,
    STALE,
    /** The first sign of a new boot. Its content is not believed. */
    RESTARTED
  }

  final int node;
  private final int self;
  private final Ways ways;
  private final AwakeClock clock;
  private final int lane;
  private final long ownBoot;
  private long boot;
  private long sessionStart;
  private long theirStamp;
  private long echoed = Micros.BEGINNING;
  private long answeredAt = Micros.BEGINNING;
  private long delay;
  private boolean newest;
  private Report report;
  private boolean reportIsCurrent;
  private boolean muted;
  private Position firstEnd;
  private long reportedAt = Micros.BEGINNING;

  Peer(Host host, AwakeClock clock, int lane, int node, long ownBoot) {

    this.clock = clock;
    this.lane = lane;
    this.node = node;
    this.ownBoot = ownBoot;
    self = host.self();
    ways = new Ways(host, clock, lane, node);
  }

  void send(Report own) {
    reportedAt = clock.now();
    Report told = muted ? own.muted() : own;
    ways.probe(told.writeTo(envelope(false, 80)).toBytes());
  }

  void send(Append append) {
    if (muted) {
      return;
    }
    int bytes = append.entryBytes();
    int count = append.entries().size();
    Writer out = append.writeTo(envelope(true, 144 + bytes + 20 * count));
    ways.send(out.toBytes(), bytes - count * Entry.HEADER_BYTES);
  }

  /** Reads the envelope of a message that came from {@code hop}. */
  Arrival open(int hop, Reader in) {
    long senderBoot = in.int64();
    long stamp = Position.natural(in);
    long echoedBoot = in.int64();
    long echo = Position.natural(in);
    int heardBy = in.natural();
    ways.arrivedFrom(hop);
    // A straggler from an older boot also starts a session, which the next message replaces.
    boolean unknown = senderBoot != boot;
    if (unknown && boot != 0) {
      sessionStart = clock.stamp();
      theirStamp = 0;
      echoed = Micros.BEGINNING;
      reportIsCurrent = false;
    }
    boot = senderBoot;
    newest = stamp > theirStamp;
    if (newest) {
      theirStamp = stamp;
      ways.setOutward(heardBy);
    }
    if (echoedBoot != ownBoot || echo < sessionStart) {
      return unknown ? Arrival.RESTARTED : Arrival.STALE;
    }
    answeredAt = echo > echoed ? clock.now() : answeredAt;
    echoed = Math.max(echoed, echo);
    delay = Math.max(0, clock.now() - echoed - roundTrip());
    return Arrival.CURRENT;
  }

  /** Takes the report in the message just opened, unless a later message has overtaken it. */
  boolean take(Report received) {
    if (newest) {
      firstEnd = reportIsCurrent ? firstEnd : received.end();
      report = received;
      reportIsCurrent = true;
    }
    return newest;
  }

  /** Its latest report in this session, or null. */
  Report current() {
    return !reportIsCurrent ? null : muted ? report.muted() : report;
  }

  /** While it is muted, no vote, entry or acknowledgement passes either way. */
  void mute(boolean muted) {
    this.muted = muted;
    reportSoon();
  }

  boolean isMuted() {
    return muted;
  }

  void reportSoon() {
    reportedAt = Micros.BEGINNING;
  }

  /** Its latest report in any session, or null. */
  Report lastKnown() {
    return report;
  }

  /** Where its log ended when it first reported in that session. */
  Position firstEnd() {
    return firstEnd;
  }

  /** When the latest message that it is known to have received was sent. */
  long echoed() {
    return echoed;
  }

  /** Whether messages go both ways, and take at most {@code slack} longer than they should. */
  boolean inTouch(long slack) {
    return clock.now() - echoed < roundTrip() + slack;
  }

  long roundTrip() {
    return ways.roundTrip();
  }

  /** How much longer than the round trip the latest answer took. */
  long delay() {
    return delay;
  }

  /** How long ago it last showed that it had received something new. */
  long silence() {
    return clock.now() - answeredAt;
  }

  long sinceOwnReport() {
    return clock.now() - reportedAt;
  }

  private Writer envelope(boolean append, int capacity) {
    Writer out = new Address(lane, self, node, append).message(capacity);
    out.int64(ownBoot).varint(clock.stamp()).int64(boot).varint(theirStamp);
    return out.varint(ways.inward());
  }
}
