package io.tidemark.lane.fenced;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/**
 * The rule for a disk that may be old or empty, which is every disk at every start. A voter takes
 * no part until every other voter, in the newest configuration that any of them knows, has saved
 * its incarnation and reported. Of five, four will do if none of those is blank. A node that is no
 * voter needs that of a quorum. Their best log is its floor: until it has caught up, it backs no
 * log below that.
 *
 * <p>The rule covers one lost disk. If a majority is blank while the lane has a history, entries
 * that only they held are gone, so the blank ones stay out until an operator accepts the loss.
 */
final class VoterRecovery {
  enum Phase {
    /** It asks the voters for the configuration, and for the node's earlier incarnations. */
    DISCOVERING,
    /** It has taken an incarnation, and waits for each voter's report. */
    CLAIMING,
    /** Its disk is blank, and so are most of the lane's. */
    STRANDED,
    CATCHING_UP,
    CAUGHT_UP
  }

  private enum Claim {
    /** Any later process of this node is sure to find this claim, being a voter itself. */
    AS_VOTER,
    AS_VOTER_ABOVE_FENCE,
    AS_LEARNER
  }

  private final LaneHolders holders;
  private final LaneReplica replica;

  /** Empty in the node's own lane, which needs none, since every process takes part in it. */
  private final Optional<ReplacementCheck> replacementCheck;

  /** The voters whose reports admitted this process. */
  private final List<LanePeer> witnesses = new ArrayList<>();

  private Phase phase = Phase.DISCOVERING;

  private Claim claim = Claim.AS_LEARNER;

  /**
   * An entry that was committed, and that this node has since set aside as unreadable. If the other
   * holders have lost it too, the lane waits for an operator, and does not go on without it.
   */
  private LogPosition setAside;

  VoterRecovery(LaneHolders holders, Optional<ReplacementCheck> replacementCheck) {
    this.replacementCheck = replacementCheck;
    this.holders = holders;
    replica = holders.replica;
    setAside =
        replica
            .log
            .setAside()
            .lastCommitted()
            .map(end -> new LogPosition(end.term(), end.number()))
            .orElse(LogPosition.START);
  }

  Phase phase() {
    return phase;
  }

  /** Whether every node that must be asked has said what it knows of the membership. */
  boolean hasDiscovered() {
    return phase != Phase.DISCOVERING
        || (holders.configuration().exists() && hasHeard(holders::hasInformed));
  }

  /** For a voter or a learner, when the copy, the membership or a peer's report has changed. */
  void review() {
    if (phase == Phase.CLAIMING && claim == Claim.AS_LEARNER && holders.isVoter()) {
      // Another process of this node has won the seat, so this one's reports must admit nobody.
      holders.adopt(replica.membership().with(holders.self, holders.own().fenced()));
      discoverAgain();
    }
    if (phase == Phase.DISCOVERING
        && hasDiscovered()
        && passes(check -> check.mayOvertake(replica.membership().incarnationOf(holders.self)))) {
      claimAbove(Incarnation.NONE);
    }
    if (phase == Phase.CLAIMING
        && holders.maySendReports()
        && hasHeard(LanePeer::hasReported)
        && ((claim == Claim.AS_VOTER && holders.isVoter())
            || passes(check -> check.mayLearn(holders.own())))) {
      takeWitnesses();
      phase = Phase.CATCHING_UP;
    }
    // A voter that was gone may have come back, with its disk or without. Only its report tells.
    if (phase == Phase.STRANDED && hasHeard(LanePeer::hasReported)) {
      takeWitnesses();
      phase = progress();
    } else if (phase == Phase.CATCHING_UP) {
      phase = progress();
    }
  }

  /** Starts again with a higher incarnation, since another process has taken this one's number. */
  void claimAbove(Incarnation rival) {
    witnesses.clear();
    phase = Phase.CLAIMING;
    boolean fenced = replica.membership().incarnationOf(holders.self).isFenced();
    claim =
        !holders.isVoter()
            ? Claim.AS_LEARNER
            : fenced ? Claim.AS_VOTER_ABOVE_FENCE : Claim.AS_VOTER;
    holders.raiseIncarnationAbove(rival);
  }

  /**
   * Gives up a claim that another process has overtaken. That process may be this one's
   * replacement, so the next claim must not rest on answers from before it started.
   */
  void discoverAgain() {
    witnesses.clear();
    phase = Phase.DISCOVERING;
    holders.withdrawClaim();
  }

  /** Whether it may take entries. */
  boolean admitted() {
    return phase == Phase.CATCHING_UP || phase == Phase.CAUGHT_UP;
  }

  /** A new lane's first voters must not look blank afterwards, or it could strand itself. */
  boolean votes() {
    return admitted() && replica.state().blank() == replica.saved().blank();
  }

  /** Whatever the node acknowledged before this process started is in a log that this covers. */
  LogPosition floor() {
    LogPosition floor = endOfSetAside();
    for (LanePeer peer : witnesses) {
      if (!holders.isGone(peer.node)) {
        floor = floor.max(peer.firstEnd()).max(floorToShare(peer.lastKnown()));
      }
    }
    return floor;
  }

  /** Whether that floor comes from what this node has set aside. */
  boolean isSetAside(LogPosition floor) {
    return floor.number() > 0 && floor.equals(endOfSetAside());
  }

  /** The last entry that the node waits for, since it has set a log aside. */
  LogPosition endOfSetAside() {
    LogPosition committed = isGivenUp(setAside) ? LogPosition.START : setAside;
    return replica
        .log
        .setAside()
        .endBeforeDamage(holders::needsNoOtherWord)
        .map(end -> new LogPosition(end.term(), end.number()))
        .filter(end -> !isGivenUp(end))
        .map(committed::max)
        .orElse(committed);
  }

  /**
   * That peer may have set aside the only other copy of what this disk has lost, and a restart of
   * the peer does not change that. No floor comes back to where it began, so each can be dropped.
   */
  private LogPosition floorToShare(HolderReport peer) {
    boolean counts =
        peer.is(HolderReport.SET_ASIDE)
            ? !isGivenUp(peer.floor())
            : replica.state().blank() && !peer.is(HolderReport.BLANK);
    return counts ? peer.floor() : LogPosition.START;
  }

  /** Whether an operator has accepted a loss since that entry was set aside. */
  private boolean isGivenUp(LogPosition end) {
    return end.term() < Terms.baseAt(holders.configuration().sinceMicros());
  }

  private boolean passes(Predicate<ReplacementCheck> check) {
    return replacementCheck.map(check::test).orElse(true);
  }

  private void takeWitnesses() {
    witnesses.clear();
    holders.otherVoters().stream().filter(LanePeer::hasReported).forEach(witnesses::add);
  }

  /** A voter needs more than a quorum, since its own lost vote could have made any. */
  private boolean hasHeard(Predicate<LanePeer> heard) {
    IntPredicate test = node -> heard.test(holders.peer(node));
    return holders.isVoter()
        ? holders.hasHeardEnough(test)
        : holders.configuration().isQuorum(test);
  }

  private boolean isStranded() {
    LaneConfiguration configuration = holders.configuration();
    return configuration.mayHaveLostEntries(holders::isLost, holders.lane) && holders.hasLived();
  }

  private Phase progress() {
    boolean blank = replica.state().blank();
    if (blank && isStranded()) {
      return Phase.STRANDED;
    }
    if (replica.end().covers(setAside)) {
      setAside = LogPosition.START;
    }
    if (!replica.end().covers(floor())) {
      return Phase.CATCHING_UP;
    }
    if (blank) {
      replica.markWhole();
    }
    if (!replica.saved().caughtUp() || replica.saved().blank()) {
      return Phase.CATCHING_UP;
    }
    witnesses.clear();
    replica.log.noteCaughtUp();
    return Phase.CAUGHT_UP;
  }
}
