package io.tidemark.lane.fenced;

import io.tidemark.host.Timing;
import io.tidemark.time.Micros;
import java.util.Optional;

/** Makes this node's {@link HolderReport} for one lane, and decides who is sent it, and when. */
final class HolderReporter {
  static final long PERIOD_MICROS = Timing.ROUND_TRIP_MICROS / 2;

  static final long CALM_PERIOD_MICROS = 2 * PERIOD_MICROS;

  /** Until the successor has its term, no other is told, or the news could overtake entries. */
  private record HandOver(int successor, long quietUntilMicros) {}

  private final FencedLane lane;
  private final LaneReplica replica;
  private final LaneHolders holders;
  private Optional<HandOver> handOver = Optional.empty();
  private HolderReport announced = HolderReport.NONE;
  private long announcedMembershipAtMicros;

  /** The flags that describe the process, whatever its role. */
  private int hints = HolderReport.NO_TRUSTED_TIME;

  HolderReporter(FencedLane lane) {
    this.lane = lane;
    replica = lane.replica;
    holders = lane.holders;
  }

  void hint(int flag, boolean holds) {
    hints = holds ? hints | flag : hints & ~flag;
  }

  boolean hints(int flag) {
    return (hints & flag) != 0;
  }

  HolderReport announced() {
    return announced;
  }

  HolderReport report(int roleFlags) {
    LaneReplica.State saved = replica.saved();
    LogPosition floor = lane.recovery.floor();
    int flags =
        (saved.term() == replica.log.term() && replica.hasGap() ? HolderReport.GAP : 0)
            | (saved.blank() ? HolderReport.BLANK : 0)
            | (lane.recovery.isSetAside(floor) ? HolderReport.SET_ASIDE : 0)
            | (lane.shared.store().diskFull() ? HolderReport.DISK_FULL : 0)
            | (lane.shared.store().isNearlyOutOfRoom() ? HolderReport.OUT_OF_ROOM : 0);
    return new HolderReport(
        saved.term(),
        flags | roleFlags | hints,
        replica.end(),
        floor,
        saved.matched(),
        replica.state().matched(),
        saved.installed());
  }

  /** News goes to all at once, and an acknowledgement only to the leader. */
  void announce(HolderReport own) {
    if (own.isNewsAfter(announced)
        || announcedMembershipAtMicros != replica.membershipSavedAtMicros()) {
      sendToAll(own);
    } else if (own.synced() > announced.synced()) {
      holders.owner(replica.log.term()).ifPresent(leader -> send(leader, own));
    }
    announced = own;
    announcedMembershipAtMicros = replica.membershipSavedAtMicros();
  }

  /** Ticks are not exact, so each period is taken to the nearest. */
  void tick() {
    boolean calm =
        announced.isCaughtUp()
            && !announced.is(HolderReport.LEADERLESS)
            && replica.log.termAt(replica.log.committed()) == announced.term();
    for (LanePeer peer : holders.peers()) {
      long sinceMicros = peer.sinceOwnReportMicros() + Timing.TICK_MICROS / 2;
      if (sinceMicros >= PERIOD_MICROS
          && getsReports(peer)
          && (sinceMicros >= CALM_PERIOD_MICROS || !calm || !needsFewReports(peer))) {
        send(peer, announced);
      }
    }
  }

  /** A follower that is well needs reports only to be in touch when an election comes. */
  private boolean needsFewReports(LanePeer peer) {
    HolderReport theirs = peer.current();
    return peer.node != holders.ownerOf(announced.term())
        && theirs.term() == announced.term()
        && theirs.isCaughtUp()
        && !theirs.is(HolderReport.LEADERLESS);
  }

  void send(LanePeer peer, HolderReport own) {
    long now = lane.shared.clock().nowMicros();
    if (holders.maySendReports()
        && handOver
            .filter(to -> to.successor() != peer.node && now < to.quietUntilMicros())
            .isEmpty()) {
      peer.send(own);
    }
  }

  void noteHandOver(int successor, long quietUntilMicros) {
    handOver = Optional.of(new HandOver(successor, quietUntilMicros));
  }

  boolean hasHandedOver() {
    return handOver.isPresent();
  }

  void onReport(int from, HolderReport report) {
    if (hasHandedOver()
        && handOver.get().successor() == from
        && report.term() >= replica.log.term()) {
      noteHandOver(from, Micros.BEGINNING);
    }
  }

  private void sendToAll(HolderReport own) {
    for (LanePeer peer : holders.peers()) {
      if (getsReports(peer)) {
        send(peer, own);
      }
    }
  }

  /** A node that is no voter gets reports only while it sends messages itself. */
  private boolean getsReports(LanePeer peer) {
    return holders.configuration().hasVoter(peer.node)
        || (peer.sinceHeardMicros() < Timing.REFRESH_MICROS
            && (holders.isVoter()
                || lane.leads()
                || peer.node == holders.ownerOf(replica.log.term())));
  }
}
