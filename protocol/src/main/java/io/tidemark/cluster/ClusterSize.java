package io.tidemark.cluster;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The sizes that a cluster may have: one node, for development, or at least {@code replicas} nodes.
 * A lane with fewer voters than {@code replicas} has quorums that one lost disk can make disagree,
 * so no cluster may start with such lanes, or pass through them as it grows.
 */
public final class ClusterSize {
  /** Why no node may be added to a cluster of one. */
  public static final String ONE_NODE_CANNOT_GROW =
      "A cluster of one node is for development, and can't grow, because one lost disk could then lose saved events. Make a new cluster of at least three nodes.";

  private ClusterSize() {}

  /** Throws a message fit for the user, unless a cluster may have so many nodes. */
  static void require(int nodes, int replicas) {
    if (nodes != 1 && nodes < replicas) {
      throw new IllegalArgumentException(
          "A cluster can't have %d nodes. It needs at least %d, since replicas is %2$d and each copy needs a node of its own, or exactly one, for development."
              .formatted(nodes, replicas));
    }
  }

  /** The failures that a new cluster is too small to ride out, in words for an operator. */
  public static List<String> warnings(Cluster cluster) {
    if (cluster.size() == 1) {
      return List.of(
          "A cluster of one node is for development. It keeps one copy of its data, and can't grow.");
    }
    List<String> warnings = new ArrayList<>();
    Layout layout = new Layout(cluster);
    List<String> regions = cluster.regions().names();
    List<String> vital =
        IntStream.range(0, regions.size())
            .filter(region -> holdsMajorityOfALane(layout, region))
            .mapToObj(regions::get)
            .toList();
    if (!vital.isEmpty()) {
      warnings.add(
          "This cluster can't outlive a region: most copies of some saved events are in %s. Spread the nodes evenly over three regions or more."
              .formatted(String.join(" or ", vital)));
    }
    if (cluster.size() == cluster.replicas()) {
      warnings.add(
          "This cluster has no spare node. While one node is down, another that restarts waits for it. With %d nodes or more, a spare takes the place of an absent one."
              .formatted(cluster.replicas() + 1));
    }
    return warnings;
  }

  private static boolean holdsMajorityOfALane(Layout layout, int region) {
    Cluster cluster = layout.cluster();
    return IntStream.range(0, cluster.size())
        .mapToLong(
            lane ->
                IntStream.of(layout.holders(lane))
                    .filter(node -> cluster.region(node) == region)
                    .count())
        .anyMatch(copies -> 2 * copies > cluster.replicas());
  }
}
