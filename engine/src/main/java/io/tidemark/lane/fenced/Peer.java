package io.tidemark.lane.fenced;

import io.tidemark.lane.Entry;
import io.tidemark.time.Micros;
import io.tidemark.wire.Writer;

/**
 * Another node that takes part in one lane, and the session with it. A session is between two
 * incarnations: every message names both, and nothing that either end said in an earlier session is
 * believed. Messages also echo the receiver's time, which measures the link.
 */
final class Peer {
  /** After so long without a message to it, its earlier silence is no longer held against it. */
  private static final long FORGIVE_AFTER_MICROS = 5 * Micros.SECOND;

  private static final long STEADY_MICROS = 1_500 * Micros.MILLI;

  final int node;
  private final Holders holders;
  private final Detours detours;
  private final AwakeClock clock;
  private Incarnation incarnation = Incarnation.NONE;
  private long theirStamp;
  private long echoed = Micros.BEGINNING;
  private long answeredAt;
  private long steadySince;
  private long unansweredSince = Micros.NEVER;
  private long heardAt = Micros.BEGINNING;
  private long delay;
  private boolean newest;
  private Hello helloReply;
  private Report report;
  private boolean reportIsCurrent;
  private Position firstEnd = Position.START;
  private long reportedAt = Micros.BEGINNING;
  private long helloAt = Micros.BEGINNING;

  Peer(Holders holders, Detours detours, AwakeClock clock, int node) {
    this.holders = holders;
    this.detours = detours;
    this.clock = clock;
    this.node = node;
    answeredAt = clock.now();
    steadySince = answeredAt;
  }

  void sendHello(Address.Kind kind) {
    noteAsked();
    helloAt = clock.now();
    detours.probe(holders.hello().toBytes(holders.address(node, kind)));
  }

  void send(Report own) {
    noteAsked();
    reportedAt = clock.now();
    detours.probe(own.writeTo(envelope(Address.Kind.REPORT, 96)).toBytes());
  }

  void send(Append append) {
    int bytes = append.entryBytes();
    int count = append.entries().size();
    Writer out = append.writeTo(envelope(Address.Kind.APPEND, 160 + bytes + 20 * count));
    detours.send(out.toBytes(), bytes - count * Entry.HEADER_BYTES);
  }

  /** Starts a new session if that is not the incarnation that this one is with. */
  void expect(Incarnation newestKnown) {
    if (!newestKnown.equals(incarnation)) {
      incarnation = newestKnown;
      theirStamp = 0;
      endSession();
    }
  }

  void endSession() {
    echoed = Micros.BEGINNING;
    reportIsCurrent = false;
  }

  /**
   * Takes the envelope of a message that came from {@code hop}, from the expected incarnation.
   * Returns whether the message belongs to this session.
   */
  boolean open(int hop, Envelope envelope) {
    detours.arrivedFrom(hop);
    heardAt = clock.now();
    newest = envelope.stamp() > theirStamp;
    if (newest) {
      theirStamp = envelope.stamp();
      detours.setOutward(envelope.heardBy());
    }
    if (!envelope.receiver().equals(holders.own())) {
      return false;
    }
    if (envelope.echo() > echoed) {
      echoed = envelope.echo();
      noteAnswer();
    }
    delay = Math.max(0, clock.now() - echoed - roundTrip());
    return true;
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

  void noteHelloReply(Hello reply) {
    helloReply = reply;
    noteAnswer();
  }

  void forgetHelloReply() {
    helloReply = null;
  }

  /** Whether it has told this process what it knows of the lane's membership. */
  boolean answeredHello() {
    return helloReply != null;
  }

  /** Whether it has told this process that, on its disk, this node is a voter. */
  boolean namesThisVoter() {
    return helloReply != null && helloReply.membership().configuration().hasVoter(holders.self);
  }

  /** Whether its last reply to a hello said that of its copy. */
  boolean hasSaid(Hello.Copy copy) {
    return helloReply != null && helloReply.copy() == copy;
  }

  /** Its latest report in this session, or null. */
  Report current() {
    return reportIsCurrent ? report : null;
  }

  /** Whether its latest report in this session has that flag. */
  boolean reports(int flag) {
    return reportIsCurrent && report.is(flag);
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
    return detours.roundTrip();
  }

  /** How much longer than the round trip the latest answer took. */
  long delay() {
    return delay;
  }

  /** How long ago it last showed that it had received something new. */
  long silence() {
    return clock.now() - answeredAt;
  }

  /** For how long it has been sent messages and has not answered; 0 if none was sent lately. */
  long unansweredFor() {
    return isForgiven() ? 0 : Math.max(0, clock.now() - unansweredSince);
  }

  /** For how long it has been answering without a break. */
  long steadyFor() {
    return silence() > STEADY_MICROS ? 0 : answeredAt - steadySince;
  }

  long sinceHeard() {
    return clock.now() - heardAt;
  }

  long sinceOwnReport() {
    return clock.now() - reportedAt;
  }

  long sinceOwnHello() {
    return clock.now() - helloAt;
  }

  private void noteAsked() {
    unansweredSince = isForgiven() ? clock.now() : Math.min(unansweredSince, clock.now());
  }

  private boolean isForgiven() {
    return Math.min(sinceOwnReport(), sinceOwnHello()) > FORGIVE_AFTER_MICROS;
  }

  private void noteAnswer() {
    steadySince = silence() > STEADY_MICROS ? clock.now() : steadySince;
    answeredAt = clock.now();
    unansweredSince = Micros.NEVER;
  }

  private Writer envelope(Address.Kind kind, int capacity) {
    Replica.State saved = holders.saved();
    return new Envelope(
            holders.own(),
            clock.stamp(),
            saved.membership().incarnationOf(node),
            theirStamp,
            detours.inward(),
            echoed > holders.membershipSavedAt() ? LaneMembership.NONE : saved.membership())
        .writeTo(holders.address(node, kind).message(capacity));
  }
}
