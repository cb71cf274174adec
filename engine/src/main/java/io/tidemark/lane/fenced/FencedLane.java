package io.tidemark.lane.fenced;

import io.tidemark.cluster.Availability;
import io.tidemark.cluster.MemberState;
import io.tidemark.cluster.Settings;
import io.tidemark.host.Counter;
import io.tidemark.host.Host;
import io.tidemark.host.ReplacedException;
import io.tidemark.host.Timing;
import io.tidemark.lane.FrontierSteps;
import io.tidemark.lane.Lane;
import io.tidemark.lane.LaneEntry;
import io.tidemark.lane.MissingEntries;
import io.tidemark.lane.fenced.VoterRecovery.Phase;
import io.tidemark.lane.store.LaneLog;
import io.tidemark.lane.store.LaneStore;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node's part in one lane, as {@code docs/lane-protocol.md} describes it. The node is a voter
 * while the configuration names it, a learner while the leader invites it, and otherwise a former
 * holder that only answers hellos.
 */
final class FencedLane implements Lane {
  private static final Logger LOG = LoggerFactory.getLogger(FencedLane.class);
  private static final long REPORT_PERIOD_MICROS = Timing.ROUND_TRIP_MICROS / 2;

  /** A learner stays one for this long after the leader's last message. */
  private static final long INVITED_FOR_MICROS = Timing.FAILOVER_MICROS;

  /** A node that is no voter gets reports for this long after its own last message. */
  private static final long REPORT_TO_NON_VOTER_MICROS = Timing.REFRESH_MICROS;

  /**
   * A follower reports that it is leaderless up to this early, so that the report arrives in time.
   */
  private static final long MAX_NOTICE_MICROS = 4 * Timing.BATCH_MICROS;

  /** Changes that can wait do not begin while the frontier is this close to a window's end. */
  private static final long BEFORE_WINDOW_END_MICROS =
      Timing.ROUND_TRIP_MICROS + Timing.HEARTBEAT_MICROS;

  private static final long AFTER_WINDOW_END_MICROS = Timing.ROUND_TRIP_MICROS - Timing.TICK_MICROS;

  /** What all of a node's lanes have in common. */
  record Shared(
      Host host,
      LaneStore store,
      AwakeClock clock,
      LongSupplier passedMicros,
      Availability available,
      IntPredicate defers,
      MembershipPolls polls,
      LaneDirectory directory) {

    LaneHello.Copy blankCopy() {
      if (directory.wasDamaged()) {
        return LaneHello.Copy.FORGOTTEN;
      }
      return store.hasSetAsideData() ? LaneHello.Copy.UNREADABLE : LaneHello.Copy.BLANK;
    }

    /** What this node answers about a lane. Its log may know less than the directory does. */
    LaneHello reply(
        long nonce,
        int lane,
        LaneMembership inLog,
        boolean blank,
        long committed,
        boolean admitted) {
      return new LaneHello(
          nonce,
          inLog.merge(directory.get(lane)),
          blank ? blankCopy() : LaneHello.Copy.PRESENT,
          committed,
          admitted);
    }
  }

  /**
   * Until the successor has its term, no other is told, or the news could overtake the last
   * entries.
   */
  private record HandOver(int successor, long quietUntilMicros) {}

  final ForcedChange forcedChange;
  private final Shared shared;
  private final Host host;
  private final AwakeClock clock;
  private final int id;
  private final ElectionTimeouts timeouts;
  private final LaneReplica replica;
  private final LaneLog log;
  private final LaneHolders holders;
  private final VoterRecovery recovery;
  private final HolderDiscovery discovery;
  private final HolderPlacement placement;
  private final UncommittedAppends unconfirmed;
  private final List<Runnable> leadListeners = new ArrayList<>();
  private final List<Runnable> holdersListeners = new ArrayList<>();
  private LaneRole role = LaneRole.Starting.STARTING;
  private HandOver handOver = new HandOver(-1, Micros.BEGINNING);

  /** This node may have led in any term up to this one, and never leads twice in a term. */
  private long spentTerm;

  /**
   * Until then this node starts no election, even if a quorum has reported that it is leaderless.
   */
  private long takeOverAtMicros = Micros.BEGINNING;

  private long invitedUntilMicros = Micros.BEGINNING;
  private long leaderSeenAtMicros;
  private long awaitedEntryDueAtMicros = Micros.BEGINNING;
  private HolderReport announced = HolderReport.NONE;
  private long announcedMembershipAtMicros;
  private List<Integer> storeWasTold = List.of();
  private boolean settleDue;
  private boolean prompt;
  private boolean timeless = true;
  private boolean deferring;
  private boolean stopping;
  private long warnAtMicros;

  /**
   * @param home this node's own lane, or empty if this is that lane
   */
  FencedLane(Shared shared, int id, Optional<FencedLane> home) {
    this.shared = shared;
    this.id = id;
    host = shared.host();
    clock = shared.clock();
    timeouts = new ElectionTimeouts(clock);
    replica = new LaneReplica(shared.store(), id, clock, this::settleSoon);
    log = replica.log;
    Incarnation onOwnDisk = replica.membership().incarnationOf(host.self());
    catchUpWith(shared.directory().get(id));
    holders = new LaneHolders(host, clock, replica, id);
    VoterRecovery.Guard guard =
        home.<VoterRecovery.Guard>map(
                own ->
                    new ReplacementCheck(
                        shared.polls(), own.holders, own.recovery, onOwnDisk, this::settleSoon))
            .orElse(VoterRecovery.Guard.NONE);
    recovery = new VoterRecovery(holders, replica, guard);
    discovery = new HolderDiscovery(host, holders, shared.available());
    placement = new HolderPlacement(host, holders, timeouts, shared.available());
    forcedChange = new ForcedChange(host, holders, replica, shared.polls());
    unconfirmed = new UncommittedAppends(clock);
    deferring = shared.defers().test(id);
    replica.onCommit(() -> unconfirmed.confirm(log));
    leaderSeenAtMicros = clock.nowMicros();
    tellStore();
    host.loop().execute(this::discover);
    settleSoon();
  }

  /** Unlike {@link #learn}, this keeps a membership that is ahead of the layout. */
  private void catchUpWith(LaneMembership directory) {
    LaneMembership merged = replica.membership().merge(directory);
    if (merged != replica.membership()) {
      replica.dropWhatWasLost(merged.configuration(), host.self());
      replica.save(merged);
      if (merged.configuration().term() > log.term()) {
        replica.fence(merged.configuration().term());
      }
    }
  }

  @Override
  public int id() {
    return id;
  }

  @Override
  public int[] holders() {
    return holders.configuration().voters().stream().mapToInt(node -> node).toArray();
  }

  @Override
  public int[] laggingHolders() {
    return holders.otherVoters().stream()
        .filter(
            peer -> !peer.inTouch(timeouts.commitTimeoutMicros()) || !peer.current().isCaughtUp())
        .mapToInt(peer -> peer.node)
        .toArray();
  }

  @Override
  public boolean leads() {
    return role instanceof LaneLeader;
  }

  @Override
  public void onLead(Runnable listener) {
    leadListeners.add(listener);
  }

  @Override
  public void onHoldersChange(Runnable listener) {
    holdersListeners.add(listener);
  }

  @Override
  public boolean caughtUp() {
    return recovery.phase() == Phase.CAUGHT_UP && holders.isVoter();
  }

  @Override
  public boolean stranded() {
    return recovery.phase() == Phase.STRANDED && holders.isVoter();
  }

  @Override
  public Loss loss() {
    return holders.configuration().loss();
  }

  @Override
  public long promisedMicros() {
    return Math.max(log.frontierAt(log.last()), loss().resumeAtMicros());
  }

  @Override
  public long reachMicros() {
    return log.reachAt(log.last());
  }

  @Override
  public void append(LaneEntry entry, Consumer<Boolean> committed) {
    unconfirmed.add(new LogPosition(log.term(), log.last() + 1), committed);
    ((LaneLeader) role).append(entry);
  }

  @Override
  public long committed() {
    return log.committed();
  }

  @Override
  public boolean has(long number) {
    return log.has(number);
  }

  @Override
  public void noteAwaited(long after) {
    shared.store().noteAwaited(id, after);
  }

  @Override
  public boolean lags() {
    long limitMicros = timeouts.contactTimeoutMicros();
    return !ownsTerm()
        && (replica.isBehind()
            || holders.owner(log.term()).filter(peer -> peer.inTouch(limitMicros)).isEmpty());
  }

  @Override
  public boolean isCutOff() {
    return role instanceof LaneLeader leader
        && !leader.hearsQuorum(REPORT_PERIOD_MICROS + Timing.TICK_MICROS);
  }

  @Override
  public void onCommit(Runnable listener) {
    replica.onCommit(listener);
  }

  @Override
  public void read(long after, int maxBytes, Consumer<List<LaneEntry>> done) {
    log.read(after, log.committed(), maxBytes, done);
  }

  @Override
  public List<MissingEntries> lost() {
    return log.lost();
  }

  @Override
  public Start seek(long timeMicros) {
    return log.seek(timeMicros);
  }

  /** Whether the lane needs this node: it votes, or may yet turn out to, or is its home. */
  boolean isHeld() {
    List<Integer> usual = holders.usual();
    if (holders.isVoter() || !usual.contains(host.self())) {
      return holders.isVoter();
    }
    if (!holders.configuration().exists()) {
      return id == host.self() || host.layout().state(id) != MemberState.JOINING;
    }
    return id == host.self() || !recovery.hasDiscovered();
  }

  /** After a crash, the saved membership may name nodes that the saved layout does not yet have. */
  boolean isAheadOfLayout() {
    return replica.membership().namesNodeBeyond(host.layout().cluster().size());
  }

  /** Whether a holder that this node is sending entries to is short of room. */
  boolean peerDiskFull() {
    return holders.otherVoters().stream()
        .anyMatch(
            peer ->
                peer.current().is(HolderReport.DISK_FULL)
                    && peer.inTouch(timeouts.contactTimeoutMicros()));
  }

  /**
   * If the hint is wrong, the leader's next message undoes this, unless a quorum has had it too.
   */
  void connectionLost(int peer) {
    if (holders.ownerOf(log.term()) == peer) {
      takeOverAtMicros = clock.nowMicros();
      waitForLeaderUntil(takeOverAtMicros);
      settle();
    }
  }

  /** From now on this node leads only while no other can. */
  void prepareToStop() {
    stopping = true;
    if (role instanceof LaneLeader leader) {
      handOverIfDue(leader);
    }
    settle();
  }

  /** Whether another node leads, and has committed an entry since it began to. */
  boolean isHandedOver() {
    return !leads()
        && (!takesPart()
            || handOver.successor() < 0
            || !ownsTerm() && log.termAt(log.committed()) == log.term());
  }

  void receive(LaneMessageHeader address, int hop, WireReader in) {
    switch (address.kind()) {
      case REPORT, APPEND -> onSessionMessage(address, hop, SessionHeader.read(in), in);
      case HELLO, INVITATION, HELLO_REPLY -> onHello(address, hop, LaneHello.read(in));
    }
  }

  void tick() {
    discover();
    tellStore();
    if (!leads()
        && unconfirmed.longestWaitMicros()
            > timeouts.contactTimeoutMicros() + holders.longestRoundTripMicros()) {
      unconfirmed.abandon();
    }
    forcedChange.tick(shared.passedMicros().getAsLong()).ifPresent(this::force);
    deferring = shared.defers().test(id);
    if (!takesPart()) {
      return;
    }
    long delay = holders.delayMicros();
    timeouts.tick(delay);
    prompt = delay < timeouts.contactTimeoutMicros() / 2;
    timeless = timeless && shared.passedMicros().getAsLong() == Micros.BEGINNING;
    if (role instanceof LaneLeader leader) {
      tickAsLeader(leader);
    }
    settle();
    for (LanePeer peer : holders.peers()) {
      if (peer.sinceOwnReportMicros() >= REPORT_PERIOD_MICROS && getsReports(peer)) {
        send(peer, announced);
      }
    }
    warnIfStranded();
    if (role instanceof LaneRole.Follower follower) {
      settleAt(follower.leaderlessAtMicros());
      settleAt(takeOverAtMicros);
    }
  }

  /** A takeover does not wait for the next tick. */
  private void settleAt(long timeMicros) {
    long left = timeMicros - clock.nowMicros();
    if (left > 0 && left < Timing.TICK_MICROS) {
      host.loop().schedule(left, this::settle);
    }
  }

  private void tickAsLeader(LaneLeader leader) {
    leaderSeenAtMicros = clock.nowMicros();
    if (leader.isFailing(unconfirmed.longestWaitMicros()) || timeless && leader.couldHandOver()) {
      LOG.warn("Lane {} can't go on from here. This node stops leading it.", name());
      // Its log is the longest, so it would be chosen again.
      role =
          new LaneRole.Follower(
              clock.nowMicros(), clock.nowMicros() + timeouts.contactTimeoutMicros());
      // It may well be, and under overload it must then be more patient than this time.
      timeouts.noteElection();
      unconfirmed.abandon();
    } else if (!handOverIfDue(leader)) {
      placement.select(leader, isWindowEndNear());
      for (int node : leader.learners()) {
        LanePeer learner = holders.peer(node);
        if (!learner.inTouch(timeouts.homeLagMicros())
            && learner.sinceOwnHelloMicros() >= REPORT_PERIOD_MICROS) {
          learner.sendHello(LaneMessageHeader.Kind.INVITATION);
        }
      }
      leader.tick();
    }
  }

  /**
   * A change of leader or of holders holds up commits for a round trip or two, which delays no
   * final in the middle of a window. No moment is better than another if windows are too short to
   * have such a middle, or if the frontier does not keep pace with real time.
   */
  private boolean isWindowEndNear() {
    Settings settings = host.layout().settings();
    long frontier = log.frontierAt(log.last());
    long behind = shared.passedMicros().getAsLong() - settings.graceMicros() - frontier;
    long before = settings.paced(BEFORE_WINDOW_END_MICROS);
    long after = settings.paced(AFTER_WINDOW_END_MICROS);
    if (Math.abs(behind) > before || settings.windowMicros() < before + 2 * after) {
      return false;
    }
    long offset = frontier - settings.windowOf(frontier);
    return offset < after || offset > settings.windowMicros() - before;
  }

  /** The vote follows the last entries down the same way, so the successor can lead on arrival. */
  private boolean handOverIfDue(LaneLeader leader) {
    int successor = leader.successor(stopping, isWindowEndNear()).orElse(-1);
    if (successor >= 0) {
      long limit = holders.peer(successor).roundTripMicros() + timeouts.silenceTimeoutMicros();
      handOver = new HandOver(successor, clock.nowMicros() + limit);
      invitedUntilMicros = clock.nowMicros() + INVITED_FOR_MICROS;
      fence(Terms.next(log.term(), successor, id));
    }
    return successor >= 0;
  }

  private void discover() {
    if (isAheadOfLayout()) {
      return;
    }
    if (!takesPart() && !isHeld()) {
      if (!recovery.hasDiscovered() || log.last() > log.removed()) {
        discovery.keepTrack();
      }
      return;
    }
    if (!recovery.hasDiscovered()) {
      discovery.foundIfNew(shared.blankCopy());
      discovery.askUnanswered(REPORT_PERIOD_MICROS);
    }
    if (clock.nowMicros() - leaderSeenAtMicros > Timing.REFRESH_MICROS) {
      discovery.search();
    }
  }

  private void force(LaneConfiguration forced) {
    if (forced.holders().get(0) == host.self()) {
      // It is the best survivor, or there is none.
      replica.markWhole();
    }
    learn(LaneMembership.NONE.with(forced));
  }

  boolean isAdmitted() {
    return recovery.admitted();
  }

  Incarnation ownIncarnation() {
    return holders.own();
  }

  private LaneHello reply(long nonce) {
    return shared.reply(
        nonce,
        id,
        replica.saved().membership(),
        replica.saved().blank(),
        log.committed(),
        recovery.admitted());
  }

  Optional<byte[]> incarnationNotice(int node) {
    LaneMembership saved = replica.saved().membership();
    return saved.incarnationOf(node).number() == 0
        ? Optional.empty()
        : Optional.of(reply(0).toBytes(holders.address(node, LaneMessageHeader.Kind.HELLO_REPLY)));
  }

  private void onHello(LaneMessageHeader address, int hop, LaneHello hello) {
    if (!learn(hello.membership())) {
      return;
    }
    if (address.kind() != LaneMessageHeader.Kind.HELLO_REPLY) {
      reply(hello.nonce()).replyTo(address, hop, host);
    } else if (holders.answers(hello)) {
      holders.peer(address.sender()).noteHelloReply(hello);
    }
    if (address.kind() == LaneMessageHeader.Kind.INVITATION) {
      invitedUntilMicros = clock.nowMicros() + INVITED_FOR_MICROS;
    }
    discover();
    settle();
  }

  private void onSessionMessage(
      LaneMessageHeader address, int hop, SessionHeader envelope, WireReader in) {
    int sender = address.sender();
    boolean nothingNew =
        envelope.membership() == LaneMembership.NONE
            && envelope.sender().equals(replica.membership().incarnationOf(sender));
    if (!nothingNew && !learn(envelope.membership().with(sender, envelope.sender()))) {
      return;
    }
    boolean replaced = !envelope.sender().equals(replica.membership().incarnationOf(sender));
    if (!replaced && address.kind() == LaneMessageHeader.Kind.APPEND) {
      invitedUntilMicros = clock.nowMicros() + INVITED_FOR_MICROS;
    }
    if (replaced || !takesPart()) {
      // The sender is out of date. This tells it that it was replaced, or who holds the lane now.
      reply(0).replyTo(address, hop, host);
      return;
    }
    LanePeer peer = holders.peer(sender);
    if (!peer.open(hop, envelope)) {
      settle();
    } else if (address.kind() == LaneMessageHeader.Kind.REPORT) {
      onReport(peer, HolderReport.read(in));
    } else {
      onAppend(peer, AppendEntries.read(in));
    }
  }

  /** Merges what another node knows of the membership. Returns false to drop its message. */
  boolean learn(LaneMembership theirs) {
    if (theirs.namesNodeBeyond(host.layout().cluster().size()) || isAheadOfLayout()) {
      return false;
    }
    Incarnation own = holders.own();
    Incarnation newest = own.merge(theirs.incarnationOf(host.self()));
    if (own.number() > 0 && !newest.equals(own)) {
      // A fence may be the work of an earlier process, so it is no reason to halt.
      if (recovery.admitted() && !newest.isFenced()) {
        haltAsReplaced(newest);
        return false;
      }
      role = LaneRole.Starting.STARTING;
      if (newest.isGone()) {
        recovery.claimAbove(newest);
      } else {
        recovery.discoverAgain();
      }
    }
    LaneConfiguration before = holders.configuration();
    LaneMembership merged = replica.membership().merge(theirs);
    replica.dropWhatWasLost(merged.configuration(), host.self());
    holders.adopt(merged);
    if (holders.configuration() != before) {
      onForeignConfiguration(before, holders.configuration());
    }
    return true;
  }

  private void onForeignConfiguration(LaneConfiguration before, LaneConfiguration now) {
    if (before.exists() && !before.voters().containsAll(now.voters())) {
      forcedChange.noteNewVoters();
    }
    if (now.generation() > before.generation()) {
      recovery.forgetFormerVoters();
      forcedChange.lapse();
    }
    if (now.isForced() && !before.isForced()) {
      // Entries of the last generation may still be on their way.
      fence(Terms.next(log.term(), now.holders().get(0), id));
    } else if (now.term() > log.term()) {
      fence(now.term());
    } else if (leads()) {
      role = new LaneRole.Follower(clock.nowMicros(), clock.nowMicros());
    }
    tellStore();
  }

  private void haltAsReplaced(Incarnation rival) {
    String reason =
        rival.isGone()
            ? "An operator has declared this node's disk lost, so this process is no longer listened to."
            : "Another process has started under this node's name, and has replaced this one. Do not start this one again while that runs.";
    host.halt(reason, new ReplacedException(reason));
  }

  private void onReport(LanePeer from, HolderReport report) {
    boolean greeting = !from.hasReported();
    if (!from.take(report)) {
      return;
    }
    timeouts.heardReport(from.node, from.node == holders.ownerOf(log.term()));
    if (from.node == handOver.successor() && report.term() >= log.term()) {
      handOver = new HandOver(from.node, Micros.BEGINNING);
    }
    if (report.term() > log.term()) {
      fence(report.term());
    } else if (role instanceof LaneLeader leader) {
      leader.onReport(from, report);
    }
    settle();
    if (greeting) {
      send(from, announced);
    }
  }

  private void onAppend(LanePeer from, AppendEntries append) {
    if (!recovery.admitted() || append.term() < log.term()) {
      return;
    }
    if (append.term() > log.term()) {
      fence(append.term());
    }
    leaderSeenAtMicros = clock.nowMicros();
    long frontier = log.frontierAt(log.last());
    replica.accept(append);
    noteFrontier(frontier, log.frontierAt(log.last()));
    timeouts.heardLeader(from.node);
    takeOverAtMicros = timeouts.leaderDeadlineMicros(awaitedEntryDueAtMicros);
    waitForLeaderUntil(
        takeOverAtMicros - Math.min(MAX_NOTICE_MICROS, holders.oneWayToFollowerMicros(from)));
    replica.commitWithLeader();
    recovery.review();
    if (replica.hasGap()) {
      send(from, report());
    }
  }

  /**
   * A frontier that moves keeps pace with real time, and the leader appends as it ends a window.
   */
  private void noteFrontier(long beforeMicros, long nowMicros) {
    Settings settings = host.layout().settings();
    if (nowMicros > beforeMicros && nowMicros < Micros.NEVER) {
      awaitedEntryDueAtMicros =
          clock.nowMicros()
              + (FrontierSteps.nextAwaitedMicros(host.layout(), nowMicros) - nowMicros)
                  / settings.pace();
    }
  }

  private void fence(long term) {
    if (announced.is(HolderReport.LEADERLESS)) {
      timeouts.noteElection();
    }
    replica.fence(term);
    takeOverAtMicros = Micros.BEGINNING;
    if (leads()) {
      role = new LaneRole.Follower(clock.nowMicros(), clock.nowMicros());
    }
    awaitLeader();
  }

  /**
   * Where links are slow, so is an election. Each one that is given up too soon leaves entries that
   * the next leader must copy before it can commit any.
   */
  private void awaitLeader() {
    long election =
        holders.longestRoundTripMicros() + replica.syncTimeMicros() + 2 * holders.delayMicros();
    waitForLeaderUntil(clock.nowMicros() + timeouts.silenceTimeoutMicros() + election);
  }

  private void waitForLeaderUntil(long timeMicros) {
    if (role instanceof LaneRole.Follower follower) {
      role = follower.waitingUntil(timeMicros);
    }
  }

  /** One sync ends many waits, and is acknowledged once. */
  private void settleSoon() {
    if (!settleDue) {
      settleDue = true;
      host.loop()
          .execute(
              () -> {
                settleDue = false;
                settle();
              });
    }
  }

  /** Does whatever the present state calls for, and tells those who need to know. */
  private void settle() {
    if (!takesPart() || isAheadOfLayout()) {
      return;
    }
    recovery.review();
    if (role == LaneRole.Starting.STARTING && recovery.admitted()) {
      spentTerm = log.term();
      role = new LaneRole.Follower(clock.nowMicros(), clock.nowMicros());
      awaitLeader();
    }
    if (role instanceof LaneLeader leader) {
      leader.commit();
    } else if (replica.saved().term() < log.term()) {
      awaitLeader();
    } else {
      replica.commitWithLeader();
      seekLeader(report());
    }
    announce(report());
  }

  private void seekLeader(HolderReport own) {
    if (ownsTerm() && log.term() > spentTerm && holders.elect(own)) {
      spentTerm = log.term();
      unconfirmed.abandon();
      LaneLeader leader = new LaneLeader(host, replica, holders, clock, timeouts);
      role = leader;
      host.counters().add(Counter.LANE_TAKEOVERS, 1);
      LOG.debug("This node leads lane {} in term {}.", name(), Terms.text(spentTerm));
      leader.sealIfClosed();
      leadListeners.forEach(Runnable::run);
    } else if (own.is(HolderReport.LEADERLESS) && holders.isVoter() && mayTakeOver()) {
      int successor =
          holders
              .successor(own, timeouts.contactTimeoutMicros() + holders.delayMicros())
              .orElse(-1);
      if (successor >= 0) {
        announce(own);
        fence(Terms.next(log.term(), successor, id));
      }
    }
  }

  private void announce(HolderReport own) {
    if (own.isNewsAfter(announced)
        || announcedMembershipAtMicros != replica.membershipSavedAtMicros()) {
      for (LanePeer peer : holders.peers()) {
        if (getsReports(peer)) {
          send(peer, own);
        }
      }
    } else if (own.synced() > announced.synced()) {
      holders.owner(log.term()).ifPresent(leader -> send(leader, own));
    }
    announced = own;
    announcedMembershipAtMicros = replica.membershipSavedAtMicros();
  }

  private void send(LanePeer peer, HolderReport own) {
    if (holders.maySendReports()
        && (peer.node == handOver.successor()
            || clock.nowMicros() >= handOver.quietUntilMicros())) {
      peer.send(own);
    }
  }

  private boolean getsReports(LanePeer peer) {
    return holders.configuration().hasVoter(peer.node)
        || peer.sinceHeardMicros() < REPORT_TO_NON_VOTER_MICROS
            && (holders.isVoter() || leads() || peer.node == holders.ownerOf(log.term()));
  }

  private boolean takesPart() {
    return holders.isVoter()
        || leads()
        || clock.nowMicros() < invitedUntilMicros
        || mustClaimUninvited();
  }

  /**
   * Nobody invites a node back to its own lane if it is leaving, or while that lane has no leader.
   * It must claim there all the same, or it could not claim above a fence in the lanes in which it
   * still votes, and those would wait.
   */
  private boolean mustClaimUninvited() {
    return id == host.self() && !recovery.admitted() && holders.configuration().exists();
  }

  private HolderReport report() {
    LaneReplica.State saved = replica.saved();
    boolean fenced = saved.term() == log.term();
    boolean abstains =
        role instanceof LaneRole.Follower one && clock.nowMicros() < one.abstainUntilMicros();
    boolean votes = recovery.votes() && role != LaneRole.Starting.STARTING;
    int flags =
        (votes && !abstains ? HolderReport.VOTES : 0)
            | (votes && fenced && isLeaderless() ? HolderReport.LEADERLESS : 0)
            | (fenced && replica.hasGap() ? HolderReport.GAP : 0)
            | (prompt ? HolderReport.RESPONSIVE : 0)
            | (timeless ? HolderReport.NO_TRUSTED_TIME : 0)
            | (deferring ? HolderReport.DEFERS : 0)
            | (stopping ? HolderReport.STOPPING : 0)
            | (saved.blank() ? HolderReport.BLANK : 0)
            | (shared.store().diskFull() ? HolderReport.DISK_FULL : 0);
    return new HolderReport(
        saved.term(),
        flags,
        replica.end(),
        recovery.floor(),
        saved.matched(),
        replica.state().matched(),
        saved.installed());
  }

  private boolean isLeaderless() {
    return role instanceof LaneRole.Follower follower
        && (isTermAbandoned() || clock.nowMicros() >= follower.leaderlessAtMicros());
  }

  private boolean mayTakeOver() {
    return isTermAbandoned() || clock.nowMicros() >= takeOverAtMicros;
  }

  private boolean isTermAbandoned() {
    return ownsTerm() ? log.term() <= spentTerm : holders.ownerGaveUp(log.term());
  }

  private boolean ownsTerm() {
    return holders.ownerOf(log.term()) == host.self();
  }

  /** The store copies history to and from the holders, and frees a copy that is not one of them. */
  private void tellStore() {
    List<Integer> nodes = holders.configuration().voters();
    if (takesPart() && !holders.isVoter()) {
      nodes = Stream.concat(nodes.stream(), Stream.of(host.self())).toList();
    }
    if (holders.configuration().exists() && !nodes.equals(storeWasTold)) {
      storeWasTold = nodes;
      holdersListeners.forEach(host.loop()::execute);
      log.heldBy(nodes.stream().mapToInt(node -> node).toArray());
    }
  }

  private void warnIfStranded() {
    if (!stranded()) {
      warnAtMicros = clock.nowMicros() + Timing.FAILOVER_MICROS;
    } else if (clock.nowMicros() >= warnAtMicros) {
      warnAtMicros = clock.nowMicros() + Timing.GIVE_UP_MICROS;
      LOG.error(
          "Lane {} has lost most of its disks and stays stopped, so finals wait. Bring one of those disks back, or see 'tidemark members remove --help'.",
          name());
    }
  }

  private String name() {
    return host.layout().cluster().name(id);
  }
}
