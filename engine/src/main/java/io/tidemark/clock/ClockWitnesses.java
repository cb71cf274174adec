package io.tidemark.clock;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Layout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/**
 * The peers whose clocks narrow one node's interval.
 *
 * @param nodes none if narrowing is off, or if the cluster has too few nodes for it
 * @param faults how many of them may be wrong at once
 */
public record ClockWitnesses(List<Integer> nodes, int faults) {
  private static final ClockWitnesses NONE = new ClockWitnesses(List.of(), 0);

  /** Each witness costs a connection, so a very large region uses only some of its nodes. */
  static final int ENOUGH = 128;

  private static final int ENOUGH_FOR_EACH_FAULT = 3;

  public static ClockWitnesses of(Layout layout, int node) {
    Cluster cluster = layout.cluster();
    int[] others =
        IntStream.of(ClockVoters.voters(layout)).filter(other -> other != node).toArray();
    int[] mates = inRegion(cluster, others, cluster.region(node));
    OptionalInt faults = layout.settings().clockFaults().inRegionOf(mates.length + 1);
    if (faults.isEmpty() || others.length <= faults.getAsInt()) {
      return NONE;
    }
    int f = faults.getAsInt();
    int rank = -Arrays.binarySearch(mates, node) - 1;
    int count = Math.min(mates.length, Math.max(ENOUGH, ENOUGH_FOR_EACH_FAULT * (f + 1)));
    List<Integer> nodes = new ArrayList<>();
    // Neighbours on both sides, so that two nodes are each other's witnesses over one connection.
    for (int i = 0; i < count; i++) {
      nodes.add(mates[Math.floorMod(rank + (i % 2 == 0 ? i / 2 : -1 - i / 2), mates.length)]);
    }
    // A small region borrows from the nearest others, and from each as few as it can, because a
    // region's clocks tend to be wrong together.
    int wanted = Math.min(2 * f + 1, others.length);
    for (int turn = 0; nodes.size() < wanted; turn++) {
      for (int region : cluster.regions().byDistanceFrom(cluster.region(node))) {
        int[] there = inRegion(cluster, others, region);
        if (region != cluster.region(node) && turn < there.length && nodes.size() < wanted) {
          nodes.add(there[(rank + turn) % there.length]);
        }
      }
    }
    return new ClockWitnesses(List.copyOf(nodes), f);
  }

  /** The names of the regions that are so small that their nodes have witnesses in others. */
  public static List<String> regionsThatBorrow(Layout layout) {
    Cluster cluster = layout.cluster();
    int[] voters = ClockVoters.voters(layout);
    List<String> names = new ArrayList<>();
    for (int region : IntStream.of(voters).map(cluster::region).distinct().sorted().toArray()) {
      // All nodes of a region borrow equally many, so one stands for all.
      ClockWitnesses witnesses = of(layout, inRegion(cluster, voters, region)[0]);
      if (witnesses.nodes().stream().anyMatch(node -> cluster.region(node) != region)) {
        names.add(cluster.regions().names().get(region));
      }
    }
    return names;
  }

  private static int[] inRegion(Cluster cluster, int[] nodes, int region) {
    return IntStream.of(nodes).filter(node -> cluster.region(node) == region).toArray();
  }
}
