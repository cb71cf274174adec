package io.tidemark.lane.fenced;

import io.tidemark.host.DelayEstimator;
import io.tidemark.host.Host;
import io.tidemark.host.Timing;
import io.tidemark.lane.LaneEntry;
import io.tidemark.time.Micros;
import io.tidemark.wire.Slices;
import io.tidemark.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * Another node that takes part in one lane, and the session with it. A session is between two
 * incarnations: every message names both, and nothing that either end said in an earlier session is
 * believed. Messages also echo the receiver's time, which measures the link.
 */
final class LanePeer {
  final int node;
  private final Host host;
  private final LaneHolders holders;
  private final AwakeClock clock;
  private final DelayEstimator echoes = new DelayEstimator(0);
  private Incarnation incarnation = Incarnation.NONE;
  private long theirStamp;
  private long echoedMicros = Micros.BEGINNING;
  private long echoedInReportMicros = Micros.BEGINNING;
  private long answeredAtMicros;
  private long unansweredSinceMicros = Micros.NEVER;
  private long heardAtMicros = Micros.BEGINNING;
  private long startKnownAtMicros = Micros.BEGINNING;
  private long delayMicros;
  private boolean newest;
  private boolean suspected;
  private @Nullable LaneHello helloReply;
  private HolderReport current = HolderReport.NONE;
  private HolderReport lastKnown = HolderReport.NONE;
  private SyncNotice notice = SyncNotice.NONE;
  private LogPosition firstEnd = LogPosition.START;
  private long reportedAtMicros = Micros.BEGINNING;
  private long helloAtMicros = Micros.BEGINNING;

  LanePeer(Host host, LaneHolders holders, AwakeClock clock, int node) {
    this.host = host;
    this.holders = holders;
    this.clock = clock;
    this.node = node;
    answeredAtMicros = clock.nowMicros();
  }

  void sendHello(LaneMessageHeader.Kind kind) {
    noteAsked();
    helloAtMicros = clock.nowMicros();
    transmit(Slices.of(holders.hello().toBytes(new LaneMessageHeader(holders.lane, kind))), 0);
  }

  void send(HolderReport own) {
    noteAsked();
    reportedAtMicros = clock.nowMicros();
    transmit(Slices.of(own.writeTo(envelope(LaneMessageHeader.Kind.REPORT, 96))), 0);
  }

  void send(AppendEntries append) {
    int bytes = append.entryBytes();
    int count = append.entries().size();
    Slices message = append.toMessage(envelope(LaneMessageHeader.Kind.APPEND, 160));
    transmit(message, bytes - count * LaneEntry.HEADER_BYTES);
  }

  /** A removed node that still runs is not told that it is gone: it would halt as a lost disk. */
  private void transmit(Slices message, int eventBytes) {
    if (host.layout().isMember(node) || !holders.isGone(node)) {
      host.network().send(node, message, eventBytes);
    }
  }

  /** Starts a new session if that is not the incarnation that this one is with. */
  void expect(Incarnation newestKnown) {
    if (!newestKnown.equals(incarnation)) {
      if (newestKnown.number() > incarnation.number()) {
        startKnownAtMicros = clock.nowMicros();
      }
      incarnation = newestKnown;
      theirStamp = 0;
      endSession();
    }
  }

  /** The time since its newest incarnation became known here, perhaps through another node. */
  long sinceStartKnownMicros() {
    return clock.nowMicros() - startKnownAtMicros;
  }

  void endSession() {
    echoedMicros = Micros.BEGINNING;
    current = HolderReport.NONE;
    notice = SyncNotice.NONE;
  }

  /**
   * Takes the envelope of a message from the expected incarnation. Returns whether the message
   * belongs to this session.
   */
  boolean open(SessionHeader envelope) {
    heardAtMicros = clock.nowMicros();
    suspected = false;
    newest = envelope.stamp() > theirStamp;
    theirStamp = Math.max(theirStamp, envelope.stamp());
    if (!envelope.receiver().equals(holders.own())) {
      return false;
    }
    if (envelope.echo() > echoedMicros) {
      echoedMicros = envelope.echo();
      echoes.waitOf(clock.nowMicros() - echoedMicros, clock.nowMicros());
      noteAnswer();
    }
    delayMicros = Math.max(0, clock.nowMicros() - echoedMicros - roundTripMicros());
    return true;
  }

  /** Takes the report in the message just opened, unless a later message has overtaken it. */
  boolean take(HolderReport received) {
    if (newest) {
      firstEnd = hasReported() ? firstEnd : received.end();
      if (current.is(HolderReport.SET_ASIDE | HolderReport.BLANK)) {
        firstEnd = firstEnd.max(received.end());
      }
      current = received;
      echoedInReportMicros = echoedMicros;
      lastKnown = received;
      notice = received.notice();
    }
    return newest;
  }

  /** Takes the notice in the append just opened, unless a later message has overtaken it. */
  void take(SyncNotice received) {
    if (newest) {
      notice = received;
    }
  }

  /** Its latest notice in this session, or {@code NONE}. */
  SyncNotice notice() {
    return notice;
  }

  void noteHelloReply(LaneHello reply) {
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
  boolean hasSaid(LaneHello.Copy copy) {
    return helloReply != null && helloReply.copy() == copy;
  }

  /** Its latest report in this session, or {@code NONE}. */
  HolderReport current() {
    return current;
  }

  boolean hasReported() {
    return !current.equals(HolderReport.NONE);
  }

  /** Whether it sent its current report after this node's clock gave that stamp. */
  boolean hasReportedSince(long stampMicros) {
    return hasReported() && echoedInReportMicros > stampMicros;
  }

  /** Its latest report in any session, or {@code NONE}. */
  HolderReport lastKnown() {
    return lastKnown;
  }

  /**
   * Where its log ended when it first reported in that session, with what it has since taken back
   * of the entries that it had set aside, or fetched while it was blank.
   */
  LogPosition firstEnd() {
    return firstEnd;
  }

  /** When the latest message that it is known to have received was sent. */
  long echoedMicros() {
    return echoedMicros;
  }

  /**
   * Whether messages go both ways, and take at most {@code slackMicros} longer than they should.
   */
  boolean inTouch(long slackMicros) {
    return clock.nowMicros() - echoedMicros < roundTripMicros() + slackMicros;
  }

  long roundTripMicros() {
    return host.layout().cluster().roundTripMicros(holders.self, node)
        + host.network().detourMicros(node);
  }

  /**
   * For a leader: by how much the round trip has grown for good. More than a healthy round trip on
   * top is a fault, and not a longer route.
   */
  long lengthenedMicros() {
    long micros = echoes.distanceMicros() - roundTripMicros();
    return Math.max(0, Math.min(micros, Timing.ROUND_TRIP_MICROS));
  }

  /** How much longer than the round trip the latest answer took. */
  long delayMicros() {
    return delayMicros;
  }

  /** How long ago it last showed that it had received something new. */
  long silenceMicros() {
    return clock.nowMicros() - answeredAtMicros;
  }

  /** For how long it has been sent messages and has not answered; 0 if none was sent lately. */
  long unansweredForMicros() {
    return isSilenceExpired() ? 0 : Math.max(0, clock.nowMicros() - unansweredSinceMicros);
  }

  /** Takes the hint that it has probably died. Its next message undoes that. */
  void suspect() {
    suspected = true;
  }

  boolean isSuspected() {
    return suspected;
  }

  long sinceHeardMicros() {
    return clock.nowMicros() - heardAtMicros;
  }

  long sinceOwnReportMicros() {
    return clock.nowMicros() - reportedAtMicros;
  }

  long ownHelloAtMicros() {
    return helloAtMicros;
  }

  long sinceOwnHelloMicros() {
    return clock.nowMicros() - helloAtMicros;
  }

  private void noteAsked() {
    unansweredSinceMicros =
        isSilenceExpired() ? clock.nowMicros() : Math.min(unansweredSinceMicros, clock.nowMicros());
  }

  private boolean isSilenceExpired() {
    return Math.min(sinceOwnReportMicros(), sinceOwnHelloMicros()) > Timing.EXPIRY_MICROS;
  }

  private void noteAnswer() {
    answeredAtMicros = clock.nowMicros();
    unansweredSinceMicros = Micros.NEVER;
  }

  private WireWriter envelope(LaneMessageHeader.Kind kind, int capacityBytes) {
    LaneReplica.State saved = holders.replica.saved();
    return new SessionHeader(
            holders.own(),
            clock.stamp(),
            saved.membership().incarnationOf(node),
            theirStamp,
            echoedMicros > holders.replica.membershipSavedAtMicros()
                ? LaneMembership.NONE
                : saved.membership())
        .writeTo(new LaneMessageHeader(holders.lane, kind).message(capacityBytes));
  }
}
