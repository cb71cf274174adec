package io.tidemark.cluster;

import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** Chooses who takes the place of a holder or an owner that is not available. */
final class StandIns {
  private static final int FREE = -1;

  /** Each node stands in for at most so many of another region before the next region is used. */
  private static final int MOST_ABSENT_PER_NODE = 2;

  /**
   * A hub's node is an owner, and holds about seven lanes. Its region spreads those roles, since
   * one neighbour that got them all would have twice the work.
   */
  private static final int ROLES = 8;

  private final Cluster cluster;
  private final int[][] nodesByRegion;
  private final int[][] regionsByDistance;

  StandIns(Cluster cluster, int[][] nodesByRegion) {
    this.cluster = cluster;
    this.nodesByRegion = nodesByRegion;
    regionsByDistance = new int[nodesByRegion.length][];
    Arrays.setAll(regionsByDistance, cluster.regions()::byDistanceFrom);
  }

  /**
   * Both functions take an absent node.
   *
   * @param origin the node near which a stand-in is looked for, if the absent one's region has none
   * @param role which of the absent node's roles this is, counted from 0
   */
  int[] replace(
      int[] usual, Availability available, IntUnaryOperator origin, IntUnaryOperator role) {
    int[] chosen = usual;
    for (int place = 0; place < usual.length; place++) {
      if (!available.isAvailable(usual[place])) {
        chosen = chosen == usual ? usual.clone() : chosen;
        chosen[place] = FREE;
      }
    }
    if (chosen == usual) {
      return usual;
    }
    fill(
        chosen,
        usual,
        node -> available.isAvailable(node) && available.hasRoomToStandIn(node),
        origin,
        role);
    fill(chosen, usual, available::isAvailable, origin, role);
    return IntStream.of(chosen).filter(node -> node != FREE).toArray();
  }

  /** Puts stand-ins into the free places, as far as there are nodes. */
  private void fill(
      int[] chosen,
      int[] usual,
      IntPredicate available,
      IntUnaryOperator origin,
      IntUnaryOperator role) {
    // Places that can stay in their regions go first, so that no other takes such a region.
    for (int place = 0; place < usual.length; place++) {
      int region = cluster.region(usual[place]);
      if (chosen[place] == FREE) {
        int further = further(role.applyAsInt(usual[place]), nodesByRegion[region].length);
        chosen[place] = nextIn(region, rankOf(usual[place]) + further, chosen, available);
      }
    }
    for (int place = 0; place < usual.length; place++) {
      if (chosen[place] == FREE) {
        chosen[place] = elsewhere(chosen, available, origin.applyAsInt(usual[place]));
      }
    }
  }

  /** How far round its region an absent node's role goes. Few neighbours take turns. */
  private static int further(int role, int regionSize) {
    return regionSize >= ROLES
        ? role * (regionSize / ROLES)
        : 1 + role % Math.max(1, regionSize - 1);
  }

  /**
   * A node in the nearest of the regions with the fewest copies. If the origin's region is far
   * larger than that one, only its first nodes turn there, and the rest go on to the next.
   */
  private int elsewhere(int[] chosen, IntPredicate available, int origin) {
    int[] nodes = {};
    long fewest = Long.MAX_VALUE;
    for (int region : regionsByDistance[cluster.region(origin)]) {
      int node = nextIn(region, rankOf(origin), chosen, available);
      long copies =
          IntStream.of(chosen).filter(n -> n != FREE && cluster.region(n) == region).count();
      if (node != FREE && copies <= fewest) {
        nodes = Nodes.with(copies < fewest ? new int[0] : nodes, node);
        fewest = copies;
      }
    }
    int room = IntStream.of(nodes).map(this::roomInRegionOf).sum();
    int turn = room == 0 ? 0 : rankOf(origin) % room;
    for (int node : nodes) {
      turn -= roomInRegionOf(node);
      if (turn < 0) {
        return node;
      }
    }
    return FREE;
  }

  private int roomInRegionOf(int node) {
    return MOST_ABSENT_PER_NODE * nodesByRegion[cluster.region(node)].length;
  }

  /**
   * The next node in a zone with the fewest copies. Going round a region from a rank spreads the
   * work of many absent nodes evenly.
   */
  private int nextIn(int region, int rank, int[] chosen, IntPredicate available) {
    int[] nodes = nodesByRegion[region];
    int best = FREE;
    int fewest = Integer.MAX_VALUE;
    for (int step = 0; step < nodes.length && fewest > 0; step++) {
      int node = nodes[(rank + step) % nodes.length];
      int sharing = cluster.inZoneOf(node, chosen);
      if (sharing < fewest && !Nodes.contains(chosen, node) && available.test(node)) {
        best = node;
        fewest = sharing;
      }
    }
    return best;
  }

  /** A node's place among its region's active nodes, or where it would be. */
  int rankOf(int node) {
    int found = Arrays.binarySearch(nodesByRegion[cluster.region(node)], node);
    return found >= 0 ? found : -found - 1;
  }
}
