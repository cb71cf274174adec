package io.tidemark.cluster;

import io.tidemark.time.Micros;
import java.util.Comparator;

/**
 * Chooses the regions of each lane's holders, one lane after another. A lane has
 *
 * <ol>
 *   <li>its home, and under {@code two-nodes} a second node of that region;
 *   <li>the nearest other regions, until that is a majority, so that receipts are quick;
 *   <li>a holder in each hub, so that the hub learns of a commit by the direct way;
 *   <li>the next nearest regions, if seats are left.
 * </ol>
 *
 * A region that is full is passed over, unless the lane would then survive less.
 */
final class HolderRegions {
  /** A region is full when its nodes hold this many times the lanes that the average node does. */
  private static final int MOST_TIMES_AVERAGE = 2;

  /** A hub needs its copy anyway, so it goes before a region that is only this much nearer. */
  private static final long HUB_BONUS_MICROS = 5 * Micros.MILLI;

  /**
   * @param crowding the lane's copies there, if one more would be too many
   * @param overload the region's lanes for each node, if it is full
   * @param spare whether it would serve neither the majority nor a hub that has no holder
   */
  private record Choice(
      int region, int crowding, int overload, int copies, boolean spare, long cost) {
    static final Comparator<Choice> ORDER =
        Comparator.comparingInt(Choice::crowding)
            .thenComparingInt(Choice::overload)
            .thenComparingInt(Choice::copies)
            .thenComparing(Choice::spare)
            .thenComparingLong(Choice::cost);
  }

  private final Placement placement;
  private final Survive survive;
  private final FeedPaths paths;
  private final int[][] nodesByRegion;

  /** By region. The seats of its own lanes are counted from the start. */
  private final int[] lanesHeld;

  HolderRegions(Placement placement, FeedPaths paths, int[][] nodesByRegion) {
    this.placement = placement;
    this.paths = paths;
    this.nodesByRegion = nodesByRegion;
    survive = placement.survive();
    lanesHeld = new int[nodesByRegion.length];
    for (int region : paths.regions()) {
      lanesHeld[region] = survive.holdersPerRegion() * nodesByRegion[region].length;
    }
  }

  /**
   * The regions of one more lane, its home's first if that has a node.
   *
   * @param joining 1 if its home holds it and is not among the active nodes, and otherwise 0
   */
  int[] next(int home, int joining) {
    int[] room = new int[nodesByRegion.length];
    for (int region : paths.regions()) {
      room[region] = nodesByRegion[region].length;
    }
    room[home] += joining;
    int[] copies = new int[room.length];
    int[] chosen = {};
    while (copies[home] < Math.min(room[home], survive.holdersPerRegion())) {
      chosen = Nodes.with(chosen, home);
      copies[home]++;
    }
    while (chosen.length < survive.holders()) {
      Choice best = null;
      for (int region : paths.regions()) {
        if (copies[region] < room[region]) {
          Choice choice = judge(home, chosen, region, copies[region]);
          best = best == null || Choice.ORDER.compare(choice, best) < 0 ? choice : best;
        }
      }
      if (best == null) {
        break;
      }
      chosen = Nodes.with(chosen, best.region);
      copies[best.region]++;
      lanesHeld[best.region]++;
    }
    return chosen;
  }

  private Choice judge(int home, int[] chosen, int region, int copies) {
    int crowding = copies < survive.holdersPerRegion() ? 0 : copies;
    int perNode = lanesHeld[region] / nodesByRegion[region].length;
    int overload = perNode < MOST_TIMES_AVERAGE * survive.holders() ? 0 : perNode;
    int hub = placement.hubOf(region);
    // A majority at home would give receipts for events that no other region has.
    long distance = region == home ? Micros.NEVER : paths.oneWayMicros(home, region);
    if (chosen.length <= survive.nodes()) {
      long cost = distance - (hub < 0 ? 0 : HUB_BONUS_MICROS);
      return new Choice(region, crowding, overload, copies, false, cost);
    }
    boolean spare = hub < 0;
    for (int other : chosen) {
      spare |= placement.hubOf(other) == hub;
    }
    // Three holders leave one seat for all the hubs, so it matters which of them gets it.
    boolean contested = !spare && survive == Survive.ONE;
    long cost = contested ? paths.cost(placement, Nodes.with(chosen, region)) : distance;
    return new Choice(region, crowding, overload, copies, spare, cost);
  }
}
