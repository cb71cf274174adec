package io.tidemark.lane.fenced;

import io.tidemark.host.Timing;
import io.tidemark.lane.FrontierSteps;
import io.tidemark.time.Micros;
import java.util.Optional;

/**
 * Takes entries from the term's leader, and helps to choose another when that falls silent. It
 * votes if the configuration names it, and is a learner otherwise.
 */
final class LaneFollower extends LaneRole {
  /** It reports that it is leaderless up to this early, so that the report arrives in time. */
  private static final long MAX_NOTICE_MICROS = 4 * Timing.BATCH_MICROS;

  private final SyncNotices notices;
  private final long spentTerm;
  private final long abstainUntilMicros;

  /** From the leader's latest message: see {@link AppendEntries#extent}. */
  private SyncNotice extent = SyncNotice.NONE;

  /** When it reports that it has no leader, unless it hears from one again. */
  private long leaderlessAtMicros;

  /** Until then it starts no election, even if a quorum has reported that it is leaderless. */
  private long takeOverAtMicros = Micros.BEGINNING;

  /**
   * @param spentTerm this node may have led in any term up to this one, and never leads twice in
   *     one
   * @param abstainMicros for how long it must not be chosen, having stepped down as unfit
   */
  LaneFollower(FencedLane lane, long spentTerm, long abstainMicros) {
    super(lane);
    notices = new SyncNotices(host, clock, holders);
    this.spentTerm = spentTerm;
    leaderlessAtMicros = clock.nowMicros();
    abstainUntilMicros = leaderlessAtMicros + abstainMicros;
  }

  @Override
  void step() {
    long term = replica.log.term();
    if (replica.saved().term() < term) {
      awaitLeader();
      return;
    }
    commitByNotices();
    HolderReport own = report();
    notices.takeReceivers(replica.synced()).forEach(peer -> lane.reporter.send(peer, own));
    if (holders.ownsTerm() && term > spentTerm && holders.elect(own)) {
      boolean awaitsEvidence = lane.rollbackCheck.awaitsEvidence();
      if (lane.rollbackCheck.lacksSomething()) {
        // Its first commit would move the frontier past the entries that it lacks.
        lane.rollbackCheck.stopIfStillElected(own);
      } else if (awaitsEvidence) {
        // Another term would only elect it again.
        return;
      } else {
        lane.becomeLeader();
        return;
      }
    }
    if (own.is(HolderReport.LEADERLESS) && holders.isVoter() && givesUp(takeOverAtMicros)) {
      long slackMicros = timeouts.contactTimeoutMicros() + holders.delayMicros();
      Optional<Integer> successor = holders.successor(own, slackMicros);
      if (successor.isPresent()) {
        lane.reporter.announce(own);
        lane.fenceFor(successor.get());
      }
    }
  }

  @Override
  void onNewTerm() {
    notices.clear();
    takeOverAtMicros = Micros.BEGINNING;
    awaitLeader();
  }

  @Override
  HolderReport report() {
    boolean votes = lane.recovery.votes();
    boolean fenced = replica.saved().term() == replica.log.term();
    return lane.reporter.report(
        (votes && clock.nowMicros() >= abstainUntilMicros ? HolderReport.VOTES : 0)
            | (votes && fenced && givesUp(leaderlessAtMicros) ? HolderReport.LEADERLESS : 0));
  }

  /** Takes a message of the present term's leader. */
  void onAppend(LanePeer leader, AppendEntries append) {
    if (append.term() <= spentTerm && holders.isVoter() && lane.rollbackCheck.mayHaveGoneBack()) {
      // That leader may have slept through later terms, which the other disks have forgotten.
      lane.fenceFor(leader.node);
      return;
    }
    lane.rollbackCheck.endPoll();
    long before = replica.frontier();
    leader.take(append.notice());
    extent = append.extent();
    if (lane.declinesEntries()) {
      replica.decline();
    } else {
      replica.accept(append);
    }
    long after = replica.frontier();
    if (!append.entries().isEmpty() && !replica.hasGap() && !replica.isDeclining()) {
      notices.noteEntries(
          replica.state().matched(), before, append.entries().get(append.entries().size() - 1));
    }
    timeouts.heardLeader(leader.node);
    if (after > before && after < Micros.NEVER) {
      // A frontier that moves keeps pace with real time, and the leader appends as it ends a
      // window.
      long aheadMicros = FrontierSteps.nextAwaitedMicros(host.layout(), after) - after;
      timeouts.expectEntriesIn(
          FrontierSteps.nextMessageMicros(host.layout(), before, after),
          aheadMicros / host.layout().settings().pace());
    }
    takeOverAtMicros = timeouts.leaderDeadlineMicros();
    leaderlessAtMicros =
        takeOverAtMicros - Math.min(MAX_NOTICE_MICROS, holders.oneWayToQuorumMicros(leader));
    commitByNotices();
    lane.recovery.review();
    if (replica.hasGap()) {
      lane.reporter.send(leader, report());
    }
  }

  /**
   * Commits what a quorum has synced, without waiting for the leader to count it. Entries may
   * overtake the configuration under which they were appended. So the leader must have named this
   * configuration: with the entries, or in its own notice of them.
   */
  private void commitByNotices() {
    LaneConfiguration configuration = holders.configuration();
    long term = replica.log.term();
    long noticed =
        holders
            .owner(term)
            .map(LanePeer::notice)
            .orElse(SyncNotice.NONE)
            .syncedUnder(configuration);
    long byLeader = Math.max(noticed, extent.syncedUnder(configuration));
    if (configuration.term() == term && byLeader > replica.log.committed()) {
      long byQuorum = configuration.reachedByQuorum(this::syncedOn);
      replica.commitSynced(Math.min(byLeader, byQuorum));
    }
  }

  private long syncedOn(int node) {
    return node == holders.self
        ? replica.synced()
        : holders.peer(node).notice().syncedUnder(holders.configuration());
  }

  /**
   * If the hint is wrong, the leader's next message undoes this, unless a quorum has had it too.
   */
  void suspectLeader() {
    takeOverAtMicros = clock.nowMicros();
    leaderlessAtMicros = takeOverAtMicros;
  }

  /**
   * Where links are slow, so is an election. Each one that is given up too soon leaves entries that
   * the next leader must copy before it can commit any.
   */
  void awaitLeader() {
    long electionMicros =
        holders.longestRoundTripMicros() + replica.syncTimeMicros() + 2 * holders.delayMicros();
    leaderlessAtMicros = clock.nowMicros() + timeouts.silenceTimeoutMicros() + electionMicros;
  }

  /** A takeover does not wait for the next tick. */
  void wakeAtDeadlines() {
    for (long deadlineMicros : new long[] {leaderlessAtMicros, takeOverAtMicros}) {
      long leftMicros = deadlineMicros - clock.nowMicros();
      if (leftMicros > 0 && leftMicros < Timing.TICK_MICROS) {
        host.loop().schedule(leftMicros, lane::settle);
      }
    }
  }

  /** Whether the term's owner will not lead in it, or has been waited for until that deadline. */
  private boolean givesUp(long deadlineMicros) {
    long term = replica.log.term();
    long silenceMicros = timeouts.silenceTimeoutMicros() + 2 * holders.delayMicros();
    boolean ownerIsOut =
        holders.ownsTerm()
            ? term <= spentTerm || holders.isOutvoted(silenceMicros)
            : holders.ownerIsOut(term, silenceMicros);
    return ownerIsOut || clock.nowMicros() >= deadlineMicros;
  }
}
