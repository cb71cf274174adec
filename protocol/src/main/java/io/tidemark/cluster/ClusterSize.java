package io.tidemark.cluster;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The sizes that a cluster may have: one node, for development, or a node for each holder of a
 * lane. A lane with fewer voters has quorums that one lost disk can make disagree, so no cluster
 * may start with such lanes, or pass through them as it grows.
 */
public final class ClusterSize {
  /** Why no node may be added to a cluster of one. */
  public static final String ONE_NODE_CANNOT_GROW =
      "A cluster of one node is for development, and can't grow, because one lost disk could then lose saved events. Make a new cluster of at least three nodes.";

  private ClusterSize() {}

  /** Throws a message fit for the user, unless a cluster may have so many nodes. */
  static void require(int nodes, Settings settings) {
    int replicas = settings.replicas();
    int least = settings.survive().map(Survive::holders).orElse(replicas);
    if (nodes != 1 && nodes < least) {
      String cause =
          least == replicas
              ? "replicas is " + replicas
              : "survive is " + settings.survive().orElseThrow().text();
      throw new IllegalArgumentException(
          "A cluster can't have %d nodes. It needs at least %d, since %s and each copy needs a node of its own, or exactly one, for development."
              .formatted(nodes, least, cause));
    }
  }

  /** Throws a message fit for the user, unless these members are where the settings need them. */
  static void requireRegions(List<Member> members, Regions regions, Settings settings) {
    List<String> used = members.stream().map(one -> regions.names().get(one.region())).toList();
    List<String> named = settings.ownerRegions().names();
    for (String region : named) {
      if (!used.contains(region)) {
        throw new IllegalArgumentException(
            "Bad setting: owner_regions names %s, but the nodes are in %s."
                .formatted(region, used.stream().distinct().toList()));
      }
    }
    long owners = used.stream().filter(named::contains).count();
    if (!named.isEmpty() && owners < Math.min(members.size(), settings.replicas())) {
      throw new IllegalArgumentException(
          "Bad setting: the regions of owner_regions have %d nodes, and each key needs %d owners."
              .formatted(owners, settings.replicas()));
    }
    long spread = used.stream().distinct().count();
    // Five replicas are spread over however many regions there are.
    if (settings.survive().equals(Optional.of(Survive.TWO_REGIONS))
        && settings.replicas() < Survive.TWO_REGIONS.holders()
        && members.size() > 1
        && spread < Survive.TWO_REGIONS.holders()) {
      throw new IllegalArgumentException(
          "Bad setting: survive=two-regions needs nodes in five regions, and they are in %d."
              .formatted(spread));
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
    Survival survival = Survival.of(layout, node -> true);
    Survive wanted = layout.placement().promised(cluster);
    if (vital.isEmpty() && !survival.meets(wanted)) {
      warnings.add(
          "This cluster's holders or owners are in too few regions for survive=%s."
              .formatted(wanted.text()));
    }
    if (cluster.size() == layout.holdersPerLane()) {
      warnings.add(
          "This cluster has no spare node. While one node is down, another that restarts waits for it. With %d nodes or more, a spare takes the place of an absent one."
              .formatted(cluster.size() + 1));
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
        .anyMatch(copies -> 2 * copies > layout.holdersPerLane());
  }
}
