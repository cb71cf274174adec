package io.tidemark.diagnosis;

import io.tidemark.cluster.Layout;
import io.tidemark.cluster.MemberState;
import io.tidemark.history.Ranges;
import io.tidemark.host.LinkHealth.DialFailure;
import io.tidemark.lane.MissingEntries;
import io.tidemark.lane.fenced.StoredLane;
import io.tidemark.node.Redundancy;
import io.tidemark.survey.PeerStatus;
import io.tidemark.survey.Symptom;
import io.tidemark.survey.Symptom.Kind;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One survey, and the questions that the rules put to it. Lists of nodes are in their order. */
final class Evidence {
  private static final int MAX_NAMES = 5;

  final Layout layout;
  final int self;
  final Redundancy redundancy;
  private final Map<Integer, PeerStatus> seen = new TreeMap<>();

  Evidence(Layout layout, int self, Collection<PeerStatus> survey) {
    this.layout = layout;
    this.self = self;
    redundancy = new Redundancy(layout, survey);
    survey.stream().filter(one -> layout.isMember(one.node())).forEach(s -> seen.put(s.node(), s));
  }

  boolean answered(int node) {
    return seen.containsKey(node);
  }

  List<Integer> answering(Predicate<PeerStatus> test) {
    return seen.values().stream().filter(test).map(PeerStatus::node).toList();
  }

  /** The members that finals may wait for, and that did not answer. */
  List<Integer> silent() {
    return IntStream.of(layout.members())
        .filter(node -> !answered(node) && layout.state(node) != MemberState.JOINING)
        .boxed()
        .toList();
  }

  boolean hearsMinority() {
    return seen.size() < silent().size();
  }

  boolean isStalled() {
    return !redundancy.stalls().isEmpty() || latePartitions() > 0;
  }

  /** How many partitions have no owner that gives their finals on time. */
  int latePartitions() {
    Set<Integer> punctual = new HashSet<>();
    seen.forEach(
        (node, status) -> {
          Set<Integer> own = new HashSet<>(status.copies().partitions());
          symptoms(node, Kind.FINALS_LATE).forEach(late -> late.nodes().forEach(own::remove));
          punctual.addAll(own);
        });
    return layout.partitions() - punctual.size();
  }

  List<Integer> with(Kind kind) {
    return answering(one -> one.copies().has(kind));
  }

  Stream<Symptom> symptoms(int node, Kind kind) {
    return Stream.ofNullable(seen.get(node))
        .flatMap(one -> one.copies().symptoms().stream())
        .filter(symptom -> symptom.kind() == kind);
  }

  Symptom symptom(int node, Kind kind) {
    return symptoms(node, kind).findFirst().orElseThrow();
  }

  /** What that node says, after its name. */
  String quote(int node, Kind kind) {
    return name(node) + ": " + symptom(node, kind).text();
  }

  /** The same, from the first node that speaks of each node or lane. */
  String quoteAboutEach(Kind kind) {
    Map<List<Integer>, String> quotes = new LinkedHashMap<>();
    for (int node : with(kind)) {
      symptoms(node, kind)
          .forEach(one -> quotes.putIfAbsent(one.nodes(), name(node) + ": " + one.text()));
    }
    return String.join(" ", quotes.values());
  }

  /** The nodes or lanes that any symptom of that kind names. */
  List<Integer> namedBy(Kind kind) {
    return known(with(kind).stream().flatMap(node -> symptoms(node, kind)));
  }

  /** The peers to which that node has lately failed to connect in that way. */
  List<Integer> failedDials(int node, DialFailure how) {
    return known(symptoms(node, Kind.DIAL_FAILED).filter(one -> one.subject().equals(how.name())));
  }

  /** The same, of any node. */
  List<Integer> failedDials(DialFailure how) {
    return seen.keySet().stream()
        .flatMap(node -> failedDials(node, how).stream())
        .distinct()
        .sorted()
        .toList();
  }

  /** A peer may know of nodes that have joined since this layout. */
  private List<Integer> known(Stream<Symptom> symptoms) {
    return symptoms
        .flatMap(symptom -> symptom.nodes().stream())
        .filter(node -> node < layout.cluster().size())
        .distinct()
        .sorted()
        .toList();
  }

  /** Whether that node answered, and its disk has all that it ever acknowledged of the lane. */
  boolean vouchesFor(int node, int lane) {
    return copiesOn(node).anyMatch(copy -> copy.lane() == lane && !copy.blank())
        && !lacksWhatNoneHas(node, lane);
  }

  /** Whether damage has taken entries from that node's log, and no node that answered has them. */
  boolean lacksWhatNoneHas(int node, int lane) {
    return copiesOn(node)
        .filter(copy -> copy.lane() == lane && !copy.last().covers(copy.setAside()))
        .anyMatch(damaged -> copiesOf(lane).allMatch(other -> damaged.last().covers(other.last())));
  }

  /** Whether some older entries of a lane that this node holds are on no node that answered. */
  boolean hasGapThatNoneFills(int node) {
    return copiesOn(node)
        .anyMatch(
            copy ->
                !copiesOf(copy.lane())
                    .map(StoredLane::present)
                    .reduce(MissingEntries.ranges(copy.missing()), Ranges::without)
                    .isEmpty());
  }

  /**
   * The nodes that lack older entries which no waiting brings back. It is empty while a silent node
   * or a failing store may have those, and in a stall, which has to be ended first.
   */
  List<Integer> withLostHistory() {
    return silent().isEmpty() && with(Kind.COLD_STORE).isEmpty() && !isStalled()
        ? with(Kind.HISTORY_LOST).stream().filter(this::hasGapThatNoneFills).toList()
        : List.of();
  }

  private Stream<StoredLane> copiesOn(int node) {
    return Stream.ofNullable(seen.get(node))
        .flatMap(one -> one.copies().holdings().lanes().stream());
  }

  private Stream<StoredLane> copiesOf(int lane) {
    return seen.keySet().stream().flatMap(this::copiesOn).filter(copy -> copy.lane() == lane);
  }

  /** Whether that node says that it lacks older entries of the lane. It may vote all the same. */
  boolean hasGap(int node, int lane) {
    PeerStatus status = seen.get(node);
    // A node that has its data lacks only entries whose loss has been accepted.
    return status != null
        && !status.copies().hasItsData()
        && status.copies().holdings().lanes().stream()
            .anyMatch(copy -> copy.lane() == lane && !copy.missing().isEmpty());
  }

  String name(int node) {
    return layout.cluster().name(node);
  }

  List<String> names(List<Integer> nodes) {
    return nodes.stream().map(this::name).toList();
  }

  /** A few of their names. In a long list, a whole region stands for its nodes. */
  String some(List<Integer> nodes) {
    List<String> names =
        nodes.size() <= MAX_NAMES
            ? names(nodes)
            : nodes.stream().map(node -> nameOrRegion(node, nodes)).distinct().toList();
    if (names.size() <= MAX_NAMES) {
      return String.join(", ", names);
    }
    return "%s and %d more".formatted(some(nodes.subList(0, MAX_NAMES)), nodes.size() - MAX_NAMES);
  }

  private String nameOrRegion(int node, List<Integer> nodes) {
    int region = layout.cluster().region(node);
    int[] all = layout.nodesIn(region);
    return all.length > 1 && IntStream.of(all).allMatch(nodes::contains)
        ? "region " + layout.cluster().regions().names().get(region)
        : name(node);
  }
}
