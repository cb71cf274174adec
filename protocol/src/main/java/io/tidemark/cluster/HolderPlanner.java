package io.tidemark.cluster;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.stream.IntStream;

/**
 * Chooses the holders of some lanes, within the regions that {@link HolderRegions} gives them. A
 * holder keeps its seat unless it has more than its share. A closed lane, which is only history,
 * keeps its holders in any case.
 *
 * <p>Finals stall when a majority of any one lane's holders is down, so each different set of
 * holders adds to that chance. A seat therefore goes to the node that already shares lanes with
 * most of the lane's other holders. The two nodes at home come to hold each other's lanes, and the
 * cluster falls into small groups.
 */
final class HolderPlanner {
  private static final int FREE = -1;

  /** A node may have this many lanes over its share, so that two partners get the same holders. */
  private static final int SLACK = 1;

  private final Cluster cluster;
  private final int[][] nodesByRegion;
  private final int[] lanes;
  private final int[][] before;

  /** These two are by lane, and then by seat. */
  private final int[][] regions;

  private final int[][] holders;
  private final int[] lanesHeld;

  /** By node, those with which it shares a lane. */
  private final BitSet[] partners;

  private HolderPlanner(Cluster cluster, int[][] nodesByRegion, int[] lanes, int[][] before) {
    this.cluster = cluster;
    this.nodesByRegion = nodesByRegion;
    this.lanes = lanes;
    this.before = before;
    regions = new int[cluster.size()][0];
    holders = new int[cluster.size()][0];
    lanesHeld = new int[cluster.size()];
    partners = new BitSet[cluster.size()];
    Arrays.setAll(partners, node -> new BitSet());
  }

  /**
   * By lane, with no holders for the lanes that are not named.
   *
   * @param nodesByRegion the nodes that may be given a seat
   * @param open whether each of these lanes is held by its home. Closed ones are only history
   * @param before the present holders, as far as there are any
   */
  static int[][] plan(
      Cluster cluster,
      Placement placement,
      int[][] nodesByRegion,
      int[] lanes,
      boolean open,
      int[][] before) {
    // The lanes of other regions join the hubs' nodes into groups, which the hubs' own then use.
    int[] ordered =
        IntStream.of(lanes)
            .boxed()
            .sorted(Comparator.comparing(lane -> placement.hubOf(cluster.region(lane)) >= 0))
            .mapToInt(lane -> lane)
            .toArray();
    HolderPlanner planner = new HolderPlanner(cluster, nodesByRegion, ordered, before);
    FeedPaths paths = new FeedPaths(cluster, nodesByRegion);
    planner.chooseRegions(new HolderRegions(placement, paths, nodesByRegion), open);
    planner.fillSeats(true, open);
    planner.fillSeats(false, open);
    if (!placement.hasHubs() && open) {
      IntStream.of(lanes)
          .forEach(lane -> planner.holders[lane] = paths.withFeederSecond(planner.holders[lane]));
    }
    return planner.holders;
  }

  private void chooseRegions(HolderRegions chooser, boolean open) {
    for (int lane : lanes) {
      regions[lane] = chooser.next(cluster.region(lane), open && !isCandidate(lane) ? 1 : 0);
      holders[lane] = new int[regions[lane].length];
      Arrays.fill(holders[lane], FREE);
      if (open) {
        give(lane, 0, lane);
      }
    }
  }

  /** The seats at home go first, so that each node's partner is known when the others are given. */
  private void fillSeats(boolean atHome, boolean open) {
    int[] shares = shares(atHome);
    for (int lane : lanes) {
      for (int node : lane < before.length ? before[lane] : new int[0]) {
        int region = cluster.region(node);
        int seat = freeSeat(lane, region);
        if (seat != FREE
            && atHome == (region == cluster.region(lane))
            && isCandidate(node)
            && !Nodes.contains(holders[lane], node)
            && (!open || mayKeep(lane, node, shares[region]))
            && isInBestZone(lane, node)) {
          give(lane, seat, node);
        }
      }
    }
    for (int lane : lanes) {
      fill(lane, atHome, shares, 0);
      for (int partner : holders[lane]) {
        if (partner != FREE && cluster.region(partner) == cluster.region(lane)) {
          fill(partner, atHome, shares, SLACK);
        }
      }
    }
  }

  /** A partner at home whose own lane is held elsewhere is given up, so that both can pair off. */
  private boolean mayKeep(int lane, int node, int share) {
    return lanesHeld[node] < share + SLACK
        && (cluster.region(node) != cluster.region(lane) || Nodes.contains(before[node], lane));
  }

  /** By region, how many lanes each node gets if all get the same, rounded up. */
  private int[] shares(boolean atHome) {
    int[] seats = new int[nodesByRegion.length];
    for (int lane : lanes) {
      for (int seat = 0; seat < regions[lane].length; seat++) {
        int region = regions[lane][seat];
        boolean joiner = holders[lane][seat] == lane && !isCandidate(lane);
        seats[region] += joiner || (atHome && region != cluster.region(lane)) ? 0 : 1;
      }
    }
    Arrays.setAll(seats, r -> Nodes.ceilDiv(seats[r], Math.max(1, nodesByRegion[r].length)));
    return seats;
  }

  private void fill(int lane, boolean atHome, int[] shares, int slack) {
    for (int seat = 0; seat < holders[lane].length; seat++) {
      int region = regions[lane][seat];
      if (holders[lane][seat] == FREE && atHome == (region == cluster.region(lane))) {
        give(lane, seat, best(holders[lane], region, shares[region] + slack));
      }
    }
  }

  /** By zone, then by room, then by partners, and then by the fewest lanes. */
  private int best(int[] chosen, int region, int share) {
    int best = FREE;
    long bestCost = Long.MAX_VALUE;
    for (int node : nodesByRegion[region]) {
      boolean full = lanesHeld[node] >= share;
      int strangers = 0;
      for (int other : chosen) {
        strangers += other == FREE || partners[other].get(node) ? 0 : 1;
      }
      long rank =
          (long) cluster.inZoneOf(node, chosen) << Byte.SIZE | (full ? chosen.length : strangers);
      long cost = rank << Integer.SIZE | lanesHeld[node];
      if (cost < bestCost && !Nodes.contains(chosen, node)) {
        best = node;
        bestCost = cost;
      }
    }
    return best;
  }

  private boolean isInBestZone(int lane, int node) {
    int sharing = cluster.inZoneOf(node, holders[lane]);
    return sharing == 0
        || sharing <= cluster.inZoneOf(best(holders[lane], cluster.region(node), 0), holders[lane]);
  }

  private int freeSeat(int lane, int region) {
    for (int seat = 0; seat < holders[lane].length; seat++) {
      if (holders[lane][seat] == FREE && regions[lane][seat] == region) {
        return seat;
      }
    }
    return FREE;
  }

  private void give(int lane, int seat, int node) {
    for (int other : holders[lane]) {
      if (other != FREE) {
        partners[other].set(node);
        partners[node].set(other);
      }
    }
    holders[lane][seat] = node;
    lanesHeld[node]++;
  }

  private boolean isCandidate(int node) {
    return Arrays.binarySearch(nodesByRegion[cluster.region(node)], node) >= 0;
  }
}
