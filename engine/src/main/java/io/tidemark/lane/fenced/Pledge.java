package io.tidemark.lane.fenced;

import io.tidemark.time.Micros;
import java.util.HashSet;
import java.util.Set;

/**
 * Lets a holder restart while another has long been away. Of three holders, the two that are left
 * pledge to each other to exchange no vote, entry or acknowledgement with the third. From then on,
 * all that one of them does is known to its partner, which can therefore vouch for it after a
 * restart, whatever has become of its disk.
 *
 * <p>Only the partner can end a pledge, and a new boot inherits it. It needs no disk, since every
 * boot hears from the partner before it takes part.
 */
final class Pledge {
  private final Holders holders;
  private final Replica replica;
  private final AwakeClock clock;
  private final long longAbsence;

  /** The nodes whose pledges this one holds. */
  private final Set<Integer> wards = new HashSet<>();

  private Peer partner;
  private long withdrawnAt = Micros.NEVER;
  private boolean vouchedFor;

  Pledge(Holders holders, Replica replica, AwakeClock clock, long longAbsence) {
    this.holders = holders;
    this.replica = replica;
    this.clock = clock;
    this.longAbsence = longAbsence;
  }

  /** Whether a holder has vouched for this node's earlier boots. */
  boolean vouchedFor() {
    return vouchedFor;
  }

  /** For one that takes part: pledges when a holder is long away, and withdraws when it is back. */
  void review(long slack) {
    if (partner == null && holders.peers.size() == 2) {
      holders.peers.stream()
          .filter(peer -> peer.inTouch(slack) && !isAway(peer) && isAway(third(peer)))
          .findFirst()
          .ifPresent(this::pledgeTo);
    } else if (partner != null && withdrawnAt == Micros.NEVER && !isAway(third(partner))) {
      withdrawnAt = clock.stamp();
      partner.reportSoon();
    }
  }

  /** {@code first} is whether this boot has had no other report from that holder. */
  void onReport(Peer from, Report report, boolean first) {
    if (report.is(Report.FREE)) {
      wards.remove(from.node);
    } else if (report.is(Report.PLEDGED) && standsFor(report)) {
      wards.add(from.node);
    }
    if (first && report.is(Report.VOUCHES) && partner == null && holders.peers.size() == 2) {
      vouchedFor = true;
      pledgeTo(from);
    } else if (from == partner && from.echoed() > withdrawnAt && !report.is(Report.VOUCHES)) {
      third(partner).mute(false);
      partner = null;
      withdrawnAt = Micros.NEVER;
    }
  }

  /** What a report to that holder says about pledges. */
  int flagsFor(Peer peer) {
    boolean pledged = peer == partner && withdrawnAt == Micros.NEVER;
    // Until it has heard from that holder, it may have a pledge to inherit.
    int own = pledged ? Report.PLEDGED : peer.lastKnown() == null ? 0 : Report.FREE;
    return own | (wards.contains(peer.node) ? Report.VOUCHES : 0);
  }

  /** Whether this copy has every term and entry that the other knew of when it said that. */
  private boolean standsFor(Report report) {
    return replica.saved().term() >= report.term() && report.backs(replica.end());
  }

  private void pledgeTo(Peer peer) {
    partner = peer;
    third(peer).mute(true);
  }

  private boolean isAway(Peer peer) {
    return peer.silence() > longAbsence;
  }

  private Peer third(Peer second) {
    return holders.peers.get(1 - holders.peers.indexOf(second));
  }
}
