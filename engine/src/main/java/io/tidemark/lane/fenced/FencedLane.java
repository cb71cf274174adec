package io.tidemark.lane.fenced;

import io.tidemark.cluster.Availability;
import io.tidemark.cluster.MemberState;
import io.tidemark.history.cold.StoredFrontiers;
import io.tidemark.host.Host;
import io.tidemark.host.Timing;
import io.tidemark.lane.CommitPoint;
import io.tidemark.lane.Lane;
import io.tidemark.lane.LaneEntry;
import io.tidemark.lane.MissingEntries;
import io.tidemark.lane.Trail;
import io.tidemark.lane.fenced.VoterRecovery.Phase;
import io.tidemark.lane.store.Journal;
import io.tidemark.lane.store.LaneLog;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node's part in one lane, as {@code docs/internals/lane-protocol.md} describes it. The node is
 * a voter while the configuration names it, a learner while the leader invites it, and otherwise a
 * former holder that only answers hellos.
 *
 * <p>Its {@link LaneInbox} takes the messages, and its {@link LaneRole} acts on them.
 */
@SuppressWarnings("ReferenceEquality") // An unchanged membership is the same object.
final class FencedLane implements Lane {
  private static final Logger LOG = LoggerFactory.getLogger(FencedLane.class);

  /** What all of a node's lanes have in common. */
  record Shared(
      Host host,
      Journal store,
      AwakeClock clock,
      LongSupplier passedMicros,
      Availability available,
      IntPredicate defers,
      IntPredicate declaredGone,
      IntPredicate stillGone,
      LaneFounding founding,
      MembershipPolls polls,
      LaneDirectory directory,
      LongSupplier archivedBeforeMicros,
      Supplier<Optional<StoredFrontiers>> storedFrontiers,
      IntFunction<Trail> trail) {

    LaneHello.Copy blankCopy() {
      if (directory.wasDamaged()) {
        return LaneHello.Copy.FORGOTTEN;
      }
      return store.hasSetAsideData() ? LaneHello.Copy.UNREADABLE : LaneHello.Copy.BLANK;
    }
  }

  final Shared shared;
  final LaneReplica replica;
  final LaneHolders holders;
  final VoterRecovery recovery;
  final ElectionTimeouts timeouts;
  final HolderReporter reporter;
  final UncommittedAppends uncommitted;
  final GoneMarks goneMarks;
  final RollbackCheck rollbackCheck;
  final HolderDiscovery discovery;
  final LaneInbox inbox;
  private final Host host;
  private final AwakeClock clock;
  private final int id;
  private final LaneLog log;
  private final List<Runnable> leadListeners = new ArrayList<>();
  private final List<Runnable> holdersListeners = new ArrayList<>();
  private BooleanSupplier keepsLead = () -> false;
  private LaneRole role;
  private long invitedUntilMicros = Micros.BEGINNING;
  private List<Integer> storeWasTold = List.of();
  private boolean settleDue;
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
    Optional<ReplacementCheck> check =
        home.map(own -> new ReplacementCheck(own, onOwnDisk, this::settleSoon));
    recovery = new VoterRecovery(holders, check);
    discovery = new HolderDiscovery(shared, holders);
    rollbackCheck = new RollbackCheck(this);
    reporter = new HolderReporter(this);
    inbox = new LaneInbox(this);
    role = new LaneRole.Starting(this);
    goneMarks = new GoneMarks(host, holders);
    uncommitted = new UncommittedAppends(clock);
    reporter.hint(HolderReport.DEFERS, shared.defers().test(id));
    replica.onCommit(() -> uncommitted.confirm(log));
    tellStore();
    host.loop().execute(this::discover);
    settleSoon();
  }

  /** Unlike {@link LaneInbox#learn}, this keeps a membership that is ahead of the layout. */
  private void catchUpWith(LaneMembership directory) {
    LaneMembership merged = replica.membership().merge(directory);
    if (merged != replica.membership()) {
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
  public int[] likelyHolders() {
    return discovery.presentAndNextHolders().mapToInt(node -> node).toArray();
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
  public void keepLeadWhile(BooleanSupplier test) {
    keepsLead = test;
  }

  boolean keepsLead() {
    return keepsLead.getAsBoolean();
  }

  @Override
  public void onHoldersChange(Runnable listener) {
    holdersListeners.add(listener);
  }

  @Override
  public boolean caughtUp() {
    return recovery.phase() == Phase.CAUGHT_UP && holders.isVoter() && !holders.isRolledBack();
  }

  @Override
  public boolean stranded() {
    return ((recovery.phase() == Phase.STRANDED || holders.isRolledBack()) && holders.isVoter())
        || discovery.isForgottenByAll();
  }

  @Override
  public OptionalLong rolledBackToMicros() {
    return holders.isRolledBack()
        ? OptionalLong.of(replica.membership().rollback().fromMicros())
        : OptionalLong.empty();
  }

  @Override
  public long soundUntilMicros() {
    return holders.configuration().doubt().frontierMicros();
  }

  @Override
  public long termAt(long number) {
    return log.knowsTermAt(number) ? log.termAt(number) : NO_TERM;
  }

  @Override
  public boolean rulesOut(CommitPoint entry) {
    return rollbackCheck.rulesOut(entry);
  }

  @Override
  public void stopForLackOf(CommitPoint entry) {
    rollbackCheck.stopForLackOf(entry);
  }

  @Override
  public int generation() {
    return holders.configuration().generation();
  }

  @Override
  public long term() {
    return log.term();
  }

  @Override
  public long last() {
    return log.last();
  }

  @Override
  public long promisedMicros() {
    return replica.frontier();
  }

  @Override
  public long reachMicros() {
    return log.reachAt(log.last());
  }

  @Override
  public void append(LaneEntry entry, Consumer<Boolean> committed) {
    uncommitted.add(
        new LogPosition(log.term(), log.last() + 1), entry.writtenAfterMicros(), committed);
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
  public void noteAwaited(long after, long fromMicros) {
    shared.store().noteAwaited(id, after, fromMicros);
  }

  @Override
  public boolean lags() {
    long limitMicros = timeouts.contactTimeoutMicros();
    return !holders.ownsTerm()
        && (replica.isBehind()
            || holders.owner(log.term()).filter(peer -> peer.inTouch(limitMicros)).isEmpty());
  }

  @Override
  public boolean follows() {
    return !holders.ownsTerm() && !lags();
  }

  @Override
  public boolean isCutOff() {
    return role instanceof LaneLeader leader
        && !leader.hearsQuorum(HolderReporter.PERIOD_MICROS + Timing.TICK_MICROS);
  }

  @Override
  public long quorumAtMicros() {
    return uncommitted.quorumAtMicros();
  }

  @Override
  public void setFeeding(boolean feeds) {
    reporter.hint(HolderReport.FEEDS, feeds);
    settleSoon();
  }

  @Override
  public void onCommit(Runnable listener) {
    replica.onCommit(listener);
  }

  @Override
  public void read(long after, int maxBytes, Consumer<List<LaneEntry>> done) {
    log.reader().read(after, log.committed(), maxBytes, done);
  }

  @Override
  public List<MissingEntries> lost() {
    return log.lost();
  }

  @Override
  public Start oldest() {
    return log.reader().oldest();
  }

  @Override
  public Start newest() {
    return new Start(committed(), log.frontierAt(committed()), log.reachAt(committed()), true);
  }

  @Override
  public void seek(long timeMicros, Consumer<Start> done) {
    log.reader().seek(timeMicros, done);
  }

  /** Takes an entry that some node knows to have been committed. */
  void check(CommitPoint entry) {
    rollbackCheck.note(entry);
    boolean isKnown = holders.isRolledBack() && !replica.membership().isStoppedOnlyByHeir();
    if (holders.isVoter() && !isKnown && rulesOut(entry)) {
      stopForLackOf(entry);
    }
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

  /** What this lane waits for before it is founded, in words for an operator. */
  Optional<String> blockerToFounding() {
    return discovery.blocker();
  }

  /** After a crash, the saved membership may name nodes that the saved layout does not yet have. */
  boolean isAheadOfLayout() {
    return replica.membership().namesNodeBeyond(host.layout().cluster().size());
  }

  /** Whether no entry can be committed without another holder that is short of room. */
  boolean needsFullDisk() {
    IntPredicate heard =
        node -> node == holders.self || holders.peer(node).inTouch(timeouts.contactTimeoutMicros());
    IntPredicate takes = node -> node == holders.self || takesEntries(holders.peer(node));
    return holders.otherVoters().stream()
            .anyMatch(peer -> heard.test(peer.node) && peer.current().is(HolderReport.DISK_FULL))
        && holders.configuration().isQuorum(heard)
        && !holders.configuration().isQuorum(takes);
  }

  /**
   * Whether it takes no entries, since its disk is nearly out of room and the others commit without
   * it. It keeps that room for votes and incarnations, without which no other holder can restart.
   */
  boolean declinesEntries() {
    return shared.store().isNearlyOutOfRoom() && commitsWithout(holders.self);
  }

  /** Whether the other holders are a quorum that has room, as far as this node can tell. */
  boolean commitsWithout(int spared) {
    boolean takesPart = !shared.store().diskFull() && !reporter.hints(HolderReport.STOPPING);
    return holders
        .configuration()
        .isQuorum(
            node ->
                node != spared
                    && (node == holders.self ? takesPart : takesEntries(holders.peer(node))));
  }

  private boolean takesEntries(LanePeer peer) {
    return peer.inTouch(timeouts.contactTimeoutMicros())
        && peer.current().isCaughtUp()
        && !peer.current().is(HolderReport.DISK_FULL | HolderReport.STOPPING);
  }

  void connectionLost(int peer) {
    holders.otherVoters().stream().filter(voter -> voter.node == peer).forEach(LanePeer::suspect);
    if (holders.ownerOf(log.term()) == peer) {
      if (role instanceof LaneFollower follower) {
        follower.suspectLeader();
      }
      settle();
    }
  }

  /** From now on this node leads only while no other can. */
  void prepareToStop() {
    reporter.hint(HolderReport.STOPPING, true);
    if (role instanceof LaneLeader leader) {
      leader.handOverIfDue();
    }
    settle();
  }

  /** Whether another node leads, and has committed an entry since it began to. */
  boolean isHandedOver() {
    return !leads()
        && (!takesPart()
            || !reporter.hasHandedOver()
            || (!holders.ownsTerm() && log.termAt(log.committed()) == log.term()));
  }

  void tick() {
    discover();
    tellStore();
    if (shared.store().isStalledForRoom()) {
      replica.noteIncarnations();
    }
    if (!leads()
        && uncommitted.longestWaitMicros()
            > timeouts.contactTimeoutMicros() + holders.longestRoundTripMicros()) {
      uncommitted.abandon();
    }
    rollbackCheck.tick();
    goneMarks.markRemovedVoters();
    reporter.hint(HolderReport.DEFERS, shared.defers().test(id));
    if (!takesPart()) {
      return;
    }
    long delay = holders.delayMicros();
    timeouts.tick(delay);
    reporter.hint(HolderReport.RESPONSIVE, delay < timeouts.contactTimeoutMicros() / 2);
    if (reporter.hints(HolderReport.NO_TRUSTED_TIME)) {
      reporter.hint(
          HolderReport.NO_TRUSTED_TIME, shared.passedMicros().getAsLong() == Micros.BEGINNING);
    }
    if (role instanceof LaneLeader leader) {
      discovery.noteLeader();
      leader.tick();
    }
    settle();
    reporter.tick();
    warnIfStranded();
    if (role instanceof LaneFollower follower) {
      follower.wakeAtDeadlines();
    }
  }

  void discover() {
    if (isAheadOfLayout()) {
      return;
    }
    if (!recovery.admitted() && discovery.givesUpFounding()) {
      recovery.discoverAgain();
    }
    if (takesPart() || isHeld()) {
      discovery.look(recovery.hasDiscovered());
    } else if (!recovery.hasDiscovered() || log.last() > log.removed()) {
      discovery.keepTrack();
    }
  }

  /** Moves to that node's next term, which is this node's vote for it. */
  void fenceFor(int successor) {
    fence(Terms.next(log.term(), successor, id));
  }

  void fence(long term) {
    if (reporter.announced().is(HolderReport.LEADERLESS)) {
      timeouts.noteElection();
    }
    replica.fence(term);
    role.onNewTerm();
  }

  LaneRole role() {
    return role;
  }

  <R extends LaneRole> R become(R next) {
    if (role instanceof LaneLeader leader) {
      leader.close();
    }
    role = next;
    return next;
  }

  void becomeLeader() {
    uncommitted.abandon();
    become(new LaneLeader(this)).sealIfClosed();
    leadListeners.forEach(Runnable::run);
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
  void settle() {
    if (takesPart() && !isAheadOfLayout()) {
      recovery.review();
      role.step();
      reporter.announce(role.report());
    }
  }

  /** A node that is no voter stays a learner until the lane has had time to find another leader. */
  void noteInvitation() {
    invitedUntilMicros = clock.nowMicros() + Timing.FAILOVER_MICROS;
  }

  boolean takesPart() {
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

  /** The store copies history to and from the holders, and frees a copy that is not one of them. */
  void tellStore() {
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
          holders.isRolledBack()
              ? "Lane {} has gone back, and lacks entries that it had committed. It stays stopped, so finals wait. 'tidemark status' says what to do."
              : "Lane {} has lost most of its disks, or they are copies. It stays stopped, so finals wait. 'tidemark status' says what to do.",
          name());
    }
  }

  String name() {
    return host.layout().cluster().name(id);
  }
}
