package io.tidemark.lane.fenced;

import io.tidemark.host.Host;
import io.tidemark.host.ReplacedException;
import io.tidemark.lane.store.LaneLog;
import io.tidemark.wire.WireReader;
import java.util.Optional;

/**
 * Takes a lane's messages, and applies the rules for membership and terms that hold in every role.
 */
@SuppressWarnings("ReferenceEquality") // An unchanged membership is the same object.
final class LaneInbox {
  private final FencedLane lane;
  private final int id;
  private final Host host;
  private final LaneReplica replica;
  private final LaneHolders holders;
  private final LaneLog log;

  LaneInbox(FencedLane lane) {
    this.lane = lane;
    id = lane.id();
    host = lane.shared.host();
    replica = lane.replica;
    holders = lane.holders;
    log = replica.log;
  }

  /** The log may know less than the directory does. */
  private LaneHello reply(long nonce) {
    LaneMembership known = replica.saved().membership().merge(lane.shared.directory().get(id));

    LaneHello.Copy copy =
        replica.saved().blank() ? lane.shared.blankCopy() : LaneHello.Copy.PRESENT;
    return new LaneHello(nonce, known, copy, lane.recovery.admitted());
  }

  Optional<byte[]> incarnationNotice(int node) {
    LaneMembership saved = replica.saved().membership();
    return saved.incarnationOf(node).number() == 0
        ? Optional.empty()
        : Optional.of(reply(0).toReply(id));
  }

  void onHello(LaneMessageHeader.Kind kind, int sender, LaneHello hello) {
    if (!learn(hello.membership())) {
      return;
    }
    hello.newest().ifPresent(lane::check);
    if (kind != LaneMessageHeader.Kind.HELLO_REPLY) {
      host.network().send(sender, reply(hello.nonce()).toReply(id), 0);
    } else if (holders.answers(hello)) {
      holders.peer(sender).noteHelloReply(hello);
    }
    if (kind == LaneMessageHeader.Kind.INVITATION) {
      lane.noteInvitation();
    }
    lane.discover();
    lane.settle();
  }

  void onReport(int sender, SessionHeader envelope, HolderReport report) {
    if (opens(LaneMessageHeader.Kind.REPORT, sender, envelope)) {
      takeReport(holders.peer(sender), report);
    }
  }

  void onAppend(int sender, SessionHeader envelope, WireReader in) {
    if (opens(LaneMessageHeader.Kind.APPEND, sender, envelope)) {
      takeAppend(holders.peer(sender), AppendEntries.read(in));
    }
  }

  /** Takes a message's envelope, and returns whether the rest counts. */
  private boolean opens(LaneMessageHeader.Kind kind, int sender, SessionHeader envelope) {
    boolean nothingNew =
        envelope.membership() == LaneMembership.NONE
            && envelope.sender().equals(replica.membership().incarnationOf(sender));
    if (!nothingNew && !learn(envelope.membership().with(sender, envelope.sender()))) {
      return false;
    }
    boolean replaced = !envelope.sender().equals(replica.membership().incarnationOf(sender));
    if (!replaced && kind == LaneMessageHeader.Kind.APPEND) {
      lane.noteInvitation();
    }
    if (replaced || !lane.takesPart()) {
      // The sender is out of date. This tells it that it was replaced, or who holds the lane now.
      host.network().send(sender, reply(0).toReply(id), 0);
      return false;
    }
    if (!holders.peer(sender).open(envelope)) {
      lane.settle();
      return false;
    }
    return true;
  }

  /** Merges what another node knows of the membership. Returns false to drop its message. */
  boolean learn(LaneMembership theirs) {
    if (theirs.namesNodeBeyond(host.layout().cluster().size()) || lane.isAheadOfLayout()) {
      return false;
    }
    Incarnation own = holders.own();
    Incarnation newest = own.merge(theirs.incarnationOf(host.self()));
    if (own.number() > 0 && !newest.equals(own)) {
      // A fence may be the work of an earlier process, so it is no reason to halt.
      // Two that start at once may each win in some lane, so only their own lane decides that.
      boolean decides = id == host.self() || newest.isGone();
      if (lane.recovery.admitted() && !newest.isFenced() && decides) {
        haltAsReplaced(newest);
        return false;
      }
      lane.become(new LaneRole.Starting(lane));
      if (newest.isGone()) {
        lane.recovery.claimAbove(newest);
      } else {
        lane.recovery.discoverAgain();
      }
    }
    LaneConfiguration before = holders.configuration();
    LaneMembership merged = replica.membership().merge(theirs);

    holders.adopt(merged);
    if (holders.configuration() != before) {
      onForeignConfiguration(before, holders.configuration());
    }
    if (holders.isRolledBack() && lane.role() instanceof LaneLeader leader) {
      leader.stepDown(0);
    }
    return true;
  }

  private void onForeignConfiguration(LaneConfiguration before, LaneConfiguration now) {
    if (before.exists() && !before.voters().containsAll(now.voters())) {
      lane.goneMarks.noteNewVoters();
    }
    if (now.term() > log.term()) {
      lane.fence(now.term());
    } else if (lane.role() instanceof LaneLeader leader) {
      leader.stepDown(0);
    }
    lane.tellStore();
  }

  private void haltAsReplaced(Incarnation rival) {
    String reason =
        rival.isGone()
            ? "An operator has declared this node's disk lost, so this process is no longer listened to."
            : "Another process has started under this node's name, and has replaced this one. Do not start this one again while that runs.";
    host.halt(reason, new ReplacedException(reason));
  }

  private void takeReport(LanePeer from, HolderReport report) {
    boolean greeting = !from.hasReported();
    if (!from.take(report)) {
      return;
    }
    lane.timeouts.heardReport(from.node, from.node == holders.ownerOf(log.term()));
    lane.reporter.onReport(from.node, report);
    if (greeting && report.is(HolderReport.BLANK)) {
      lane.shared.store().noteFirstEnd(id, from.node, report.end().number());
    }
    if (report.term() == log.term()) {
      log.noteSyncedBy(from.node, report.synced());
    }
    if (report.term() > log.term()) {
      lane.fence(report.term());
    } else if (lane.role() instanceof LaneLeader leader) {
      leader.onReport(from, report);
    }
    lane.settle();
    if (greeting) {
      // That peer may be elected before gossip reaches it.
      lane.rollbackCheck
          .lacking()
          .ifPresent(
              entry -> host.network().send(from.node, reply(0).naming(entry).toReply(id), 0));
      lane.reporter.send(from, lane.reporter.announced());
    }
  }

  private void takeAppend(LanePeer from, AppendEntries append) {
    if (!lane.recovery.admitted() || append.term() < log.term() || holders.isRolledBack()) {
      return;
    }
    if (append.term() > log.term()) {
      lane.fence(append.term());
    }
    if (lane.role() instanceof LaneFollower follower) {
      lane.discovery.noteLeader();
      follower.onAppend(from, append);
    }
  }
}
