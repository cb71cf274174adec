package io.tidemark.lane.fenced;

import static java.util.Objects.requireNonNullElseGet;

import io.tidemark.cluster.Availability;
import io.tidemark.cluster.Layout;
import io.tidemark.history.cold.StoredFrontiers;
import io.tidemark.host.Host;
import io.tidemark.host.MessageTopic;
import io.tidemark.host.Timing;
import io.tidemark.lane.CommitPoint;
import io.tidemark.lane.Lane;
import io.tidemark.lane.SeenEntries;
import io.tidemark.lane.Trail;
import io.tidemark.lane.Trails;
import io.tidemark.lane.store.Journal;
import io.tidemark.lane.store.LaneLog;
import io.tidemark.lane.store.Standing;
import io.tidemark.time.Micros;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A node's lane copies. All of it runs on the node's loop. */
public final class FencedLanes {
  private final Host host;
  private final Journal store;
  private final FencedLane.Shared shared;
  private final Map<Integer, FencedLane> byNumber = new TreeMap<>();
  private final List<Consumer<Lane>> openListeners = new ArrayList<>();
  private final Set<Integer> declaredGone = new HashSet<>();

  /** The nodes that have sent a lane's message since the operator's latest word was first given. */
  private final BitSet heardSinceWord = new BitSet();

  private final FencedLane home;
  private final LaneReseating reseating;

  private int layoutVersion = -1;
  private boolean replicaDiskFull;
  private boolean stopping;
  private SeenEntries seen = new SeenEntries();
  private Trails trails = new Trails();
  private Map<Integer, CommitPoint> seenBeforeStart = Map.of();
  private int lastToldLane = -1;
  private IntPredicate stillGone = declaredGone::contains;
  private BooleanSupplier tooManyDisksAreFull = () -> false;

  private LongSupplier archivedBeforeMicros = () -> Micros.BEGINNING;
  private Optional<StoredFrontiers> storedFrontiers = Optional.empty();

  /**
   * Reads the disk.
   *
   * @param passedMicros a time that has surely passed, or {@code BEGINNING} until this node knows
   *     one
   * @param available the failure detector's verdict on a node, for choosing stand-ins
   * @param defers whether this node would rather not yet vote in a lane or lead it, as long as
   *     another node does that in its place
   */
  public FencedLanes(
      Host host,
      Journal store,
      LongSupplier passedMicros,
      Availability available,
      IntPredicate defers,
      LaneFounding founding)
      throws IOException {
    this.host = host;
    this.store = store;
    AwakeClock clock = new AwakeClock(host.loop());
    MembershipPolls polls = new MembershipPolls(host, clock);
    LaneDirectory directory = new LaneDirectory(host, polls, available, this);
    shared =
        new FencedLane.Shared(
            host,
            store,
            clock,
            passedMicros,
            available,
            defers,
            declaredGone::contains,
            node -> stillGone.test(node),
            founding,
            polls,
            directory,
            () -> archivedBeforeMicros.getAsLong(),
            () -> storedFrontiers,
            this::trail);
    home = open(host.self());
    reseating = new LaneReseating(home);
    followLayout();
    host.loop().every(Timing.TICK_MICROS, this::tick);
    host.loop().every(Timing.REFRESH_MICROS, this::tellUnconfirmed);
  }

  /** Gives the nodes that were declared gone, even before this start, and have not run since. */
  public void leaveOut(IntPredicate stillGone) {
    this.stillGone = stillGone;
  }

  /** Says where this node's stored finals end, for a lane that may have gone back. */
  public void takeArchivedBefore(LongSupplier micros) {
    archivedBeforeMicros = micros;
  }

  /** Has such a lane ask the cold store too. */
  public void takeStoredFrontiers(StoredFrontiers witness) {
    storedFrontiers = Optional.of(witness);
  }

  /**
   * From now on, a lane is stopped if it lacks one of those entries. The trails show where it is
   * cut.
   */
  public void holdAgainst(SeenEntries seen, Trails trails) {
    this.trails = trails;
    byNumber.values().forEach(this::witnessOwnCopy);
    this.seen = seen;
    seenBeforeStart = new TreeMap<>();
    seen.lanes().forEach(lane -> seenBeforeStart.put(lane, seen.newest(lane).orElseThrow()));
  }

  /** What this node has witnessed of a lane. */
  public Trail trail(int lane) {
    return trails.of(lane);
  }

  /** A copy may have entries that no relay has read. */
  private void witnessOwnCopy(FencedLane lane) {
    lane.replica.sightNewest().ifPresent(sighting -> trails.add(lane.id(), sighting));
  }

  /** Stops the lane if this node votes in it, and its copy rules out that committed entry. */
  public void check(int lane, CommitPoint entry) {
    find(lane).ifPresent(open -> open.check(entry));
  }

  /** What the disk had. A lane that went back meanwhile may have passed it long ago. */
  Optional<CommitPoint> seenBeforeStart(int lane) {
    return Optional.ofNullable(seenBeforeStart.get(lane));
  }

  /** The lanes that need this node: those in which it votes, or ought to. They come and go. */
  public List<Lane> all() {
    return byNumber.values().stream()
        .filter(lane -> !lane.isAheadOfLayout() && !isAbandoned(lane.id()) && lane.isHeld())
        .map(Lane.class::cast)
        .toList();
  }

  /** The copy of that lane, or null if this node has never had to do with it. */
  public @Nullable Lane get(int lane) {
    return byNumber.get(lane);
  }

  /** Calls the listener with every copy that is open now, and each that is opened later. */
  public void onOpen(Consumer<Lane> listener) {
    openListeners.add(listener);
    byNumber.values().forEach(listener);
  }

  /** Takes a message of topic {@code LANE} or {@code LANE_TAIL}. */
  public void receive(MessageTopic topic, int from, WireReader message) {
    if (store.isStalled() && (topic == MessageTopic.LANE_TAIL || !store.isStalledForRoom())) {
      // Whatever it took would pile up in memory. Being deaf, it stops leading, and counts as away.
      return;
    }
    if (topic == MessageTopic.LANE_TAIL) {
      store.receive(from, message);
      return;
    }
    LaneMessageHeader header = LaneMessageHeader.read(message);
    int lane = header.lane();
    Layout layout = host.layout();
    if (lane >= layout.cluster().size() || !layout.isMember(from) || isAbandoned(lane)) {
      return;
    }
    if (from == host.self()) {
      throw new MalformedException("A node sends itself no message about a lane.");
    }
    if (store.isStalled()
        && (header.kind() == LaneMessageHeader.Kind.APPEND
            || header.kind() == LaneMessageHeader.Kind.INVITATION)) {
      // Without room it still does all that another node's start needs.
      return;
    }
    heardSinceWord.set(from);
    switch (header.kind()) {
      case REPORT -> {
        SessionHeader envelope = SessionHeader.read(message);
        HolderReport report = HolderReport.read(message);
        if (!store.isStalled() || !report.is(HolderReport.VOTES)) {
          open(lane).inbox.onReport(from, envelope, report);
        }
      }
      case APPEND -> open(lane).inbox.onAppend(from, SessionHeader.read(message), message);
      case INVITATION -> open(lane).inbox.onHello(header.kind(), from, LaneHello.read(message));
      case HELLO -> onHello(lane, from, LaneHello.read(message));
      case HELLO_REPLY -> {
        LaneHello reply = LaneHello.read(message);
        // The lane comes first: it halts a process that has been replaced before a poll can end.
        find(lane).ifPresent(open -> open.inbox.onHello(header.kind(), from, reply));
        shared.polls().take(lane, from, reply);
      }
      case EVIDENCE_REQUEST -> {
        long nonce = NamedEntries.read(message).nonce();
        var answer =
            new NamedEntries(
                nonce, evidence(lane), List.of(), archivedBeforeMicros.getAsLong(), trail(lane));
        host.network().send(from, answer.toBytes(lane, LaneMessageHeader.Kind.EVIDENCE), 0);
      }
      case EVIDENCE -> {
        NamedEntries named = NamedEntries.read(message);
        find(lane).ifPresent(open -> open.rollbackCheck.onEvidence(from, named));
      }
      case CONFIRMATION -> seen.confirm(lane, NamedEntries.read(message).entries());
    }
  }

  /** Committed entries. A stand-in or a former holder may have some that no relay has read. */
  public List<CommitPoint> evidence(int lane) {
    List<CommitPoint> entries = seen.all(lane);
    find(lane).flatMap(open -> open.replica.newestCommitted()).ifPresent(entries::add);
    return entries;
  }

  /** One lane in turn, since each costs connections; and all that have surely gone back. */
  private void tellUnconfirmed() {
    NavigableSet<Integer> lanes = seen.unconfirmedLanes();
    lanes.removeIf(lane -> lane >= host.layout().cluster().size() || isAbandoned(lane));
    if (!lanes.isEmpty()) {
      lastToldLane = requireNonNullElseGet(lanes.higher(lastToldLane), lanes::first);
      lanes.stream()
          .filter(lane -> lane == lastToldLane || seen.showsRollback(lane))
          .forEach(this::tellHolders);
    }
  }

  private void tellHolders(int lane) {
    Layout layout = host.layout();
    var named =
        new NamedEntries(0, seen.all(lane), seen.exact(lane), Micros.BEGINNING, Trail.empty());
    Runnable confirm = () -> seen.confirm(lane, named.entries());
    find(lane).ifPresent(open -> open.rollbackCheck.verify(named, confirm));
    byte[] message = named.toBytes(lane, LaneMessageHeader.Kind.EVIDENCE);
    IntStream.concat(
            IntStream.of(layout.holders(lane)),
            IntStream.of(layout.holders(lane, shared.available())))
        .distinct()
        .filter(node -> node != host.self())
        .forEach(node -> host.network().send(node, message, 0));
  }

  /** Whose word this node awaits before it moves the frontier of a lane in doubt, in words. */
  public List<String> blockersToFinals() {
    return byNumber.values().stream()
        .flatMap(lane -> lane.rollbackCheck.blocker().stream())
        .toList();
  }

  /** Any node answers a hello, but only a voter opens the lane for it. */
  private void onHello(int lane, int from, LaneHello hello) {
    if (byNumber.containsKey(lane) || hello.membership().configuration().hasVoter(host.self())) {
      open(lane).inbox.onHello(LaneMessageHeader.Kind.HELLO, from, hello);
    } else {
      var reply =
          new LaneHello(hello.nonce(), shared.directory().get(lane), shared.blankCopy(), false);
      host.network().send(from, reply.toReply(lane), 0);
    }
  }

  /** Takes the hint that a node has probably died, so that its lanes are taken over at once. */
  public void connectionLost(int peer) {
    byNumber.values().forEach(lane -> lane.connectionLost(peer));
  }

  /** It is asked at every tick, for {@link #diskFull}. */
  public void countAsFullWhile(BooleanSupplier tooManyDisksAreFull) {
    this.tooManyDisksAreFull = tooManyDisksAreFull;
  }

  /**
   * True while there is too little room to take in events. Frontiers go on in what is left. Other
   * nodes' disks count only if this lane or the cluster can't do without them: this node's events
   * would use up their reserves, and then stop all finals.
   */
  public boolean diskFull() {
    return store.diskFull() || replicaDiskFull;
  }

  /** The entries that this node should have and does not, in words; empty if there are none. */
  public List<String> missingHistory() {
    Stream<String> declined =
        byNumber.values().stream()
            .filter(lane -> lane.holders.isVoter() && lane.replica.isDeclining())
            .map(
                lane ->
                    "Its disk has no room for the newest entries of %s's lane."
                        .formatted(lane.name()));
    return Stream.concat(declined, store.missingHistory().stream()).toList();
  }

  /**
   * Says so, in words, until this node has learnt and saved who holds every lane. It does that
   * after each start, and is not whole before.
   */
  public Optional<String> missingMemberships() {
    int[] unlearnt = shared.directory().unlearnt().toArray();
    if (unlearnt.length > 0) {
      return Optional.of(
          "Since it started, it has not learnt who holds %s's lane%s."
              .formatted(
                  host.layout().cluster().name(unlearnt[0]),
                  unlearnt.length > 1 ? " and " + (unlearnt.length - 1) + " more" : ""));
    }
    return shared.directory().isSaved()
        ? Optional.empty()
        : Optional.of("It has not yet saved who holds each lane.");
  }

  /** What keeps this node's own lane from being founded or reseated, in words. */
  public Optional<String> blockerToFounding() {
    return home.blockerToFounding().or(reseating::blocker);
  }

  public LaneReseating reseating() {
    return reseating;
  }

  /** True while too much waits in memory for this node's own disk, even if others have saved it. */
  public boolean diskBackedUp() {
    return store.isBackedUp();
  }

  /** Whether this node's disk has never held that lane's whole log. */
  public boolean isBlank(int lane) {
    return store.log(lane).standing().isBlank()
        || find(lane).filter(open -> open.replica.saved().blank()).isPresent();
  }

  /**
   * False for a node that has started empty or on a backup, until it has caught up in some lane.
   */
  public boolean hasCurrentCopy() {
    return isCurrent(host.self()) || IntStream.of(store.lanes()).anyMatch(this::isCurrent);
  }

  private boolean isCurrent(int lane) {
    return !isBlank(lane) && store.log(lane).committed() > 0;
  }

  /** The lanes in which this node would vote, if its data folder were taken for current. */
  public List<Lane> waitingOnFolder() {
    return byNumber.values().stream()
        .filter(lane -> lane.replica.log.standing().isDistrusted())
        .filter(lane -> lane.holders.isVoter() && !lane.recovery.admitted())
        .map(Lane.class::cast)
        .toList();
  }

  /** Takes an operator's word that the logs which may be old are current. */
  public void trustUnprovenLogs() {
    for (FencedLane lane : byNumber.values()) {
      if (lane.replica.log.standing() == Standing.UNPROVEN) {
        lane.replica.markWhole();
      }
    }
  }

  /** Frees, when it suits, entries whose reach and frontier are both before {@code timeMicros}. */
  public void removeBefore(long timeMicros) {
    store.removeBefore(timeMicros);
  }

  /** An operator's word is about the processes that are silent from now on, and no later one. */
  public void beginWord() {
    heardSinceWord.clear();
  }

  public boolean hasHeardSinceWord(int node) {
    return heardSinceWord.get(node);
  }

  /**
   * Takes an operator's word that those nodes' disks are lost, for the lanes that this node holds.
   * It may be repeated. A node that is running and is heard is judged by the disk that it has now.
   */
  public void declareGone(Set<Integer> nodes) {
    declaredGone.addAll(nodes);
    byNumber.values().forEach(lane -> lane.goneMarks.declare(nodes::contains));
  }

  /** What this node has or knows of any lane. */
  public StoredLane stored(int lane) {
    LaneMembership known = shared.directory().get(lane);
    if (IntStream.of(store.lanes()).noneMatch(written -> written == lane)) {
      return StoredLane.empty(lane, known);
    }
    LaneLog log = store.log(lane);
    return new StoredLane(
        lane,
        known.merge(LaneMembership.savedIn(log)),
        isBlank(lane),
        log.standing().isDistrusted(),
        log.term(),
        log.removed(),
        log.committed(),
        log.frontierAt(log.committed()),
        new LogPosition(log.termAt(log.last()), log.last()),
        find(lane).map(open -> open.recovery.endOfSetAside()).orElse(LogPosition.START),
        store.missingEntries(lane));
  }

  /**
   * Messages that name the newest incarnations of a node that are known here. A process of that
   * node which gets them stops if it has been replaced, and goes on if it has not.
   */
  public List<byte[]> incarnationNotices(int node) {
    return byNumber.values().stream()
        .flatMap(lane -> lane.inbox.incarnationNotice(node).stream())
        .toList();
  }

  /** Passes on every lane that this node leads. Calls back when others lead, or after 3 s. */
  public void handOver(Runnable done) {
    stopping = true;
    List.copyOf(byNumber.values()).forEach(FencedLane::prepareToStop);
    awaitHandOver(host.loop().nowMicros() + 2 * Timing.SILENCE_MICROS, done);
  }

  private void awaitHandOver(long deadlineMicros, Runnable done) {
    if (host.loop().nowMicros() >= deadlineMicros
        || host.layout().cluster().size() == 1
        || byNumber.values().stream().allMatch(FencedLane::isHandedOver)) {
      done.run();
    } else {
      host.loop().schedule(Timing.BATCH_MICROS / 2, () -> awaitHandOver(deadlineMicros, done));
    }
  }

  /** The lane of a node that was removed while it was joining. It has nothing that anyone needs. */
  private boolean isAbandoned(int lane) {
    return host.layout().holders(lane).length == 0;
  }

  Optional<FencedLane> find(int number) {
    return Optional.ofNullable(byNumber.get(number));
  }

  FencedLane open(int number) {
    FencedLane lane = byNumber.get(number);
    if (lane == null) {
      lane = new FencedLane(shared, number, find(host.self()));
      byNumber.put(number, lane);
      for (Consumer<Lane> listener : openListeners) {
        listener.accept(lane);
      }
      if (stopping) {
        lane.prepareToStop();
      }
    }
    return lane;
  }

  private void followLayout() {
    Layout layout = host.layout();
    if (layout.version() != layoutVersion) {
      layoutVersion = layout.version();
      Stream.of(
              IntStream.of(layout.lanesHeldBy(host.self())),
              IntStream.of(store.lanes()),
              shared.directory().lanesWithThisVoter())
          .flatMapToInt(lanes -> lanes)
          .filter(lane -> lane < layout.cluster().size())
          .forEach(this::open);
    }
  }

  private void tick() {
    shared.clock().tick();
    followLayout();
    for (FencedLane lane : byNumber.values()) {
      if (isAbandoned(lane.id())) {
        store.log(lane.id()).heldBy(new int[0]);

      } else if (!lane.isAheadOfLayout()) {
        witnessOwnCopy(lane);
        seen.all(lane.id()).forEach(lane::check);
        lane.tick();
      }
    }
    replicaDiskFull = home.needsFullDisk() || tooManyDisksAreFull.getAsBoolean();
  }
}
