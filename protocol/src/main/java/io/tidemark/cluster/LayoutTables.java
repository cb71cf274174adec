package io.tidemark.cluster;

import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The tables behind a {@link Layout}. {@link #found} draws them up for a new cluster, and a {@link
 * Rebalancer} edits a copy for each change.
 *
 * @param members by node number
 * @param holders by lane; none for a node that was removed before its lane was counted
 * @param owners by partition
 * @param rows the lanes of each row, closed ones included
 * @param columnStarts the first partition of each column, and then the number of partitions
 */
record LayoutTables(
    Cluster cluster,
    List<MemberRecord> members,
    int[][] holders,
    int[][] owners,
    int[][] rows,
    int[] columnStarts) {

  /**
   * A node's state, and the times between which its lane may hold something.
   *
   * @param countedFromMicros {@code NEVER} until it is activated
   * @param reachMicros {@code NEVER} until it is removed
   */
  record MemberRecord(MemberState state, long countedFromMicros, long reachMicros) {}

  static LayoutTables found(Cluster cluster) {
    int size = cluster.size();
    List<MemberRecord> members =
        IntStream.range(0, size)
            .mapToObj(node -> new MemberRecord(MemberState.ACTIVE, Micros.BEGINNING, Micros.NEVER))
            .toList();
    int[][] nodesByRegion = activeByRegion(cluster, members);
    int[][] rows = formRows(nodesByRegion, size);
    int[][] holders =
        IntStream.range(0, size)
            .mapToObj(lane -> nearest(cluster, nodesByRegion, lane))
            .map(new FeedPaths(cluster, nodesByRegion)::withFeederSecond)
            .toArray(int[][]::new);
    int[][] groups = OwnerGroups.form(cluster, nodesByRegion, holders);
    int perGroup = ceilDiv(cluster.settings().partitions(), groups.length);
    int[][] owners = new int[groups.length * perGroup][];
    Arrays.setAll(owners, partition -> groups[partition / perGroup]);
    int columns = Math.max(1, Math.min(groups.length, size / rows.length));
    int[] columnStarts = new int[columns + 1];
    Arrays.setAll(columnStarts, column -> ceilDiv(column * groups.length, columns) * perGroup);
    return new LayoutTables(cluster, members, holders, owners, rows, columnStarts);
  }

  static int[][] activeByRegion(Cluster cluster, List<MemberRecord> members) {
    return IntStream.range(0, cluster.regions().names().size())
        .mapToObj(
            region ->
                IntStream.range(0, cluster.size())
                    .filter(node -> cluster.region(node) == region)
                    .filter(node -> members.get(node).state() == MemberState.ACTIVE)
                    .toArray())
        .toArray(int[][]::new);
  }

  int columnOfPartition(int partition) {
    int found = Arrays.binarySearch(columnStarts, partition);
    return found >= 0 ? found : -found - 2;
  }

  /** Each region's nodes are dealt to rows of about the square root of the cluster's size. */
  private static int[][] formRows(int[][] nodesByRegion, int size) {
    List<int[]> formed = new ArrayList<>();
    for (int[] nodes : nodesByRegion) {
      int count =
          (int) Math.max(Math.min(1, nodes.length), Math.round(nodes.length / Math.sqrt(size)));
      for (int i = 0; i < count; i++) {
        formed.add(
            IntStream.iterate(i, k -> k < nodes.length, k -> k + count)
                .map(k -> nodes[k])
                .toArray());
      }
    }
    return formed.toArray(int[][]::new);
  }

  /** One node from each region in order of distance, and round again if regions are too few. */
  private static int[] nearest(Cluster cluster, int[][] nodesByRegion, int lane) {
    int home = cluster.region(lane);
    int place = Arrays.binarySearch(nodesByRegion[home], lane);
    Set<Integer> chosen = new LinkedHashSet<>();
    for (int round = 0; chosen.size() < cluster.replicas(); round++) {
      for (int region : cluster.regions().byDistanceFrom(home)) {
        int[] nodes = nodesByRegion[region];
        if (nodes.length > 0 && chosen.size() < cluster.replicas()) {
          chosen.add(nodes[(place + round) % nodes.length]);
        }
      }
    }
    return chosen.stream().mapToInt(node -> node).toArray();
  }

  private static int ceilDiv(int dividend, int divisor) {
    return (dividend + divisor - 1) / divisor;
  }
}
