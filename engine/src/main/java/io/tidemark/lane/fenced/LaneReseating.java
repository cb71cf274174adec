package io.tidemark.lane.fenced;

import io.tidemark.cluster.Layout;
import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.MemberState;
import io.tidemark.cluster.Proposal;
import io.tidemark.history.Ranges;
import io.tidemark.host.Host;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives this node's own lane new holders, if most of the old ones were removed before the node was
 * activated. Whoever saves an event in the lane knows of the activation, and so listens to none of
 * them. The lane has therefore confirmed no event.
 *
 * <p>It has committed entries without events, though, and no member's copy can be cut. So it goes
 * on from the best copy of all members. This is step 22 of {@code docs/internals/lane-protocol.md}.
 */
public final class LaneReseating {
  private static final Logger LOG = LoggerFactory.getLogger(LaneReseating.class);
  private static final int MAX_NAMES = 3;

  /** What one member has said in a survey, of its layout and of this lane. */
  public record Answer(
      int node, int layoutVersion, int savedLayoutVersion, boolean leads, StoredLane copy) {}

  /** The change that left a configuration without a quorum, and the layout's version after it. */
  private record Removal(int version, long timeMicros) {}

  private final FencedLane home;
  private final Host host;
  private String obstacle = "The lane is about to get new ones.";

  LaneReseating(FencedLane home) {
    this.home = home;
    host = home.shared.host();
  }

  public boolean isDue() {
    return fatalRemoval().isPresent();
  }

  /** What the lane waits for, in words for an operator. */
  Optional<String> blocker() {
    return fatalRemoval()
        .map(removal -> "Most holders of its lane were removed before it had joined. " + obstacle);
  }

  /** Takes the answers to one survey of all members, and reseats the lane if they allow that. */
  public void take(Collection<Answer> answers) {
    for (Answer answer : answers) {
      learn(answer.copy().membership().configuration());
    }
    fatalRemoval().ifPresent(removal -> reseat(removal, settledCopies(answers, removal)));
  }

  /**
   * The copies that no removed node can add to, even after a crash. A leader may still act on what
   * those nodes have told it, and a later layout may have the activation.
   */
  private Map<Integer, StoredLane> settledCopies(Collection<Answer> answers, Removal removal) {
    Map<Integer, StoredLane> copies = new TreeMap<>();
    for (Answer answer : answers) {
      if (answer.savedLayoutVersion() >= removal.version()
          && answer.layoutVersion() <= host.layout().version()
          && !answer.leads()) {
        copies.put(answer.node(), answer.copy());
      }
    }
    return copies;
  }

  private void reseat(Removal removal, Map<Integer, StoredLane> copies) {
    Layout layout = host.layout();
    List<Integer> awaited = awaited(copies.keySet());
    if (!awaited.isEmpty()) {
      obstacle =
          "The lane gets new ones once every member has said what it has of it. Start %s."
              .formatted(names(awaited.stream().limit(MAX_NAMES)));
      return;
    }
    List<Integer> next = home.holders.placed(copies::containsKey);
    Optional<Integer> witness = bestOfOthers(copies, next);
    Optional<Integer> current =
        Stream.concat(Stream.of(host.self()), witness.stream())
            .filter(node -> !copyOn(node, copies).blank())
            .findFirst();
    if (witness.isEmpty() || current.isEmpty() || hasLostEntries(copies.values())) {
      obstacle =
          layout.state(home.id()) == MemberState.JOINING
              ? "It has saved no event, but entries of the lane are lost too. Remove this node, and add another."
              : "Entries of the lane are lost too. Run 'tidemark recover'.";
    } else if (next.size() == layout.holdersPerLane()) {
      LOG.warn(
          "Most holders of lane {} were removed while it had no events. It goes on with {}.",
          home.name(),
          names(next.stream()));
      long term = Terms.next(highestTerm(removal, copies.values()), current.get(), home.id());
      learn(home.holders.configuration().reseated(term, List.of(host.self(), witness.get()), next));
      // Nobody leads in that term, so any leader outranks what another process of this node chose.
      home.fenceFor(current.get());
      home.settle();
    }
  }

  /**
   * A joining node holds no other lane. One that is declared gone may still come back with its
   * copy, which nothing would cut.
   */
  private List<Integer> awaited(Set<Integer> heard) {
    return IntStream.of(host.layout().members())
        .filter(node -> !heard.contains(node))
        .filter(node -> node == host.self() || host.layout().state(node) != MemberState.JOINING)
        .boxed()
        .toList();
  }

  private Optional<Integer> bestOfOthers(Map<Integer, StoredLane> copies, List<Integer> next) {
    LogPosition best =
        copies.keySet().stream()
            .filter(node -> node != host.self())
            .map(node -> copyOn(node, copies).last())
            .reduce(LogPosition.START, LogPosition::max);
    return copies.keySet().stream()
        .filter(node -> node != host.self() && copyOn(node, copies).last().covers(best))
        .min(
            Comparator.comparing((Integer node) -> copyOn(node, copies).blank())
                .thenComparing(node -> !next.contains(node)));
  }

  /**
   * Whether some entry is on no disk, or the lane may have been reseated before and have saved
   * events that these disks have forgotten.
   */
  private boolean hasLostEntries(Collection<StoredLane> copies) {
    Layout layout = host.layout();
    long committed = copies.stream().mapToLong(StoredLane::committed).max().orElse(0);
    Ranges present = copies.stream().map(StoredLane::present).reduce(Ranges.NONE, Ranges::with);
    return !Ranges.of(0, committed).without(present).isEmpty()
        || (layout.state(home.id()) != MemberState.JOINING && home.replica.state().blank())
        || home.shared.archivedBeforeMicros().getAsLong() > layout.countedFrom(home.id());
  }

  /** Terms that only a removed or a lost disk has seen are below that of the removal's time. */
  private long highestTerm(Removal removal, Collection<StoredLane> copies) {
    return copies.stream()
        .mapToLong(StoredLane::term)
        .reduce(Math.max(home.term(), Terms.baseAt(removal.timeMicros())), Math::max);
  }

  private Optional<Removal> fatalRemoval() {
    Layout layout = host.layout();
    LaneConfiguration configuration = home.holders.configuration();
    if (!configuration.exists()
        || home.isAheadOfLayout()
        || configuration.isQuorum(layout::isMember)) {
      return Optional.empty();
    }
    Set<Integer> removed = new HashSet<>();
    int version = 0;
    for (Proposal accepted : layout.history()) {
      version++;
      if (accepted.change() instanceof MemberChange.Activate activate
          && activate.nodes().contains(home.id())) {
        break;
      } else if (accepted.change() instanceof MemberChange.Retire retire) {
        retire.lanes().forEach(closed -> removed.add(closed.lane()));
        if (home.id() >= layout.founding().size()
            && !configuration.isQuorum(node -> !removed.contains(node))) {
          return Optional.of(new Removal(version, accepted.timeMicros()));
        }
      }
    }
    return Optional.empty();
  }

  private StoredLane copyOn(int node, Map<Integer, StoredLane> copies) {
    return copies.getOrDefault(node, StoredLane.empty(home.id(), LaneMembership.NONE));
  }

  private void learn(LaneConfiguration configuration) {
    home.inbox.learn(LaneMembership.NONE.with(configuration));
  }

  private String names(Stream<Integer> nodes) {
    return nodes.map(host.layout().cluster()::name).collect(Collectors.joining(", "));
  }
}
