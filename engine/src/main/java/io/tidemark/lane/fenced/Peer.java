package io.tidemark.lane.fenced;

import io.tidemark.host.Host;
import io.tidemark.host.Topic;
import io.tidemark.lane.Entry;
import io.tidemark.time.Micros;
import io.tidemark.wire.Reader;
import io.tidemark.wire.Writer;

/**
 * Another holder of one lane, and the link to it. Every message names the sender's boot and time,
 * and echoes the receiver's. The echo measures the link, and proves that the message is from this
 * session: nothing that either end said before it restarted is believed.
 */
final class Peer {
  static final int REPORT = 0;
  static final int APPEND = 1;

  /** What {@link #open} found. */
  enum Arrival {
    CURRENT,
    STALE,
    /** The first sign of a new boot. Its content is not believed. */
    RESTARTED
  }

  final int node;
  final long roundTrip;
  private final Host host;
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
  private Position firstEnd;
  private long reportedAt = Micros.BEGINNING;

  Peer(Host host, AwakeClock clock, int lane, int node, long ownBoot) {
    this.host = host;
    this.clock = clock;
    this.lane = lane;
    this.node = node;
    this.ownBoot = ownBoot;
    roundTrip = host.layout().cluster().roundTrip(host.self(), node);
  }

  void send(Report own) {
    reportedAt = clock.now();
    host.network().send(node, own.writeTo(envelope(64).int8(REPORT)));
  }

  void send(Append append) {
    int bytes = append.entryBytes();
    int count = append.entries().size();
    Writer out = append.writeTo(envelope(128 + bytes + 20 * count).int8(APPEND));
    host.network().send(node, out.toBytes(), bytes - count * Entry.HEADER_BYTES);
  }

  /** Reads a message's envelope. */
  Arrival open(Reader in) {
    long senderBoot = in.int64();
    long stamp = Position.natural(in);
    long echoedBoot = in.int64();
    long echo = Position.natural(in);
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
    theirStamp = Math.max(theirStamp, stamp);
    if (echoedBoot != ownBoot || echo < sessionStart) {
      return unknown ? Arrival.RESTARTED : Arrival.STALE;
    }
    answeredAt = echo > echoed ? clock.now() : answeredAt;
    echoed = Math.max(echoed, echo);
    delay = Math.max(0, clock.now() - echoed - roundTrip);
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
    return reportIsCurrent ? report : null;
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
    return clock.now() - echoed < roundTrip + slack;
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

  private Writer envelope(int capacity) {
    Writer out = Topic.LANE.message(capacity).varint(lane);
    return out.int64(ownBoot).varint(clock.stamp()).int64(boot).varint(theirStamp);
  }
}
