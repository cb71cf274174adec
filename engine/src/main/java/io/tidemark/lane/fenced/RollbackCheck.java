package io.tidemark.lane.fenced;

import io.tidemark.host.Timing;
import io.tidemark.lane.CommitPoint;
import io.tidemark.lane.Lane;
import io.tidemark.lane.MissingEntries;
import io.tidemark.lane.Trail;
import io.tidemark.lane.store.LaneLog;
import io.tidemark.time.Micros;
import java.util.List;
import java.util.Optional;

/**
 * Holds a lane's committed entries against what others have seen of them. If most of its disks go
 * back together, the holders alone can't tell that from a lane that got no further.
 */
final class RollbackCheck {
  private static final long PATIENCE_MICROS = 2 * Timing.ROUND_TRIP_MICROS;

  private final FencedLane lane;
  private final LaneLog log;

  /** The furthest entry that this node has been told was committed. */
  private Optional<CommitPoint> furthest = Optional.empty();

  /**
   * The end of the newest final that a poll has shown, or the lane's frontier in the cold store. If
   * the lane counted, it had come so far.
   */
  private long finalBeforeMicros = Micros.BEGINNING;

  /** When the last heir that the cold store has shown went on without this cluster. */
  private long heirLeftAtMicros = Micros.BEGINNING;

  /** The clock's stamp when it was first told of those. */
  private long toldAtMicros;

  private Optional<EvidencePoll> poll = Optional.empty();

  /** This voter has seen that the lane has not gone back since this time. */
  private long soundSinceMicros = Micros.NEVER;

  /** Once the lane has stopped, this asks every member for its trail. */
  private Optional<EvidencePoll> trailPoll = Optional.empty();

  RollbackCheck(FencedLane lane) {
    this.lane = lane;
    log = lane.replica.log;
  }

  /** Takes an entry that some node knows to have been committed. */
  void note(CommitPoint entry) {
    if (!isGivenUp(entry) && furthest.filter(known -> !supersedes(entry, known)).isEmpty()) {
      furthest = Optional.of(entry);
      toldAtMicros = lane.shared.clock().stamp();
    }
  }

  private void noteFinalsBefore(long timeMicros) {
    if (timeMicros > finalBeforeMicros) {
      finalBeforeMicros = timeMicros;
      toldAtMicros = lane.shared.clock().stamp();
    }
  }

  private void noteHeir(long leftAtMicros) {
    if (leftAtMicros > heirLeftAtMicros) {
      heirLeftAtMicros = leftAtMicros;
      toldAtMicros = lane.shared.clock().stamp();
    }
  }

  /** After a rollback, the furthest entry may be one that the lane has gone on to. */
  private boolean supersedes(CommitPoint entry, CommitPoint known) {
    return isGivenUp(known)
        || (lacks(entry) == lacks(known) ? !endAt(known).covers(endAt(entry)) : lacks(entry));
  }

  void tick() {
    askForTrails();
    long passedMicros = lane.shared.passedMicros().getAsLong();
    if (!lane.caughtUp() || mayHaveGoneBack()) {
      soundSinceMicros = Micros.NEVER;
    } else if (soundSinceMicros == Micros.NEVER && passedMicros != Micros.BEGINNING) {
      soundSinceMicros =
          passedMicros + 2 * lane.shared.host().layout().settings().maxUncertaintyMicros();
    }
  }

  void onEvidence(int sender, NamedEntries named) {
    if (named.nonce() == 0) {
      byte[] reply = named.toBytes(lane.id(), LaneMessageHeader.Kind.CONFIRMATION);
      verify(named, () -> lane.shared.host().network().send(sender, reply, 0));
    } else {
      named.entries().forEach(lane::check);
      noteFinalsBefore(named.archivedBeforeMicros());
      poll.ifPresent(open -> open.take(sender, named));
      if (trailPoll.filter(open -> open.take(sender, named)).isPresent()) {
        search(named.trail());
      }
      lane.settle();
    }
  }

  /** Calls back only if this node leads, and the lane has all those entries. */
  void verify(NamedEntries named, Runnable hasAll) {
    if (lane.isAheadOfLayout()) {
      return;
    }
    named.entries().forEach(lane::check);
    if (named.entries().stream().allMatch(this::hasByTerm)) {
      compareFrontiers(
          named.entries().stream()
              .filter(entry -> entry.frontierMicros() <= soundSinceMicros)
              .filter(entry -> named.exact().contains(entry) || !log.knowsTermAt(entry.number()))
              .toList(),
          hasAll);
    }
  }

  private void compareFrontiers(List<CommitPoint> entries, Runnable hasAll) {
    if (entries.isEmpty()) {
      hasAll.run();
      return;
    }
    CommitPoint entry = entries.get(0);
    Runnable rest = () -> compareFrontiers(entries.subList(1, entries.size()), hasAll);
    log.reader()
        .read(
            entry.number() - 1,
            entry.number(),
            1,
            found -> {
              if (!hasByTerm(entry) || (found.isEmpty() && !isOnNoDisk(entry.number()))) {
                return;
              }
              if (found.isEmpty() || found.get(0).frontier() == entry.frontierMicros()) {
                lane.shared.host().loop().execute(rest);
              } else {
                stopForLackOf(entry);
              }
            });
  }

  private boolean hasByTerm(CommitPoint entry) {
    return lane.leads()
        && isSinceLastLoss(entry)
        && entry.number() > 0
        && entry.number() <= log.committed()
        && !rulesOut(entry);
  }

  private boolean isOnNoDisk(long number) {
    return number <= log.removed() || MissingEntries.ranges(log.lost()).contains(number - 1);
  }

  /**
   * For a node that has been elected. If the lane may have gone back, only other nodes can tell. So
   * nothing is committed before they and the cold store have had a moment.
   */
  boolean awaitsEvidence() {
    return mayHaveGoneBack()
        && ((!hasHeardAll() && poll.orElseThrow().ageMicros() < PATIENCE_MICROS)
            || poll.orElseThrow().awaitsStore());
  }

  /** For a node that begins to lead: the doubt that it inherits, or else its own. */
  LaneDoubt doubt() {
    LaneDoubt inherited = lane.holders.configuration().doubt();
    return inherited.exists() || !mayHaveGoneBack() || hasHeardAll()
        ? inherited
        : new LaneDoubt(log.committed(), log.frontierAt(log.committed()));
  }

  /** For the leader of a lane that is in doubt. */
  boolean isProvenSound() {
    return hasHeardAll() && !lacksSomething();
  }

  /** Another node leads. What this one then lacks for a moment may displace the answers. */
  void endPoll() {
    poll = Optional.empty();
  }

  /** Asks those that have not answered. */
  private boolean hasHeardAll() {
    List<Incarnation> voters =
        lane.holders.configuration().voters().stream()
            .map(lane.replica.membership()::incarnationOf)
            .toList();
    if (poll.filter(open -> open.voters.equals(voters)).isEmpty()) {
      poll =
          Optional.of(
              new EvidencePoll(
                  lane.shared, lane.holders, voters, this::noteFinalsBefore, this::noteHeir));
      noteFinalsBefore(lane.shared.archivedBeforeMicros().getAsLong());
    }
    poll.get().ask();
    return poll.get().awaited().findAny().isEmpty() && !poll.get().awaitsStore();
  }

  /** Whom the frontier waits for, in words for an operator. */
  Optional<String> blocker() {
    Optional<EvidencePoll> ofDoubt =
        poll.filter(open -> lane.leads() && lane.holders.configuration().doubt().exists());
    if (ofDoubt.filter(open -> !open.hasHeardMost()).isPresent()) {
      return Optional.of(
          "Most holders of %s's lane have restarted, so its frontier waits until most members have answered. Start the silent ones, or declare them gone."
              .formatted(lane.name()));
    }
    return ofDoubt
        .flatMap(open -> open.awaited().boxed().findFirst())
        .map(
            node ->
                "Most holders of %s's lane have restarted, so its frontier waits for %s to say how far it had come, or to count as away."
                    .formatted(lane.name(), lane.shared.host().layout().cluster().name(node)));
  }

  /** Whether a quorum has not caught up since it started, so that all its disks may be old. */
  boolean mayHaveGoneBack() {
    LaneHolders holders = lane.holders;
    return holders
        .configuration()
        .isQuorum(
            node ->
                node == holders.self
                    ? !lane.caughtUp()
                    : !holders.peer(node).current().isCaughtUp());
  }

  /**
   * Whether the whole log lacks a committed entry, or a frontier that a final or an heir has
   * needed.
   */
  boolean lacksSomething() {
    return lacksOwnPast() || endsBefore(heirLeftAtMicros);
  }

  private boolean lacksOwnPast() {
    return lacking().isPresent() || endsBefore(finalBeforeMicros);
  }

  private boolean endsBefore(long timeMicros) {
    long countedFromMicros = lane.shared.host().layout().countedFrom(lane.id());
    return timeMicros > Math.max(lane.promisedMicros(), countedFromMicros);
  }

  /** A committed entry that the whole log lacks. That alone only shows that this copy lags. */
  Optional<CommitPoint> lacking() {
    return furthest.filter(entry -> !isGivenUp(entry) && lacks(entry));
  }

  /**
   * For a node that has been elected, and lacks a committed entry. The votes may be old, and the
   * entry committed by a later leader, even if it is of an earlier term. But if a quorum still
   * backs this log after the entry was known here, there was no later leader, and the entry is
   * lost.
   */
  void stopIfStillElected(HolderReport own) {
    if (!lane.holders.elect(own, peer -> peer.hasReportedSince(toldAtMicros))) {
      return;
    }
    if (lacksOwnPast()) {
      stop(LaneRollback.undated(lane.generation()));
    } else {
      // Only an heir has gone further, so no trail will show a cut.
      stop(findingAfter(lane.generation(), SoundEntry.lastCommittedIn(log)).byHeir());
    }
  }

  private boolean lacks(CommitPoint entry) {
    long term = lane.termAt(entry.number());
    // A lane in doubt may have used the entry's term and number again, but not its frontier.
    return entry.number() > log.last()
        || (term != Lane.NO_TERM && term != entry.term())
        || entry.frontierMicros() > lane.promisedMicros();
  }

  private boolean isSinceLastLoss(CommitPoint entry) {
    return entry.generation() == lane.generation();
  }

  /** An entry from before the lane counted has no events, and a reseating may have left it out. */
  private boolean isGivenUp(CommitPoint entry) {
    return entry.generation() < lane.generation()
        || (isSinceLastLoss(entry)
            && entry.term() < lane.holders.configuration().term()
            && entry.frontierMicros() < lane.shared.host().layout().countedFrom(lane.id()));
  }

  private static LogPosition endAt(CommitPoint entry) {
    return new LogPosition(entry.term(), entry.number());
  }

  /** As {@link Lane#rulesOut}. */
  boolean rulesOut(CommitPoint entry) {
    long committed = log.committed();
    if (isGivenUp(entry)) {
      return false;
    } else if (!isSinceLastLoss(entry)) {
      // A copy that has only missed an accepted loss ends before the lane resumed.
      return log.frontierAt(committed) > entry.frontierMicros();
    }
    long term = lane.termAt(Math.min(committed, entry.number()));
    return committed > entry.number()
        ? term != Lane.NO_TERM && term != entry.term()
        : term > entry.term() || log.frontierAt(committed) > entry.frontierMicros();
  }

  /** The entry shows that the lane has gone back, but only trails show how far. */
  void stopForLackOf(CommitPoint entry) {
    int generation = lane.generation();
    var leap = ForgottenEnding.leapBeyond(log, lane.holders.configuration());
    if (!isSinceLastLoss(entry)
        && leap.filter(
                one -> one.toTerm() <= entry.term() && log.termAt(log.committed()) >= entry.term())
            .isPresent()) {
      // This copy has entries from after that loss itself.
      long kept = Math.max(1, leap.get().kept());
      log.reader()
          .read(
              kept - 1,
              kept,
              1,
              last -> {
                long frontierMicros = last.isEmpty() ? Micros.BEGINNING : last.get(0).frontier();
                stopAfter(generation, new SoundEntry(kept, frontierMicros));
              });
    } else {
      stop(LaneRollback.undated(generation));
    }
  }

  /** It waits for a quorum's reports, which tell whether this log merely lags. */
  private void askForTrails() {
    LaneHolders holders = lane.holders;
    if (!holders.isRolledBack() || !holders.isVoter()) {
      return;
    }
    if (trailPoll.isEmpty() && holders.configuration().isQuorum(this::hasReported)) {
      trailPoll =
          Optional.of(
              new EvidencePoll(lane.shared, holders, List.of(), frontier -> {}, leftAt -> {}));
      search(lane.shared.trail().apply(lane.id()));
    }
    trailPoll.ifPresent(EvidencePoll::ask);
  }

  private boolean hasReported(int voter) {
    return voter == lane.holders.self || lane.holders.peer(voter).hasReported();
  }

  private void search(Trail trail) {
    int generation = lane.generation();
    LogPosition end = lane.replica.end();
    boolean isLongest =
        lane.holders.otherVoters().stream().allMatch(peer -> end.covers(peer.lastKnown().end()));
    new RollbackSearch(
            lane.shared.host(),
            lane.id(),
            log,
            isLongest,
            trail,
            found -> found.ifPresent(sound -> stopAfter(generation, sound)))
        .start();
  }

  private void stopAfter(int generation, SoundEntry sound) {
    stop(findingAfter(generation, sound));
  }

  private LaneRollback findingAfter(int generation, SoundEntry sound) {
    LaneDoubt doubt = lane.holders.configuration().doubt();
    return LaneRollback.after(generation, sound.number(), sound.frontierMicros(), doubt);
  }

  private void stop(LaneRollback finding) {
    lane.inbox.learn(LaneMembership.NONE.with(finding));
  }
}
