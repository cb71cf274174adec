package io.tidemark.lane.fenced;

import io.tidemark.host.Host;
import io.tidemark.lane.Lane.Loss;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Acts on an operator's word that some nodes' disks are lost. Nobody waits for those nodes any
 * more. If the lane has no quorum without them, its survivors become its only holders, and take on
 * others in the usual way.
 */
final class ForcedChange {
  private static final Logger LOG = LoggerFactory.getLogger(ForcedChange.class);

  /** A node that answered this lately is running, whatever has become of its earlier disk. */
  private static final long RUNNING_MICROS = Micros.SECOND;

  /** An accepted loss covers what is lost now, and not what is lost later. */
  private static final long ACCEPTANCE_MICROS = 10 * Micros.SECOND;

  /** Every quorum of so few is all of them, so their election finds the best log. */
  private static final int UNANIMOUS = 2;

  private final Host host;
  private final Holders holders;
  private final Replica replica;
  private final AwakeClock clock;
  private Set<Integer> declared = Set.of();
  private long lossAcceptedUntil = Micros.BEGINNING;

  ForcedChange(Host host, Holders holders, Replica replica, AwakeClock clock) {
    this.host = host;
    this.holders = holders;
    this.replica = replica;
    this.clock = clock;
  }

  /** Whether going on without those nodes could lose committed entries. */
  boolean risksLossWithout(Set<Integer> nodes) {
    return (holders.isVoter() || isHeir(nodes))
        && risksLoss(node -> holders.isGone(node) || nodes.contains(node) && !isRunning(node));
  }

  void declareGone(Set<Integer> nodes, boolean acceptLoss) {
    declared = nodes;
    if (acceptLoss && risksLossWithout(nodes)) {
      lossAcceptedUntil = clock.now() + ACCEPTANCE_MICROS;
    }
    for (int node :
        holders.configuration().exists() ? holders.askedAtStart() : configuration().voters()) {
      if (nodes.contains(node) && !isRunning(node) && (holders.isVoter() || isHeir(nodes))) {
        LaneMembership membership = replica.membership();
        holders.adopt(membership.with(node, membership.incarnationOf(node).gone()));
      }
    }
  }

  /**
   * For a process that has heard from every voter that is not gone, and has looked in vain for a
   * leader. Returns the configuration that it should force, or {@code NONE}.
   */
  Configuration due() {
    if (!holders.isVoter() && !isHeir(declared)) {
      return Configuration.NONE;
    }
    Configuration configuration = configuration();
    boolean loses = risksLoss(holders::isGone);
    if (loses ? clock.now() >= lossAcceptedUntil : hasQuorum(holders::isGone)) {
      return Configuration.NONE;
    }
    List<Integer> survivors = survivors(holders::isGone);
    int first =
        Stream.of(survivors, configuration.voters(), holders.placed(n -> !declared.contains(n)))
            .flatMap(List::stream)
            .filter(node -> !holders.isGone(node))
            .findFirst()
            .orElse(-1);
    Stamp now = host.clock().read();
    if (first != holders.self || loses && now == null) {
      return Configuration.NONE;
    }
    lossAcceptedUntil = Micros.BEGINNING;
    return configuration.forcedTo(
        survivors.isEmpty() ? List.of(first) : survivors,
        loses ? acceptLoss(now) : configuration.loss());
  }

  private Loss acceptLoss(Stamp now) {
    long kept = replica.log.committed();
    // No promise was ahead of true time when it was made. The margin is for this node's clock.
    long resumeAt = now.latest() + 2 * host.layout().settings().maxUncertainty();
    LOG.warn(
        "Lane {} goes on without most of its disks. Events that it saved with an earliest from {} on may be lost. Its frontier resumes at {}.",
        host.layout().cluster().name(holders.lane),
        Math.max(0, replica.log.frontierAt(kept)),
        resumeAt);
    return new Loss(configuration().loss().count() + 1, kept, resumeAt);
  }

  /** Whether this node would have to go on with the lane, because every voter is gone. */
  private boolean isHeir(Set<Integer> gone) {
    return !gone.isEmpty()
        && gone.containsAll(configuration().voters())
        && holders.placed(node -> !gone.contains(node)).indexOf(holders.self) == 0;
  }

  private boolean risksLoss(IntPredicate gone) {
    if (!holders.configuration().exists()) {
      return configuration().voters().stream().allMatch(gone::test);
    }
    boolean majorityLost =
        configuration()
            .mayHaveLostEntries(node -> gone.test(node) || holders.isLost(node), holders.lane);
    return majorityLost && (holders.hasLived() || !hasQuorum(gone))
        || !hasQuorum(gone) && survivors(gone).size() > UNANIMOUS;
  }

  private boolean hasQuorum(IntPredicate gone) {
    return configuration().isQuorum(gone.negate());
  }

  private List<Integer> survivors(IntPredicate gone) {
    return configuration().voters().stream()
        .filter(node -> !gone.test(node) && !holders.isLost(node))
        .toList();
  }

  /** If no node that is left has heard of the lane, it was with its usual holders. */
  private Configuration configuration() {
    Configuration known = holders.configuration();
    return known.exists() ? known : Configuration.founding(holders.usual());
  }

  private boolean isRunning(int node) {
    return node == holders.self || holders.peer(node).sinceHeard() < RUNNING_MICROS;
  }
}
