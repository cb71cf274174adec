package io.tidemark.cluster;

import java.util.Arrays;
import java.util.Comparator;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * Relays beside the owners. Each region that computes a column has its own relay of every row, so
 * an event enters that region once, and no hub depends on another's relays. A region that stands in
 * for a hub gets its own in the same way.
 */
final class HubRelays implements Relays {
  /** Several relays may fail together, and must not all turn to one node. */
  private static final int MOST_RELAYS_PER_SPARE = 4;

  private final Layout layout;

  /** By region, oldest first, so that few relays move when nodes join. Idle founders lead. */
  private final int[][] nodes;

  /** By region and column. */
  private final PartitionSet[][] owned;

  private final int[][] regionsByDistance;

  HubRelays(Layout layout) {
    this.layout = layout;
    Cluster cluster = layout.cluster();
    int regions = cluster.regions().names().size();
    nodes = new int[regions][];
    owned = new PartitionSet[regions][layout.columns()];
    regionsByDistance = new int[regions][];
    Arrays.setAll(regionsByDistance, cluster.regions()::byDistanceFrom);
    for (int region = 0; region < regions; region++) {
      int[] active = layout.nodesIn(region);
      nodes[region] =
          IntStream.of(active)
              .boxed()
              .sorted(Comparator.comparing(node -> !isIdleFounder(node)))
              .mapToInt(node -> node)
              .toArray();
      int[] all = IntStream.of(active).flatMap(n -> IntStream.of(layout.partitionsOf(n))).toArray();
      Arrays.setAll(
          owned[region],
          column -> PartitionSet.of(IntStream.of(all).filter(layout.column(column)::contains)));
    }
  }

  /**
   * An owner turns to a neighbour first, which reads from the same holders, and then to another
   * hub. A node outside the hubs uses the hubs' relays as long as it only follows the frontier.
   */
  @Override
  public int[] of(int reader, int row, int column, boolean hasPartitions, Availability available) {
    int own = layout.cluster().region(reader);
    int place = column * layout.rows() + row;
    IntStream elsewhere =
        IntStream.of(regionsByDistance[own])
            .filter(region -> region != own && owned[region][column].size() > 0)
            .flatMap(region -> inTurn(region, place, available).limit(1));
    int[] near = inTurn(own, place, available).limit(3).toArray();
    near = near.length > 0 ? near : new int[] {reader};
    int nearFirst = hasPartitions ? 2 : Math.min(1, owned[own][column].size());
    return IntStream.concat(
            IntStream.concat(
                IntStream.of(near).limit(nearFirst), elsewhere.limit(hasPartitions ? 1 : 3)),
            IntStream.of(near).skip(nearFirst).limit(1))
        .toArray();
  }

  private boolean isIdleFounder(int node) {
    return node < layout.founding().size() && layout.partitionsOf(node).length == 0;
  }

  /** The region's relay at a place in the grid, its spare, and then the other nodes. */
  private IntStream inTurn(int region, int place, Availability available) {
    int[] all = nodes[region];
    if (all.length == 0) {
      return IntStream.empty();
    }
    IntUnaryOperator nodeAt = step -> all[(place + step) % all.length];
    IntStream withRoom =
        IntStream.concat(spare(all, place), IntStream.range(1, all.length).map(nodeAt))
            .filter(available::hasRoomToStandIn);
    return IntStream.concat(
            IntStream.concat(IntStream.of(all[place % all.length]), withRoom),
            IntStream.range(1, all.length).map(nodeAt))
        .distinct()
        .filter(available::isAvailable);
  }

  /** A node that is no relay, in another zone than the relay at that place. There may be none. */
  private IntStream spare(int[] all, int place) {
    int relays = layout.columns() * layout.rows();
    int spares = Math.max(all.length - relays, Nodes.ceilDiv(relays, MOST_RELAYS_PER_SPARE));
    return IntStream.of(place, place + 1)
        .map(turn -> relays + turn % spares)
        .filter(index -> index < all.length)
        .map(index -> all[index])
        .filter(node -> layout.cluster().inZoneOf(node, new int[] {all[place % all.length]}) == 0)
        .limit(1);
  }

  @Override
  public PartitionSet partitions(int relay, int column) {
    return owned[layout.cluster().region(relay)][column];
  }

  @Override
  public int columnOfBystander(int node) {
    for (int region : regionsByDistance[layout.cluster().region(node)]) {
      PartitionSet[] sets = owned[region];
      int[] columns = IntStream.range(0, sets.length).filter(c -> sets[c].size() > 0).toArray();
      if (columns.length > 0) {
        return columns[
            Math.floorMod(
                Arrays.binarySearch(layout.nodesIn(layout.cluster().region(node)), node),
                columns.length)];
      }
    }
    throw new IllegalStateException("Every partition has an owner.");
  }
}
