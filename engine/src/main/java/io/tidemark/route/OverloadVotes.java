package io.tidemark.route;

import io.tidemark.cluster.Layout;
import io.tidemark.cluster.PartitionSet;
import io.tidemark.gossip.FailureDetector;
import io.tidemark.host.Host;
import io.tidemark.host.Timing;
import io.tidemark.time.Micros;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The first step of back-pressure. One slow owner must not slow the producers, since the others
 * give its finals. So an overloaded owner tells the partition's other owners, and asks its relays
 * for back-pressure only once most of them have said the same. No relay could count them, as each
 * hub has its own.
 */
final class OverloadVotes {
  private record Voter(int node, PartitionSet partitions) {}

  private final Host host;
  private final FailureDetector failureDetector;
  private final Map<Voter, Long> heardAt = new HashMap<>();

  OverloadVotes(Host host, FailureDetector failureDetector) {
    this.host = host;
    this.failureDetector = failureDetector;
  }

  void receive(int from, PartitionSet partitions, boolean overloaded) {
    heardAt.put(
        new Voter(from, partitions), overloaded ? host.loop().nowMicros() : Micros.BEGINNING);
    forgetLapsed();
  }

  private void forgetLapsed() {
    heardAt.values().removeIf(at -> host.loop().nowMicros() - at >= BackpressureSignal.LIFE_MICROS);
  }

  /**
   * Whether most of a partition's owners are overloaded, if this node is. Nodes in their slow start
   * are expected to be, so most of the other nodes that compute the partition must be too.
   */
  private boolean needsBackpressure(int partition) {
    Layout layout = host.layout();
    Set<Integer> overloaded = new HashSet<>(Set.of(host.self()));
    heardAt.keySet().stream()
        .filter(voter -> voter.partitions.contains(partition))
        .forEach(voter -> overloaded.add(voter.node));
    if (overloaded.size() <= layout.cluster().replicas() / 2) {
      return false;
    }
    long warmAndOverloaded =
        overloaded.stream().filter(node -> !failureDetector.isStarting(node)).count();
    long warmAndWell =
        IntStream.of(layout.owners(partition, failureDetector))
            .filter(node -> !failureDetector.isStarting(node) && !overloaded.contains(node))
            .count();
    return warmAndWell == 0 || warmAndOverloaded > warmAndWell;
  }

  /** This node's vote on some partitions that share their feeds. */
  final class Vote {
    private final PartitionSet partitions;
    private boolean told;
    private long toldAtMicros;
    private boolean carried;

    Vote(PartitionSet partitions) {
      this.partitions = partitions;
    }

    /** Returns whether these feeds should ask for back-pressure. It may be called at any rate. */
    boolean cast(boolean overloaded) {
      long now = host.loop().nowMicros();
      if (overloaded != told || (overloaded && now - toldAtMicros >= Timing.HEARTBEAT_MICROS)) {
        told = overloaded;
        toldAtMicros = now;
        tell(overloaded);
        forgetLapsed();
        carried = overloaded && partitions.stream().anyMatch(OverloadVotes.this::needsBackpressure);
      }
      return carried;
    }

    private void tell(boolean overloaded) {
      Layout layout = host.layout();
      partitions.stream()
          .flatMap(
              partition ->
                  IntStream.concat(
                      IntStream.of(layout.owners(partition)),
                      IntStream.of(layout.owners(partition, failureDetector))))
          .filter(node -> node != host.self())
          .distinct()
          .forEach(
              node ->
                  host.network().send(node, BackpressureSignal.message(partitions, overloaded)));
    }
  }
}
