package io.tidemark.lane.fenced;

import static java.util.Objects.requireNonNull;

import io.tidemark.cluster.Settings;
import io.tidemark.host.Counter;
import io.tidemark.host.Milestone;
import io.tidemark.host.Timing;
import io.tidemark.lane.LaneEntry;
import io.tidemark.time.Micros;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One term of leading: appends, counts acknowledgements, changes holders, knows when to stop. */
final class LaneLeader extends LaneRole {
  private static final Logger LOG = LoggerFactory.getLogger(LaneLeader.class);

  /** Changes that can wait do not begin while the frontier is this close to a window's end. */
  private static final long BEFORE_WINDOW_END_MICROS =
      Timing.ROUND_TRIP_MICROS + Timing.HEARTBEAT_MICROS;

  private static final long AFTER_WINDOW_END_MICROS = Timing.ROUND_TRIP_MICROS - Timing.TICK_MICROS;

  private record WindowEnd(long number, long windowMicros) {}

  private final long term;
  private final HolderPlacement placement;
  private final SyncNotices notices;
  private final SpareTime spareTime;
  private final Map<Integer, FollowerReplicator> replicators = new TreeMap<>();
  private final long inherited;
  private final long sinceMicros;
  private List<Integer> learners = List.of();

  /** The configuration may change again only once a quorum of it has this entry. */
  private long barrier;

  private long preferredWellSinceMicros;

  /** The last entry that ended a window, until it is synced here. */
  private @Nullable WindowEnd windowEnd;

  LaneLeader(FencedLane lane) {
    super(lane);
    term = replica.log.term();
    placement = new HolderPlacement(host, holders, timeouts, lane.shared.available());
    notices = new SyncNotices(host, clock, holders);
    spareTime = new SpareTime(replica);
    inherited = replica.log.last();
    sinceMicros = clock.nowMicros();
    preferredWellSinceMicros = sinceMicros;
    install(holders.configuration().adoptedIn(term, lane.rollbackCheck.doubt()));
    host.counters().add(Counter.LANE_TAKEOVERS, 1);
    LOG.debug("This node leads lane {} in term {}.", lane.name(), Terms.text(term));
  }

  @Override
  void onNewTerm() {
    stepDown(0).onNewTerm();
  }

  @Override
  HolderReport report() {
    return lane.reporter.report(lane.recovery.votes() ? HolderReport.VOTES : 0);
  }

  LaneFollower stepDown(long abstainMicros) {
    return lane.become(new LaneFollower(lane, term, abstainMicros));
  }

  /** Another role takes over. */
  void close() {
    replicators.values().forEach(FollowerReplicator::close);
  }

  void append(LaneEntry entry) {
    Settings settings = host.layout().settings();
    long before = replica.frontier();
    EntryUrgency urgency = notices.noteEntries(replica.log.last() + 1, before, entry);
    replica.append(entry, spareTime.ownSyncWithinMicros(urgency));
    replicators.values().forEach(replicator -> replicator.onAppend(entry, urgency));
    if (settings.endsWindow(before, entry.frontier())) {
      windowEnd = new WindowEnd(replica.log.last(), settings.windowOf(entry.frontier()));
      host.reached(Milestone.PROMISED, windowEnd.windowMicros());
    }
  }

  /** Nobody appends to a closed lane, but each of its leaders needs one entry of its own. */
  void sealIfClosed() {
    if (replica.log.frontierAt(inherited) >= Micros.NEVER) {
      append(
          new LaneEntry(
              LaneEntry.header(Micros.NEVER, replica.log.reachAt(inherited), 0).toBytes()));
    }
  }

  /** If its own disk is slow, it may have a commit to announce before it has a sync. */
  private void announceSync() {
    long synced = replica.synced();
    if (windowEnd != null && synced >= windowEnd.number()) {
      host.reached(Milestone.SYNCED, windowEnd.windowMicros());
      windowEnd = null;
    }
    for (LanePeer peer : notices.takeReceivers(Math.max(synced, replica.log.committed()))) {
      requireNonNull(replicators.get(peer.node)).announceSync();
    }
  }

  void onReport(LanePeer from, HolderReport report) {
    if (replicators.containsKey(from.node)) {
      replicators.get(from.node).onReport(report);
    }
  }

  void tick() {
    if (holders.configuration().doubt().exists() && lane.rollbackCheck.isProvenSound()) {
      install(holders.configuration().withoutDoubt());
    }
    if (lane.shared.store().isStalled()
        || isFailing()
        || (lane.reporter.hints(HolderReport.NO_TRUSTED_TIME) && couldHandOver())) {
      LOG.warn("Lane {} can't go on from here. This node stops leading it.", lane.name());
      // Its log is the longest, so it would be chosen again.
      stepDown(timeouts.contactTimeoutMicros());
      // It may well be, and under overload it must then be more patient than this time.
      timeouts.noteElection();
      lane.uncommitted.abandon();
    } else if (!handOverIfDue()) {
      placement.select(this, isWindowEndNear());
      for (int node : learners) {
        LanePeer learner = holders.peer(node);
        if (!learner.inTouch(timeouts.homeLagMicros(learner))
            && learner.sinceOwnHelloMicros() >= HolderReporter.PERIOD_MICROS) {
          learner.sendHello(LaneMessageHeader.Kind.INVITATION);
        }
      }
      replicators.values().forEach(FollowerReplicator::tick);
    }
  }

  /** The vote follows the last entries down the same way, so the successor can lead on arrival. */
  boolean handOverIfDue() {
    shareSpareTime();
    Optional<Integer> successor = successor();
    successor.ifPresent(
        node -> {
          long limitMicros = holders.peer(node).roundTripMicros() + timeouts.silenceTimeoutMicros();
          lane.reporter.noteHandOver(node, clock.nowMicros() + limitMicros);
          lane.noteInvitation();
          lane.fenceFor(node);
        });
    return successor.isPresent();
  }

  /** Only the home has enough entries to batch, and a successor must have them all. */
  private void shareSpareTime() {
    LaneConfiguration configuration = holders.configuration();
    boolean stays =
        holders.self == holders.lane
            && holders.isVoter()
            && !configuration.isJoint()
            && !lane.reporter.hints(HolderReport.STOPPING)
            && !lane.shared.available().givesUp(holders.self, holders.lane);
    spareTime.share(stays, configuration, replicators.values());
  }

  /**
   * A change of leader or of holders holds up commits for a round trip or two, which delays no
   * final in the middle of a window. No moment is better than another if windows are too short to
   * have such a middle, or if the frontier does not keep pace with real time.
   */
  private boolean isWindowEndNear() {
    Settings settings = host.layout().settings();
    long frontier = replica.frontier();
    long behind = lane.shared.passedMicros().getAsLong() - settings.graceMicros() - frontier;
    long before = settings.paced(BEFORE_WINDOW_END_MICROS);
    long after = settings.paced(AFTER_WINDOW_END_MICROS);
    if (Math.abs(behind) > before || settings.windowMicros() < before + 2 * after) {
      return false;
    }
    long offset = frontier - settings.windowOf(frontier);
    return offset < after || offset > settings.windowMicros() - before;
  }

  /** Commits what a quorum has synced. The leader's own disk is just one of them. */
  @Override
  void step() {
    if (holders.configuration().doubt().exists() && lane.rollbackCheck.lacksSomething()) {
      lane.rollbackCheck.stopIfStillElected(report());
      if (!lane.leads()) {
        return;
      }
    }

    long number = holders.configuration().reachedByQuorum(this::syncedOn);
    // An inherited entry could still lose to a later term's, until one of this term seals it.
    // Only what is saved is passed on, and whoever learns of a commit must learn of the doubt too.
    if (number > inherited
        && (!holders.configuration().doubt().exists() || installedOn(holders.self) > 0)) {
      replica.commitOwn(number);
    }
    announceSync();
    if (holders.configuration().isJoint() && isSettled()) {
      install(holders.configuration().changed());
    }
  }

  /**
   * Whether a quorum has saved the configuration, and all entries from before it. Each node of that
   * quorum must have both: what a learner reported before it knew that it votes may since be lost.
   */
  boolean isSettled() {
    LaneConfiguration configuration = holders.configuration();
    return configuration.isQuorum(
        node -> installedOn(node) == configuration.version() && syncedOn(node) >= barrier);
  }

  /** Starts a change of holders. The present configuration must be settled, and not joint. */
  void changeTo(List<Integer> next) {
    install(holders.configuration().changingTo(next));
  }

  /** Learners get entries as the voters do, but their acknowledgements don't count. */
  void setLearners(List<Integer> nodes) {
    if (!nodes.equals(learners)) {
      learners = nodes;
      updateReplicators();
    }
  }

  /** Whether a follower votes or could, and has all but the newest entries. */
  boolean keepsUp(int node) {
    FollowerReplicator replicator = replicators.get(node);
    if (replicator == null) {
      return false;
    }
    HolderReport report = replicator.peer.current();
    // When every disk is slow, that follower's is no worse than this one.
    return report.is(HolderReport.VOTES)
        && !report.is(HolderReport.BLANK)
        && replicator.synced() > inherited
        && replicator.lagMicros()
            <= replicator.peer.roundTripMicros()
                + timeouts.homeLagMicros(replicator.peer)
                + 2 * replica.syncTimeMicros();
  }

  /**
   * Whether it hears no quorum, has long been unable to commit, or lags while others don't. If all
   * lag, the cause is load, and an election would only add to it. If the others lack a quorum of
   * their own, nobody else could be elected, so it bears with them for as long as with a commit.
   */
  private boolean isFailing() {
    boolean replaceable =
        withoutThisNode(
            peer ->
                peer.silenceMicros()
                    < peer.roundTripMicros() + 2 * timeouts.contactTimeoutMicros());
    long limit = replaceable ? timeouts.contactTimeoutMicros() : timeouts.commitTimeoutMicros();
    boolean deaf = !withQuorum(peer -> peer.silenceMicros() < peer.roundTripMicros() + limit);
    boolean lags =
        !withQuorum(peer -> peer.inTouch(limit))
            && withoutThisNode(peer -> peer.lastKnown().is(HolderReport.RESPONSIVE));
    return clock.nowMicros() - sinceMicros > limit
        && (deaf || lags || lane.uncommitted.longestWaitMicros() > timeouts.commitTimeoutMicros());
  }

  /** Whether a quorum has answered within that time. */
  boolean hearsQuorum(long withinMicros) {
    return withQuorum(peer -> peer.silenceMicros() < withinMicros);
  }

  /** Whether it has led for long, and a quorum of others would know the time. */
  private boolean couldHandOver() {
    return clock.nowMicros() - sinceMicros > timeouts.commitTimeoutMicros()
        && withoutThisNode(
            peer ->
                peer.inTouch(timeouts.contactTimeoutMicros())
                    && peer.current().is(HolderReport.VOTES)
                    && !peer.current().is(HolderReport.NO_TRUSTED_TIME));
  }

  /**
   * At every tick: the holder to hand the lane over to now, if any. That is the preferred leader,
   * once it has kept up for a while and wants it; or any that keeps up, if this node is stopping,
   * is impaired or holds the lane no more.
   */
  private Optional<Integer> successor() {
    boolean windowEndIsNear = isWindowEndNear();
    int preferred = preferredLeader();
    if (!couldLead(preferred)) {
      preferredWellSinceMicros = clock.nowMicros();
    }
    boolean mustGo =
        (lane.reporter.hints(HolderReport.STOPPING) && !windowEndIsNear) || !holders.isVoter();
    if (mustGo || (!windowEndIsNear && othersWouldDoBetter())) {
      return holders.configuration().voters().stream()
          .filter(
              node -> couldLead(node) && couldLeadAtOnce(node) && (mustGo || couldRelieve(node)))
          .min(
              Comparator.comparing(
                      (Integer node) -> holders.peer(node).current().is(HolderReport.DEFERS))
                  .thenComparing(node -> node != preferred));
    }
    boolean ready =
        !windowEndIsNear
            && clock.nowMicros() - preferredWellSinceMicros > timeouts.probationMicros()
            && holders.configuration().holders().contains(preferred)
            && (preferred == holders.lane || !lane.keepsLead())
            && couldLeadAtOnce(preferred)
            && !holders.peer(preferred).current().is(HolderReport.DEFERS);
    return ready ? Optional.of(preferred) : Optional.empty();
  }

  /**
   * An election that needs a slow holder's vote may time out, so such holders are replaced first.
   * The successor needs their votes until it has heard that the change is over.
   */
  private boolean othersWouldDoBetter() {
    return lane.shared.available().givesUp(holders.self, holders.lane)
        && isSettled()
        && withoutThisNode(peer -> keepsUp(peer.node) && couldRelieve(peer.node));
  }

  private boolean couldRelieve(int node) {
    return lane.shared.available().couldRelieve(node);
  }

  /** Nothing waits for a closed lane, so it is not worth moving. */
  private int preferredLeader() {
    boolean closed = replica.frontier() >= Micros.NEVER;
    return closed
        ? holders.lane
        : host.layout().preferredLeader(holders.lane, holders.configuration().holders());
  }

  private boolean couldLead(int node) {
    return keepsUp(node)
        && !holders.peer(node).current().is(HolderReport.NO_TRUSTED_TIME | HolderReport.STOPPING);
  }

  private boolean couldLeadAtOnce(int node) {
    return requireNonNull(replicators.get(node)).hasSentAll()
        && holders.peer(node).inTouch(timeouts.homeLagMicros(holders.peer(node)));
  }

  private void install(LaneConfiguration configuration) {
    holders.adopt(configuration);
    barrier = Math.max(replica.log.last(), inherited + 1);
    updateReplicators();
  }

  private void updateReplicators() {
    LaneConfiguration configuration = holders.configuration();
    for (int node : List.copyOf(replicators.keySet())) {
      if (!configuration.hasVoter(node) && !learners.contains(node)) {
        requireNonNull(replicators.remove(node)).close();
      }
    }
    holders.otherVoters().forEach(this::openReplicator);
    learners.forEach(node -> openReplicator(holders.peer(node)));
  }

  private void openReplicator(LanePeer peer) {
    replicators.computeIfAbsent(
        peer.node,
        node ->
            new FollowerReplicator(peer, replica, clock, host, () -> lane.commitsWithout(node)));
  }

  private long syncedOn(int node) {
    return node == holders.self
        ? replica.saved().matched()
        : requireNonNull(replicators.get(node)).synced();
  }

  private long installedOn(int node) {
    if (node == holders.self) {
      return replica.saved().installed();
    }
    HolderReport report = holders.peer(node).current();
    return report.term() == term ? report.installed() : 0;
  }

  private boolean withQuorum(Predicate<LanePeer> test) {
    return holders
        .configuration()
        .isQuorum(node -> node == holders.self || test.test(holders.peer(node)));
  }

  private boolean withoutThisNode(Predicate<LanePeer> test) {
    return holders
        .configuration()
        .isQuorum(node -> node != holders.self && test.test(holders.peer(node)));
  }
}
