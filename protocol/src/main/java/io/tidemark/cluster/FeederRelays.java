package io.tidemark.cluster;

import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Relays for owners in all regions: one for each row and column, and its stand-ins.
 *
 * <p>A relay sits in a region that holds its row's lanes, so that it reads them from neighbours. A
 * stand-in is, if possible, a node of such a region that already relays another row to the same
 * column. It is connected to all of that column's owners, so a failover dials no other region.
 */
final class FeederRelays implements Relays {
  private static final int MAX_CANDIDATES = 4;

  private final Layout layout;

  /** By row and column: the lane whose first feeder is the relay when all is well. */
  private final int[][] anchorLanes;

  FeederRelays(Layout layout, int[][] lanesOfRows) {
    this.layout = layout;
    anchorLanes = new int[lanesOfRows.length][layout.columns()];
    int[] relayed = new int[layout.cluster().size()];
    for (int row = 0; row < lanesOfRows.length; row++) {
      int[] open = layout.row(row);
      int[] lanes = open.length > 0 ? open : lanesOfRows[row];
      Arrays.setAll(anchorLanes[row], column -> anchorLane(lanes, column, relayed));
    }
  }

  /**
   * A relay that is itself in the column reaches its owners over the connections that feed it. But
   * none gets a further row while another could that has two fewer.
   */
  private int anchorLane(int[] lanes, int column, int[] relayed) {
    int anchor =
        IntStream.of(lanes)
            .filter(lane -> layout.columnOf(layout.feeders(lane)[0]) == column)
            .findFirst()
            .orElse(lanes[column % lanes.length]);
    for (int lane : lanes) {
      if (relayed[layout.feeders(lane)[0]] + 2 <= relayed[layout.feeders(anchor)[0]]) {
        anchor = lane;
      }
    }
    relayed[layout.feeders(anchor)[0]]++;
    return anchor;
  }

  /**
   * One node for each of the anchor lane's holders, and then others in case those fail too. The
   * order of the rest does not change when one is left out, so the stand-in that an owner turns to
   * in the first second is still its choice once the failed region counts as away.
   */
  @Override
  public int[] of(int reader, int row, int column, boolean hasPartitions, Availability available) {
    int lane = anchorLanes[row][column];
    int[] usual = followersFirst(layout, lane, layout.holders(lane));
    int[] placed = followersFirst(layout, lane, layout.holders(lane, available));
    int[][] byPlace = new int[usual.length][];
    for (int place = 0; place < usual.length; place++) {
      int region = layout.cluster().region(usual[place]);
      byPlace[place] =
          Stream.of(
                  IntStream.of(usual[0]).filter(available::isAvailable),
                  relaysOfOtherRows(row, column, region, available),
                  IntStream.of(placed))
              .flatMapToInt(nodes -> nodes)
              .filter(node -> layout.cluster().region(node) == region)
              .distinct()
              .toArray();
    }
    IntStream first = Arrays.stream(byPlace).flatMapToInt(nodes -> IntStream.of(nodes).limit(1));
    IntStream spare =
        IntStream.concat(Arrays.stream(byPlace).flatMapToInt(IntStream::of), IntStream.of(placed));
    return IntStream.concat(first, spare)
        .distinct()
        .limit(Math.max(MAX_CANDIDATES, usual.length + 1))
        .toArray();
  }

  @Override
  public PartitionSet partitions(int relay, int column) {
    return PartitionSet.of(layout.column(column));
  }

  @Override
  public int columnOfBystander(int node) {
    return node % layout.columns();
  }

  /** Neighbouring rows start at different nodes, so that each takes on just one more row. */
  private IntStream relaysOfOtherRows(int row, int column, int region, Availability available) {
    int[] nodes =
        IntStream.range(0, anchorLanes.length)
            .map(other -> layout.feeders(anchorLanes[other][column])[0])
            .filter(node -> layout.cluster().region(node) == region && layout.isMember(node))
            .toArray();
    return IntStream.range(0, nodes.length)
        .map(step -> nodes[(row + step) % nodes.length])
        .filter(node -> available.isAvailable(node) && available.hasRoomToStandIn(node));
  }

  /**
   * Of three holders, a follower knows that an entry is saved half a round trip before the leader.
   * That holds for the far follower too, once the near one is gone.
   */
  static int[] followersFirst(Layout layout, int lane, int[] holders) {
    return holders.length == 3
        ? new int[] {holders[1], holders[2], holders[0]}
        : Arrays.equals(holders, layout.holders(lane)) ? layout.feeders(lane) : holders;
  }
}
