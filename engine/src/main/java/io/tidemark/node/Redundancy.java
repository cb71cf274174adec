package io.tidemark.node;

import static java.util.Objects.requireNonNull;

import io.tidemark.clock.ClockVoters;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.MemberState;
import io.tidemark.cluster.Survival;
import io.tidemark.survey.PeerStatus;
import io.tidemark.survey.ReplicaStatus;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * What a survey says of the cluster's safety margin: which copies are missing, and which single
 * failure would now stall finals. A node that did not answer counts as down.
 *
 * <p>Finals need three things: a voting majority of every open lane's holders, one among them that
 * knows the time, and an owner of every partition. A node that starts learns the time from a
 * majority of the clocks' voting groups.
 */
public final class Redundancy {
  private final Layout layout;
  private final Map<Integer, PeerStatus> seen = new TreeMap<>();
  private final Map<Integer, Map<Integer, ReplicaStatus.HeldLane>> copiesByLane = new TreeMap<>();
  private final List<String> missingCopies = new ArrayList<>();
  private final List<String> stalls = new ArrayList<>();
  private final List<String> warnings = new ArrayList<>();
  private final SortedMap<Integer, List<String>> singlePoints = new TreeMap<>();
  private final Set<Integer> awaited = new TreeSet<>();
  private Survival survival = Survival.ANYTHING;

  public Redundancy(Layout layout, Collection<PeerStatus> peerStatuses) {
    this.layout = layout;
    for (PeerStatus one : peerStatuses) {
      if (layout.isMember(one.node())) {
        seen.put(one.node(), one);
        for (ReplicaStatus.HeldLane copy : one.copies().lanes()) {
          copiesByLane.computeIfAbsent(copy.lane(), lane -> new TreeMap<>()).put(one.node(), copy);
        }
      }
    }
    IntStream.of(layout.members()).filter(this::isAwaited).forEach(this::judgeLane);
    judgePartitions();
    judgeClocks();
    // A lane that is between two sets of holders lists both, and survives only what each does.
    layout
        .movingFrom()
        .ifPresent(old -> survival = survival.min(Survival.of(layout, seen::containsKey)));
    for (PeerStatus one : seen.values()) {
      one.copies().missing().forEach(what -> missingCopies.add(name(one.node()) + ": " + what));
    }
    for (int node : layout.nodes(MemberState.ACTIVE)) {
      if (!seen.containsKey(node)) {
        missingCopies.add(
            name(node) + " does not answer, so the history that it holds is a copy short.");
      }
    }
  }

  /** In words. Empty if every lane and partition has all its copies, and they are complete. */
  public List<String> missingCopies() {
    return missingCopies;
  }

  /** Why finals stand still already, in words; empty if nothing here stops them. */
  public List<String> stalls() {
    return stalls;
  }

  /** The holders that do not vote in some lane which has no majority without them. */
  public Set<Integer> awaited() {
    return awaited;
  }

  /** What an operator should know before restarting a node, in words. */
  public List<String> warnings() {
    return warnings;
  }

  /** The nodes whose failure alone would stall finals, each with the reasons. */
  public SortedMap<Integer, List<String>> singlePointsOfFailure() {
    return singlePoints;
  }

  /** What may fail now, on top of all that has. */
  public Survival survival() {
    return survival;
  }

  /** Finals wait for a lane from its activation until it is closed, also while its home leaves. */
  private boolean isAwaited(int lane) {
    return layout.countedFrom(lane) != Micros.NEVER
        && copiesByLane.getOrDefault(lane, Map.of()).values().stream()
            .noneMatch(copy -> copy.frontierMicros() == Micros.NEVER);
  }

  private void judgeLane(int lane) {
    List<Integer> holders = holders(lane);
    List<Integer> voters = holders.stream().filter(node -> votes(node, lane)).toList();
    if (voters.size() < layout.holdersPerLane()) {
      List<Integer> waiting =
          holders.stream().filter(node -> !voters.contains(node) && stores(node, lane)).toList();
      List<Integer> absent =
          holders.stream().filter(n -> !voters.contains(n) && !waiting.contains(n)).toList();
      missingCopies.add(
          "The lane of %s has %d of %d copies%s.%s"
              .formatted(
                  name(lane),
                  voters.size() + waiting.size(),
                  layout.holdersPerLane(),
                  absent.isEmpty() ? "" : ", and none on " + names(absent, " or "),
                  waiting.isEmpty()
                      ? ""
                      : " Those on %s do not vote yet: they are catching up, or wait for their disks or to hear from the other holders."
                          .formatted(names(waiting, " and "))));
    }
    if (voters.size() < majorityOf(holders.size())) {
      holders.stream().filter(node -> !voters.contains(node)).forEach(awaited::add);
    }
    judge(
        voters,
        majorityOf(holders.size()),
        "The lane of " + name(lane) + " has no majority.",
        "The lane of " + name(lane) + " would lose its majority.");
  }

  private void judgePartitions() {
    Map<Integer, List<Integer>> owners = new TreeMap<>();
    for (PeerStatus one : seen.values()) {
      for (int partition : one.copies().partitions()) {
        owners.computeIfAbsent(partition, key -> new ArrayList<>()).add(one.node());
      }
    }
    for (int partition = 0; partition < layout.partitions(); partition++) {
      List<Integer> computing = owners.getOrDefault(partition, List.of());
      if (computing.size() < layout.cluster().replicas()) {
        missingCopies.add(
            "Partition %d has %d of %d owners."
                .formatted(partition, computing.size(), layout.cluster().replicas()));
      }
      judge(
          computing,
          1,
          "Partition " + partition + " has no owner.",
          "Partition " + partition + " would have no owner until a spare has caught up.");
    }
  }

  private void judgeClocks() {
    ClockVoters voters = new ClockVoters(layout, goneForAll());
    List<List<Integer>> heard =
        IntStream.range(0, voters.count())
            .mapToObj(
                seat -> IntStream.of(voters.nodes(seat)).filter(seen::containsKey).boxed().toList())
            .filter(nodes -> !nodes.isEmpty())
            .toList();
    if (heard.size() < majorityOf(voters.count())) {
      String few =
          "Only %d of %d regions are there to agree on the time."
              .formatted(heard.size(), voters.count());
      if (IntStream.of(layout.nodes(MemberState.ACTIVE)).allMatch(this::knowsTheTime)) {
        warnings.add(few + " A node that restarts now could not check its clock.");
      } else {
        stalls.add(few);
      }
    } else if (heard.size() == majorityOf(voters.count())) {
      List<Integer> last = heard.stream().filter(n -> n.size() == 1).map(n -> n.get(0)).toList();
      if (!last.isEmpty()) {
        warnings.add(
            "Without %s, too few regions would be left for a starting node to check its clock."
                .formatted(names(last, " or ")));
      }
    }
  }

  /** Nodes that run carry the last agreement of the clocks forward. */
  private boolean knowsTheTime(int lane) {
    return copiesByLane.getOrDefault(lane, Map.of()).entrySet().stream()
        .anyMatch(
            copy ->
                copy.getValue().leads() || requireNonNull(seen.get(copy.getKey())).clockTrusted());
  }

  /** The absent nodes that every node that answered has been told are gone. */
  private Set<Integer> goneForAll() {
    return IntStream.of(layout.members())
        .filter(node -> !seen.containsKey(node))
        .filter(node -> seen.values().stream().allMatch(one -> one.gone().contains(node)))
        .boxed()
        .collect(Collectors.toSet());
  }

  private void judge(List<Integer> working, int needed, String stall, String risk) {
    int[] nodes = working.stream().mapToInt(node -> node).toArray();
    survival = survival.min(Survival.of(layout.cluster(), nodes, needed));
    if (working.size() < needed) {
      stalls.add(stall);
    } else if (working.size() == needed) {
      working.forEach(node -> addSinglePoint(node, risk));
    }
  }

  private void addSinglePoint(int node, String risk) {
    singlePoints.computeIfAbsent(node, key -> new ArrayList<>()).add(risk);
  }

  /**
   * Holders may disagree for a moment, and a former one for longer, so the best-supported set
   * counts.
   */
  public List<Integer> holders(int lane) {
    Map<Integer, ReplicaStatus.HeldLane> copies = copiesByLane.getOrDefault(lane, Map.of());
    ToLongFunction<List<Integer>> support =
        holders ->
            holders.stream()
                .filter(
                    node ->
                        votes(node, lane)
                            && requireNonNull(copies.get(node)).holders().equals(holders))
                .count();
    return copies.values().stream()
        .map(ReplicaStatus.HeldLane::holders)
        .filter(holders -> !holders.isEmpty() && Collections.max(holders) < layout.cluster().size())
        .max(Comparator.comparingLong(support))
        .orElseGet(() -> IntStream.of(layout.holders(lane)).boxed().toList());
  }

  private boolean votes(int node, int lane) {
    ReplicaStatus.HeldLane copy = copiesByLane.getOrDefault(lane, Map.of()).get(node);
    return copy != null && copy.votes();
  }

  private boolean stores(int node, int lane) {
    PeerStatus status = seen.get(node);
    return status != null && status.copies().stored().stream().anyMatch(one -> one.lane() == lane);
  }

  private static int majorityOf(int count) {
    return count / 2 + 1;
  }

  private String names(List<Integer> nodes, String between) {
    return nodes.stream().map(this::name).collect(Collectors.joining(between));
  }

  private String name(int node) {
    return layout.cluster().name(node);
  }
}
