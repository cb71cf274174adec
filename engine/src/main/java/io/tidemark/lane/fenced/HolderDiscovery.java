package io.tidemark.lane.fenced;

import io.tidemark.cluster.Availability;
import io.tidemark.cluster.MemberState;
import io.tidemark.host.Host;
import io.tidemark.host.Timing;
import io.tidemark.time.Micros;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds out, by hellos, which nodes hold a lane; and founds the lane if none ever did. */
final class HolderDiscovery {
  /** So many founders are asked in each period, since each costs a connection. */
  private static final int FOUNDERS_PER_PERIOD = 48;

  private static final int MAX_NAMES = 3;

  private final FencedLane.Shared shared;
  private final Host host;
  private final LaneHolders holders;
  private long leaderSeenAtMicros;
  private boolean refusedToBegin;
  private long foundersAskedAtMicros = Micros.BEGINNING;

  /** The first configuration that the home has last given up. */
  private LaneConfiguration givenUp = LaneConfiguration.NONE;

  HolderDiscovery(FencedLane.Shared shared, LaneHolders holders) {
    this.shared = shared;
    this.holders = holders;
    host = shared.host();
    leaderSeenAtMicros = shared.clock().nowMicros();
  }

  void noteLeader() {
    leaderSeenAtMicros = shared.clock().nowMicros();
  }

  /**
   * A starting process asks those that must answer before it can go on. One that hears from no
   * leader asks more widely, since the lane may have moved on without it.
   */
  void look(boolean hasDiscovered) {
    if (!hasDiscovered) {
      foundIfNew(shared.blankCopy());
      askFounders();
      List<Integer> nodes =
          holders.configuration().exists() ? holders.configuration().voters() : likelyHolders();
      ask(nodes.stream().filter(node -> !hasAnswered(node)), HolderReporter.PERIOD_MICROS);
    }
    if (shared.clock().nowMicros() - leaderSeenAtMicros > Timing.REFRESH_MICROS) {
      ask(everyLead(), Timing.REFRESH_MICROS);
    }
  }

  /**
   * Whether a joining home has just found that its lane has had no leader, and can get none: a
   * first leader needs the home's report that it is not blank, and most voters have been removed.
   * The caller must forget all replies. The home then founds the lane again once every member has
   * denied a leader, since its own disk may be old. Removed nodes are not listened to.
   */
  boolean givesUpFounding() {
    boolean isNews = !holders.configuration().equals(givenUp) && hasFoundedInVain();
    if (isNews) {
      givenUp = holders.configuration();
    }
    return isNews;
  }

  private boolean hasFoundedInVain() {
    return holders.self == holders.lane
        && host.layout().state(holders.lane) == MemberState.JOINING
        && holders.replica.state().blank()
        && !holders.hasLived()
        && hasLostMostToRemovals();
  }

  private boolean foundsAgain() {
    return holders.configuration().equals(givenUp) && hasFoundedInVain();
  }

  /** For a former holder, which keeps its copy until the present holders have all of it. */
  void keepTrack() {
    ask(everyLead(), Timing.EXPIRY_MICROS);
  }

  /**
   * The home founds its lane once all who would know of an earlier life have denied one. The usual
   * holders must answer, and for a founder's lane so must every node, since each has a directory. A
   * joining node's lane has saved no event, so it waits for the others only until they count as
   * away. It asks them all the same, since a second life would use the first one's terms and
   * incarnations again.
   *
   * <p>Only its home founds a lane. So a process that is older than the cluster needs just the
   * usual holders, who would know if a second process of this node had done so.
   *
   * @param own why this node has no copy
   */
  private void foundIfNew(LaneHello.Copy own) {
    // A joining node's lane has saved no event, so nothing of it can be in unreadable data.
    boolean joining = host.layout().state(holders.lane) == MemberState.JOINING;
    boolean mayBeNew = joining || (holders.mayBeUninitialized() && !mayBeInUnreadableData(own));
    if (!isUnfoundedHome() || !mayBeNew || !holders.usual().stream().allMatch(this::hasAnswered)) {
      return;
    }
    if (joining
        ? holders.firstStandIns().stream().allMatch(node -> hasAnswered(node) || isAway(node))
            && unheardFounders().noneMatch(this::isAwaitedByJoiner)
        : unheardFounders().findAny().isEmpty() && askToBegin()) {
      holders.adopt(
          foundsAgain()
              ? LaneConfiguration.foundingAgain(holders.usual(), host.layout().version())
              : LaneConfiguration.founding(holders.usual()));
    }
  }

  /** Another joining node may never have been started, so it only gets the time to answer. */
  private boolean isAwaitedByJoiner(int node) {
    boolean mayNotRun =
        host.layout().state(node) == MemberState.JOINING
            && holders.peer(node).silenceMicros() > Timing.ROUND_TRIP_MICROS + Timing.TICK_MICROS;
    return !mayNotRun && (foundsAgain() || (!isAway(node) && shared.available().isAvailable(node)));
  }

  private boolean askToBegin() {
    refusedToBegin = !shared.founding().askToBegin().getAsBoolean();
    return !refusedToBegin;
  }

  /** Whom a new lane still waits for, in words for an operator. */
  Optional<String> blocker() {
    if (!asksFounders()) {
      return Optional.empty();
    }
    List<String> names =
        unheardFounders().limit(MAX_NAMES).map(host.layout().cluster()::name).toList();
    if (names.isEmpty() && refusedToBegin) {
      return Optional.of(
          "No node knows its lane, and none has shown that the cluster is new, so every disk may have been lost. Put the disks back. Or stop all nodes, empty their folders, start them, and run 'tidemark found'.");
    }
    return names.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "Its lane begins only once every node has said that it knows of no earlier one. Start %s."
                .formatted(String.join(", ", names)));
  }

  /**
   * Whether every node has told the home that it knows nothing of the lane, though damage shows
   * that the lane may have run. It then has no voters, and is never founded again.
   */
  boolean isForgottenByAll() {
    return asksFounders()
        && !foundsAgain()
        && mayBeInUnreadableData(shared.blankCopy())
        && unheardFounders().findAny().isEmpty();
  }

  private boolean hasLostMostToRemovals() {
    return holders.configuration().exists()
        && !holders
            .configuration()
            .isQuorum(
                node -> node >= host.layout().cluster().size() || host.layout().isMember(node));
  }

  private boolean isUnfoundedHome() {
    return holders.self == holders.lane && (!holders.configuration().exists() || foundsAgain());
  }

  private boolean asksFounders() {
    return (isUnfoundedHome() && host.layout().version() == 0) || foundsAgain();
  }

  private Stream<Integer> unheardFounders() {
    if (host.layout().version() == 0 && shared.founding().sawFounding().getAsBoolean()) {
      return holders.usual().stream().filter(node -> !hasAnswered(node));
    }
    return IntStream.of(host.layout().members())
        .filter(node -> !hasAnswered(node) && !shared.declaredGone().test(node))
        .boxed();
  }

  /**
   * Those that have waited longest come first, so that silent nodes keep no others from their turn.
   */
  private void askFounders() {
    long nowMicros = shared.clock().nowMicros();
    boolean joins = isUnfoundedHome() && host.layout().state(holders.lane) == MemberState.JOINING;
    if ((asksFounders() || joins)
        && nowMicros - foundersAskedAtMicros >= HolderReporter.PERIOD_MICROS) {
      foundersAskedAtMicros = nowMicros;
      ask(
          unheardFounders()
              .sorted(Comparator.comparingLong(node -> holders.peer(node).ownHelloAtMicros()))
              .limit(FOUNDERS_PER_PERIOD),
          HolderReporter.PERIOD_MICROS);
    }
  }

  /** A lane that has saved anything was known to most of its holders, and soon to every node. */
  private boolean mayBeInUnreadableData(LaneHello.Copy own) {
    return own == LaneHello.Copy.FORGOTTEN
        || holders.peers().stream().anyMatch(peer -> peer.hasSaid(LaneHello.Copy.FORGOTTEN))
        || LaneConfiguration.isMajority(
            holders.usual(),
            node ->
                node == holders.self
                    ? own == LaneHello.Copy.UNREADABLE
                    : holders.peer(node).hasSaid(LaneHello.Copy.UNREADABLE));
  }

  /** With those that would hold the lane if its home failed now, or this node did. */
  Stream<Integer> presentAndNextHolders() {
    return Stream.of(everyLead(), placedWithout(holders.lane), placedWithout(holders.self))
        .flatMap(nodes -> nodes)
        .filter(host.layout()::isMember);
  }

  private Stream<Integer> placedWithout(int absent) {
    Availability now = shared.available();
    return holders
        .placed(
            Availability.of(
                node -> node != absent && now.isAvailable(node) && !now.givesUp(node, holders.lane),
                now::hasRoomToStandIn))
        .stream();
  }

  private Stream<Integer> everyLead() {
    return Stream.concat(holders.configuration().voters().stream(), likelyHolders().stream());
  }

  private List<Integer> likelyHolders() {
    List<Integer> standIns = holders.self == holders.lane ? holders.firstStandIns() : List.of();
    return Stream.of(holders.usual(), holders.placed(shared.available()), standIns)
        .flatMap(List::stream)
        .toList();
  }

  private void ask(Stream<Integer> nodes, long periodMicros) {
    nodes
        .filter(node -> node != holders.self && host.layout().isMember(node))
        .map(holders::peer)
        .filter(peer -> peer.sinceOwnHelloMicros() >= periodMicros)
        .forEach(peer -> peer.sendHello(LaneMessageHeader.Kind.HELLO));
  }

  private boolean hasAnswered(int node) {
    return node == holders.self
        || holders.hasInformed(holders.peer(node))
        || (holders.peer(node).answeredHello() && foundsAgain());
  }

  private boolean isAway(int node) {
    return holders.peer(node).silenceMicros() > host.layout().settings().awayAfterMicros();
  }
}
