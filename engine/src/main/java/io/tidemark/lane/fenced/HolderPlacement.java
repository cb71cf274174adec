package io.tidemark.lane.fenced;

import io.tidemark.cluster.Availability;
import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Survival;
import io.tidemark.host.Counter;
import io.tidemark.host.Host;
import io.tidemark.host.Timing;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which nodes a leader should have as holders: those that the layout gives, with stand-ins
 * for any that are away, stopping or impaired. Safety does not depend on anything here.
 *
 * <p>A lane never has fewer holders than usual. One that is away keeps its seat until its successor
 * has caught up, and the two are then swapped in one change.
 */
final class HolderPlacement {
  private static final Logger LOG = LoggerFactory.getLogger(HolderPlacement.class);

  private final Host host;
  private final LaneHolders holders;
  private final ElectionTimeouts timeouts;
  private final Availability available;

  HolderPlacement(
      Host host, LaneHolders holders, ElectionTimeouts timeouts, Availability available) {
    this.host = host;
    this.holders = holders;
    this.timeouts = timeouts;
    this.available = available;
  }

  /** While {@code windowEndIsNear}, only a holder that is absent is replaced. */
  void select(LaneLeader leader, boolean windowEndIsNear) {
    LaneConfiguration configuration = holders.configuration();
    List<Integer> usual = holders.usual();
    if (configuration.isJoint() || !holders.isVoter()) {
      return;
    }
    if (configuration.holders().equals(usual) && usual.stream().noneMatch(this::needsStandIn)) {
      leader.setLearners(List.of());
      return;
    }
    IntPredicate trusted = available::isAvailable;
    // The failure detector distrusts a node that flaps, but such a holder is better than none.
    IntPredicate eligible = place(trusted).size() < usual.size() ? node -> true : trusted;
    List<Integer> wanted = place(node -> eligible.test(node) && !ignoresInvitations(node));
    leader.setLearners(
        Stream.concat(wanted.stream(), place(eligible).stream())
            .filter(node -> !configuration.hasVoter(node))
            .distinct()
            .toList());
    List<Integer> next = nextHolders(leader, wanted, usual.size());
    // The order is only a preference, and is put right only once the usual holders are back.
    boolean differs =
        next.equals(usual)
            ? !next.equals(configuration.holders())
            : !Set.copyOf(next).equals(Set.copyOf(configuration.holders()));
    boolean canWait = windowEndIsNear && configuration.holders().stream().noneMatch(this::isAbsent);
    if (differs
        && !canWait
        && !weakens(configuration.holders(), next, wanted)
        && LaneConfiguration.isMajority(next, this::isInTouch)
        && leader.isSettled()) {
      LOG.info(
          "Lane {} changes its holders from {} to {}.",
          host.layout().cluster().name(holders.lane),
          names(configuration.holders()),
          names(next));
      host.counters().add(Counter.LANE_HOLDER_CHANGES, 1);
      leader.changeTo(next);
    }
  }

  /**
   * The wanted nodes that are ready, and then as many of the other holders as there is room for. A
   * node in its slow start may put off taking a seat, unless a holder has to be replaced.
   */
  private List<Integer> nextHolders(LaneLeader leader, List<Integer> wanted, int places) {
    List<Integer> present = holders.configuration().holders();
    List<Integer> next = new ArrayList<>(wanted);
    next.removeIf(node -> !present.contains(node) && (isAbsent(node) || !leader.keepsUp(node)));
    if (present.stream().noneMatch(this::needsStandIn)) {
      next.removeIf(
          node -> !present.contains(node) && holders.peer(node).current().is(HolderReport.DEFERS));
    }
    Cluster cluster = host.layout().cluster();
    List<Integer> regions = next.stream().map(cluster::region).toList();
    // A holder stays on in the place of a wanted node of its region that is not ready.
    List<Integer> wantedRegions = wanted.stream().map(cluster::region).toList();
    ToIntFunction<Integer> place =
        node -> {
          int index =
              wanted.contains(node)
                  ? wanted.indexOf(node)
                  : wantedRegions.indexOf(cluster.region(node));
          return index < 0 ? wanted.size() : index;
        };
    present.stream()
        .filter(node -> !wanted.contains(node))
        .sorted(
            Comparator.comparing(this::isAbsent)
                .thenComparing(this::asksToBeReplaced)
                .thenComparing(node -> regions.contains(cluster.region(node)))
                .thenComparingInt(place))
        .limit(Math.max(0, places - next.size()))
        .forEach(next::add);
    return next.stream().sorted(Comparator.comparingInt(place)).toList();
  }

  /**
   * Whether a step on the way to the wanted holders would outlive less than either end does. Three
   * holders outlive a region, and so do five with two at home, but not the four in between.
   */
  private boolean weakens(List<Integer> present, List<Integer> next, List<Integer> wanted) {
    Survival least = survival(present).min(survival(wanted));
    return present.stream().noneMatch(this::needsStandIn)
        && !survival(next).min(least).equals(least);
  }

  private Survival survival(List<Integer> nodes) {
    int[] all = nodes.stream().mapToInt(node -> node).toArray();
    return Survival.of(host.layout().cluster(), all, all.length / 2 + 1);
  }

  /** The leader's own contact with a holder is better evidence than the failure detector's. */
  private List<Integer> place(IntPredicate eligible) {
    return holders.placed(
        Availability.of(
            node ->
                !asksToBeReplaced(node)
                    && (holders.configuration().hasVoter(node)
                        ? !isAbsent(node)
                        : eligible.test(node)),
            node -> holders.configuration().hasVoter(node) || available.hasRoomToStandIn(node)));
  }

  private boolean needsStandIn(int holder) {
    return isAbsent(holder) || asksToBeReplaced(holder);
  }

  /**
   * Such a node is replaced while it still votes, so that no commit waits longer. A leader first
   * hands the lane over, and is then replaced by its successor.
   */
  private boolean asksToBeReplaced(int node) {
    return node != holders.self && (isStopping(node) || available.givesUp(node, holders.lane));
  }

  private boolean isStopping(int node) {
    LanePeer peer = holders.peer(node);
    return peer.current().is(HolderReport.STOPPING)
        && peer.sinceHeardMicros() < host.layout().settings().awayAfterMicros();
  }

  private boolean isAbsent(int holder) {
    return holders.isGone(holder)
        || !host.layout().isMember(holder)
        || absenceMicros(holder) > host.layout().settings().awayAfterMicros();
  }

  /**
   * How much longer a holder has been silent than a quorum takes to answer. A leader that is itself
   * slow or cut off hears everyone late, and must not swap out the holders that could replace it.
   */
  private long absenceMicros(int holder) {
    long quorumSilence = -holders.configuration().reachedByQuorum(node -> -silenceMicros(node));
    return silenceMicros(holder) - quorumSilence - holders.delayMicros();
  }

  private long silenceMicros(int node) {
    return node == holders.self ? 0 : holders.peer(node).silenceMicros();
  }

  private boolean ignoresInvitations(int node) {
    return holders.peer(node).unansweredForMicros() > Timing.SILENCE_MICROS;
  }

  private boolean isInTouch(int node) {
    return node == holders.self
        || holders.peer(node).inTouch(timeouts.homeLagMicros(holders.peer(node)));
  }

  private List<String> names(List<Integer> nodes) {
    return nodes.stream().map(host.layout().cluster()::name).toList();
  }
}
