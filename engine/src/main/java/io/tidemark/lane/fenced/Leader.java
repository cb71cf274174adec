package io.tidemark.lane.fenced;

import io.tidemark.cluster.Settings;
import io.tidemark.host.Host;
import io.tidemark.host.Milestone;
import io.tidemark.lane.Entry;
import io.tidemark.lane.FrontierSteps;
import io.tidemark.time.Micros;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/** One term of leading: appends, counts acknowledgements, changes holders, knows when to stop. */
final class Leader implements Role {
  /** An entry that came this long after the last is likely to be left alone for as long. */
  private static final long LULL_MICROS = 50 * Micros.MILLI;

  private final Host host;
  private final Replica replica;
  private final Holders holders;
  private final AwakeClock clock;
  private final Patience patience;
  private final Map<Integer, Pipe> pipes = new TreeMap<>();
  private final long inherited;
  private final long since;
  private List<Integer> learners = List.of();

  /** The configuration may change again only once a quorum of it has this entry. */
  private long barrier;

  private long preferredWellSince;
  private long appendedAt;

  /** An entry whose sync the followers should hear of at once, and not with the next. Or 0. */
  private long urgent;

  private boolean urgentForFinals;

  private long urgentWindowEnd;

  Leader(Host host, Replica replica, Holders holders, AwakeClock clock, Patience patience) {
    this.host = host;
    this.replica = replica;
    this.holders = holders;
    this.clock = clock;
    this.patience = patience;
    inherited = replica.log.last();
    since = clock.now();
    preferredWellSince = since;
    install(holders.configuration().adoptedIn(replica.log.term()));
  }

  void append(Entry entry) {
    Settings settings = host.layout().settings();
    long before = replica.log.frontierAt(replica.log.last());
    replica.append(entry);
    pipes.values().forEach(Pipe::pump);
    if (settings.endsWindow(before, entry.frontier())) {
      urgentWindowEnd = settings.windowOf(entry.frontier());
      host.reached(Milestone.PROMISED, urgentWindowEnd);
    }
    if (FrontierSteps.passes(host.layout(), before, entry.frontier())
        || clock.now() - appendedAt > LULL_MICROS) {
      urgent = replica.log.last();
      urgentForFinals |= FrontierSteps.nextAwaited(host.layout(), before) <= entry.frontier();
    }
    appendedAt = clock.now();
  }

  /** Nobody appends to a closed lane, but each of its leaders needs one entry of its own. */
  void sealIfClosed() {
    if (replica.log.frontierAt(inherited) >= Micros.NEVER) {
      append(new Entry(Entry.header(Micros.NEVER, replica.log.reachAt(inherited), 0).toBytes()));
    }
  }

  /**
   * Tells the follower that feeds the relays. If finals wait for the entry it tells all followers,
   * since the relays' stand-ins read from the others.
   */
  private void announceSync() {
    urgent = 0;
    if (urgentWindowEnd != 0) {
      host.reached(Milestone.SYNCED, urgentWindowEnd);
      urgentWindowEnd = 0;
    }
    int speaker = host.layout().speaker(holders.lane, holders.configuration().holders());
    for (Pipe pipe : pipes.values()) {
      if (urgentForFinals || pipe.peer.node == speaker || speaker == holders.self) {
        pipe.announceSync();
      }
    }
    urgentForFinals = false;
  }

  void onReport(Peer from, Report report) {
    if (pipes.containsKey(from.node)) {
      pipes.get(from.node).onReport(report);
    }
  }

  void tick() {
    pipes.values().forEach(Pipe::tick);
  }

  /** Commits what a quorum has synced. The leader's own disk is just one of them. */
  void commit() {
    if (urgent > 0 && replica.saved().matched() >= urgent) {
      announceSync();
    }
    long number = syncedByQuorum();
    // An inherited entry could still lose to a later term's, until one of this term seals it.
    if (number > inherited) {
      replica.commit(number);
    }
    if (holders.configuration().isJoint() && isSettled()) {
      install(holders.configuration().changed());
    }
  }

  /**
   * Whether a quorum has saved the configuration, and all entries from before it. Each node of that
   * quorum must have both: what a learner reported before it knew that it votes may since be lost.
   */
  boolean isSettled() {
    Configuration configuration = holders.configuration();
    return configuration.isQuorum(
        node -> installedOn(node) == configuration.version() && syncedOn(node) >= barrier);
  }

  /** Starts a change of holders. The present configuration must be settled, and not joint. */
  void changeTo(List<Integer> next) {
    install(holders.configuration().changingTo(next));
  }

  /** Learners get entries as the voters do, but their acknowledgements don't count. */
  void teach(List<Integer> nodes) {
    if (!nodes.equals(learners)) {
      learners = nodes;
      fitPipes();
    }
  }

  List<Integer> learners() {
    return learners;
  }

  /** Whether a follower votes or could, and has all but the newest entries. */
  boolean keepsUp(int node) {
    Pipe pipe = pipes.get(node);
    Report report = pipe == null ? null : pipe.peer.current();
    // When every disk is slow, that follower's is no worse than this one.
    return report != null
        && report.is(Report.VOTES)
        && !report.is(Report.BLANK)
        && pipe.synced() > inherited
        && pipe.lag() <= pipe.peer.roundTrip() + patience.homeLag() + 2 * replica.syncTime();
  }

  /**
   * Whether it hears no quorum, has long been unable to commit, or lags while others don't. If all
   * lag, the cause is load, and an election would only add to it. If the others lack a quorum of
   * their own, nobody else could be elected, so it bears with them for as long as with a commit.
   */
  boolean isFailing(long longestWait) {
    boolean replaceable =
        withoutThisNode(peer -> peer.silence() < peer.roundTrip() + 2 * patience.contact());
    long limit = replaceable ? patience.contact() : patience.commit();
    boolean deaf = !withQuorum(peer -> peer.silence() < peer.roundTrip() + limit);
    boolean lags =
        !withQuorum(peer -> peer.inTouch(limit))
            && withoutThisNode(
                peer -> peer.lastKnown() != null && peer.lastKnown().is(Report.PROMPT));
    return clock.now() - since > limit && (deaf || lags || longestWait > patience.commit());
  }

  /** Whether a quorum has answered within that time. */
  boolean hearsQuorum(long withinMicros) {
    return withQuorum(peer -> peer.silence() < withinMicros);
  }

  /** Whether it has led for long, and a quorum of others would know the time. */
  boolean couldBeRelieved() {
    return clock.now() - since > patience.commit()
        && withoutThisNode(
            peer ->
                peer.inTouch(patience.contact())
                    && peer.current() != null
                    && peer.current().is(Report.VOTES)
                    && !peer.current().is(Report.TIMELESS));
  }

  /**
   * At every tick: the holder to hand the lane over to now, or -1. That is the preferred leader,
   * once it has kept up for a while and wants it; or any that keeps up, if this node is stopping or
   * holds the lane no more.
   *
   * @param windowEndIsNear whether a hand-over that can wait should wait
   */
  int successor(boolean stopping, boolean windowEndIsNear) {
    int preferred = preferredLeader();
    if (!couldLead(preferred)) {
      preferredWellSince = clock.now();
    }
    if (stopping && !windowEndIsNear || !holders.isVoter()) {
      return holders.configuration().voters().stream()
          .filter(node -> couldLead(node) && couldLeadAtOnce(node))
          .min(
              Comparator.comparing((Integer node) -> holders.peer(node).reports(Report.DEFERS))
                  .thenComparing(node -> node != preferred))
          .orElse(-1);
    }
    boolean ready =
        !windowEndIsNear
            && clock.now() - preferredWellSince > patience.probation()
            && holders.configuration().holders().contains(preferred)
            && couldLeadAtOnce(preferred)
            && !holders.peer(preferred).reports(Report.DEFERS);
    return ready ? preferred : -1;
  }

  /** Nothing waits for a closed lane, so it is not worth moving. */
  private int preferredLeader() {
    boolean closed = replica.log.frontierAt(replica.log.last()) >= Micros.NEVER;
    return closed
        ? holders.lane
        : host.layout().preferredLeader(holders.lane, holders.configuration().holders());
  }

  private boolean couldLead(int node) {
    return keepsUp(node) && !holders.peer(node).current().is(Report.TIMELESS | Report.STOPPING);
  }

  private boolean couldLeadAtOnce(int node) {
    return pipes.get(node).hasSentAll() && holders.peer(node).inTouch(patience.homeLag());
  }

  private void install(Configuration configuration) {
    holders.adopt(configuration);
    barrier = Math.max(replica.log.last(), inherited + 1);
    fitPipes();
  }

  private void fitPipes() {
    Configuration configuration = holders.configuration();
    pipes.keySet().removeIf(node -> !configuration.hasVoter(node) && !learners.contains(node));
    holders.otherVoters().forEach(this::openPipe);
    learners.forEach(node -> openPipe(holders.peer(node)));
  }

  private void openPipe(Peer peer) {
    pipes.computeIfAbsent(
        peer.node, node -> new Pipe(peer, replica, holders, clock, host.tuning()));
  }

  private long syncedByQuorum() {
    return holders.configuration().reachedByQuorum(this::syncedOn);
  }

  private long syncedOn(int node) {
    return node == holders.self ? replica.saved().matched() : pipes.get(node).synced();
  }

  private long installedOn(int node) {
    if (node == holders.self) {
      return replica.saved().installed();
    }
    Report report = holders.peer(node).current();
    return report != null && report.term() == replica.log.term() ? report.installed() : 0;
  }

  private boolean withQuorum(Predicate<Peer> test) {
    return holders
        .configuration()
        .isQuorum(node -> node == holders.self || test.test(holders.peer(node)));
  }

  private boolean withoutThisNode(Predicate<Peer> test) {
    return holders
        .configuration()
        .isQuorum(node -> node != holders.self && test.test(holders.peer(node)));
  }
}
