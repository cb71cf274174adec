package io.tidemark.node;

import io.tidemark.cluster.ChangeOutcome;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.MemberState;
import io.tidemark.gossip.FailureDetector;
import io.tidemark.host.Host;
import io.tidemark.host.Timing;
import io.tidemark.lane.fenced.LaneConfiguration;
import io.tidemark.survey.ClusterSurvey;
import io.tidemark.survey.PeerStatus;
import io.tidemark.survey.ReplicaStatus;
import io.tidemark.time.Micros;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finishes the changes that operators begin. It activates a joining node once its lane runs,
 * retires a leaving node once its lane is closed and no copy depends on it any more, and ends a
 * move once every lane and partition has arrived.
 *
 * <p>To save messages, only the first active node that is up asks the others how far they are, and
 * a few more join in if that takes long, since it may not get every answer. It is not in charge: if
 * two do so at once, the change log rejects the second proposal.
 */
final class MemberChangeDriver {

  /** Each activation makes feeds follow new rows, so joiners that are ready wait for the rest. */
  private static final int ROUNDS_TO_WAIT_FOR_JOINERS = 3;

  private static final int ROUNDS_BEFORE_ANOTHER_ASKS = 4;
  private static final int MAX_ASKERS = 5;

  private final Host host;
  private final FailureDetector failureDetector;
  private final ClusterSurvey survey;
  private final BiConsumer<MemberChange, Consumer<ChangeOutcome>> proposer;

  private final long periodMicros;
  private int joinersRunning;
  private int roundsWithoutNewJoiner;
  private boolean proposing;
  private long roundsUnfinished;

  /** The voters of the joining nodes' lanes, as those nodes have last reported them. */
  private List<Integer> reportedHolders = List.of();

  MemberChangeDriver(
      Host host,
      FailureDetector failureDetector,
      ClusterSurvey survey,
      BiConsumer<MemberChange, Consumer<ChangeOutcome>> proposer) {
    this.host = host;
    this.failureDetector = failureDetector;
    this.survey = survey;
    this.proposer = proposer;
    periodMicros = host.layout().settings().paced(Timing.REFRESH_MICROS);
    host.loop().every(periodMicros, this::step);
  }

  private void step() {
    Layout layout = host.layout();
    int[] joining = layout.nodes(MemberState.JOINING);
    int[] leaving = layout.nodes(MemberState.LEAVING);
    boolean copiesMove = leaving.length > 0 || layout.movingFrom().isPresent();
    roundsUnfinished = joining.length > 0 || copiesMove ? roundsUnfinished + 1 : 0;
    if (roundsUnfinished > 0 && isAmongFirstUp(layout) && !proposing) {
      int[] asked = copiesMove ? layout.members() : withTheirHolders(layout, joining);
      survey.ask(asked, periodMicros, seen -> judge(layout, seen));
    }
  }

  private int[] withTheirHolders(Layout layout, int[] joining) {
    return IntStream.concat(
            IntStream.of(joining).flatMap(node -> IntStream.of(layout.holders(node))),
            reportedHolders.stream().mapToInt(node -> node))
        .filter(layout::isMember)
        .distinct()
        .toArray();
  }

  /** An answer counts only if both nodes have the layout under which it was asked for. */
  private void judge(Layout layout, Collection<PeerStatus> seen) {
    if (layout.version() == host.layout().version() && !proposing) {
      Map<Integer, ReplicaStatus> reports =
          seen.stream()
              .filter(one -> one.copies().layoutVersion() == layout.version())
              .collect(Collectors.toMap(PeerStatus::node, PeerStatus::copies));
      activate(layout, reports);
      retire(layout, reports);
      if (!proposing && layout.movingFrom().isPresent() && hasMoved(layout, reports)) {
        propose(new MemberChange.Settle(layout.version()));
      }
    }
  }

  private boolean isAmongFirstUp(Layout layout) {
    return IntStream.of(layout.nodes(MemberState.ACTIVE))
        .filter(failureDetector::isAvailable)
        .limit(Math.min(MAX_ASKERS, 1 + roundsUnfinished / ROUNDS_BEFORE_ANOTHER_ASKS))
        .anyMatch(node -> node == host.self());
  }

  private void activate(Layout layout, Map<Integer, ReplicaStatus> reports) {
    int[] joining = layout.nodes(MemberState.JOINING);
    reportedHolders =
        IntStream.of(joining)
            .boxed()
            .flatMap(node -> configurationAtHome(node, reports).voters().stream())
            .toList();
    List<Integer> running =
        IntStream.of(joining).filter(node -> runsOwnLane(layout, node, reports)).boxed().toList();
    roundsWithoutNewJoiner = running.size() > joinersRunning ? 0 : roundsWithoutNewJoiner + 1;
    joinersRunning = running.size();
    if (!running.isEmpty()
        && (running.size() == joining.length
            || roundsWithoutNewJoiner >= ROUNDS_TO_WAIT_FOR_JOINERS)) {
      List<Integer> reliedOn =
          running.stream()
              .flatMap(node -> stayingVoters(layout, node, reports).stream())
              .distinct()
              .toList();
      propose(new MemberChange.Activate(running, reliedOn));
    }
  }

  /**
   * A leader that has slept still says that it leads, so most holders must speak for themselves.
   * During a change of holders, one failure may be enough to stop the lane.
   */
  private static boolean runsOwnLane(Layout layout, int node, Map<Integer, ReplicaStatus> reports) {
    LaneConfiguration configuration = configurationAtHome(node, reports);
    return copyOf(node, node, reports)
            .anyMatch(copy -> copy.leads() && copy.frontierMicros() > Micros.BEGINNING)
        && configuration.next().isEmpty()
        && configuration.isQuorum(stayingVoters(layout, node, reports)::contains);
  }

  /** Those of a joining node's holders that say that they vote, and are not about to be removed. */
  private static List<Integer> stayingVoters(
      Layout layout, int lane, Map<Integer, ReplicaStatus> reports) {
    return configurationAtHome(lane, reports).voters().stream()
        .filter(node -> layout.state(node).compareTo(MemberState.LEAVING) < 0)
        .filter(node -> copyOf(lane, node, reports).anyMatch(ReplicaStatus.HeldLane::votes))
        .toList();
  }

  private static LaneConfiguration configurationAtHome(
      int lane, Map<Integer, ReplicaStatus> reports) {
    ReplicaStatus report = reports.get(lane);
    return report == null
        ? LaneConfiguration.NONE
        : report.copyOf(lane).membership().configuration();
  }

  private static Stream<ReplicaStatus.HeldLane> copyOf(
      int lane, int node, Map<Integer, ReplicaStatus> reports) {
    return Stream.ofNullable(reports.get(node))
        .flatMap(report -> report.lanes().stream())
        .filter(copy -> copy.lane() == lane);
  }

  /**
   * Every active node that is well must be whole. So that one which is down or impaired does not
   * block a removal for ever, it is enough that most copies of each lane and partition are on
   * those.
   */
  private void retire(Layout layout, Map<Integer, ReplicaStatus> reports) {
    IntPredicate isWhole =
        node -> reports.containsKey(node) && reports.get(node).missing().isEmpty();
    boolean safe =
        IntStream.of(layout.nodes(MemberState.ACTIVE))
                .allMatch(
                    node ->
                        isWhole.test(node)
                            || failureDetector.isAway(node)
                            || failureDetector.isImpaired(node))
            && IntStream.range(0, layout.cluster().size())
                .filter(lane -> layout.countedFrom(lane) != Micros.NEVER)
                .allMatch(lane -> isMajority(layout.holders(lane), isWhole))
            && IntStream.range(0, layout.partitions())
                .allMatch(partition -> isMajority(layout.owners(partition), isWhole))
            && IntStream.of(layout.nodes(MemberState.JOINING))
                .noneMatch(joiner -> mayNeedLeavingHolders(layout, joiner, reports));
    IntList leaving = IntList.of(layout.nodes(MemberState.LEAVING));
    Map<Integer, MemberChange.ClosedLane> closed = new TreeMap<>();
    for (ReplicaStatus report : reports.values()) {
      for (ReplicaStatus.HeldLane copy : report.lanes()) {
        if (leaving.contains(copy.lane()) && copy.frontierMicros() == Micros.NEVER) {
          closed.put(copy.lane(), new MemberChange.ClosedLane(copy.lane(), copy.reachMicros()));
        }
      }
    }
    if (safe && !closed.isEmpty()) {
      propose(new MemberChange.Retire(List.copyOf(closed.values())));
    }
  }

  /**
   * A joining node's lane has no events, but it still needs most of its voters to move to others. A
   * node that is away can't help with that, and is not waited for.
   */
  private boolean mayNeedLeavingHolders(
      Layout layout, int joiner, Map<Integer, ReplicaStatus> reports) {
    if (!reports.containsKey(joiner)) {
      return !failureDetector.isAway(joiner);
    }
    List<Integer> going =
        copyOf(joiner, joiner, reports)
            .flatMap(copy -> copy.holders().stream())
            .filter(node -> node < layout.cluster().size())
            .filter(node -> layout.state(node).compareTo(MemberState.LEAVING) >= 0)
            .toList();
    return going.size() > layout.holdersPerLane() / 2
        && going.stream().anyMatch(node -> layout.isMember(node) && !failureDetector.isAway(node));
  }

  /**
   * Whether each open lane and each partition works on the nodes that the layout names. One that is
   * down or impaired has a stand-in, as at any other time. History may still be on its way.
   */
  private boolean hasMoved(Layout layout, Map<Integer, ReplicaStatus> reports) {
    IntPredicate isWell =
        node -> !failureDetector.isAway(node) && !failureDetector.isImpaired(node);
    IntPredicate hasAllItsWork =
        node ->
            reports.containsKey(node)
                && reports
                    .get(node)
                    .partitions()
                    .containsAll(IntList.of(layout.partitionsOf(node)));
    Map<Integer, List<Integer>> holders = new TreeMap<>();
    for (ReplicaStatus report : reports.values()) {
      report.lanes().stream()
          .filter(ReplicaStatus.HeldLane::leads)
          .forEach(copy -> holders.put(copy.lane(), copy.holders()));
    }
    int[] active = layout.nodes(MemberState.ACTIVE);
    return IntStream.of(active).filter(isWell).allMatch(hasAllItsWork)
        && IntStream.of(active)
            .allMatch(
                lane -> {
                  List<Integer> present = holders.getOrDefault(lane, List.of());
                  return present.size() == layout.holdersPerLane()
                      && IntStream.of(layout.holders(lane))
                          .filter(isWell)
                          .allMatch(present::contains);
                });
  }

  private static boolean isMajority(int[] nodes, IntPredicate test) {
    return 2 * IntStream.of(nodes).filter(test).count() > nodes.length;
  }

  private void propose(MemberChange change) {
    proposing = true;
    proposer.accept(change, outcome -> proposing = false);
  }
}
