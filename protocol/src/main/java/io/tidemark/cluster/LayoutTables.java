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
 * @param foundingColumns those of a new cluster with owners in all regions
 */
record LayoutTables(
    Cluster cluster,
    Placement placement,
    List<MemberRecord> members,
    int[][] holders,
    int[][] owners,
    int[][] rows,
    Columns foundingColumns) {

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
    Placement placement = Placement.of(cluster, nodesByRegion);
    int[][] holders =
        holdsInNearestRegions(cluster, placement)
            ? IntStream.range(0, size)
                .mapToObj(lane -> nearest(cluster, placement, nodesByRegion, lane))
                .map(new FeedPaths(cluster, nodesByRegion)::withFeederSecond)
                .toArray(int[][]::new)
            : HolderPlanner.plan(
                cluster,
                placement,
                nodesByRegion,
                IntStream.range(0, size).toArray(),
                true,
                new int[0][]);
    int groups;
    int[][] owners;
    if (placement.hasHubs()) {
      groups = HubOwners.groups(cluster, placement, nodesByRegion);
      owners = HubOwners.plan(cluster, placement, nodesByRegion, unowned(cluster, groups));
    } else {
      int[][] formed = OwnerGroups.form(cluster, nodesByRegion, holders);
      groups = formed.length;
      owners = unowned(cluster, groups);
      int perGroup = owners.length / groups;
      Arrays.setAll(owners, partition -> formed[partition / perGroup]);
    }
    int count = Math.max(1, Math.min(groups, size / rows.length));
    Columns columns = new Columns(owners.length, groups, count);
    return Rebalancer.withOwnersApart(
        new LayoutTables(cluster, placement, members, holders, owners, rows, columns));
  }

  /** A new cluster's partitions: the same number for each group of owners. */
  private static int[][] unowned(Cluster cluster, int groups) {
    return new int[groups * Nodes.ceilDiv(cluster.settings().partitions(), groups)][0];
  }

  /**
   * Whether each lane is simply held in the nearest regions, one node in each, with no {@link
   * HolderPlanner}. Every cluster from before {@code survive} is, so this rule can never change.
   */
  static boolean holdsInNearestRegions(Cluster cluster, Placement placement) {
    return cluster.size() == 1
        || (!placement.hasHubs()
            && placement.survive().holdersPerRegion() == 1
            && cluster.members().stream().noneMatch(Member::hasZone));
  }

  /**
   * Whether the settings are those of a cluster from before {@code survive}. Its folders hold
   * changes that were accepted then, so no new rule may reject one or place its copies otherwise.
   */
  static boolean keepsEarlierRules(Cluster cluster) {
    Settings settings = cluster.settings();
    return settings.ownerRegions().equals(OwnerRegions.ALL)
        && settings
                .survive()
                .filter(level -> level != Survive.TWO_NODES)
                .map(Survive::holders)
                .orElse(0)
            == settings.replicas()
        && cluster.members().stream().noneMatch(Member::hasZone);
  }

  static int holdersPerLane(Cluster cluster, Placement placement) {
    return cluster.size() == 1 ? 1 : placement.survive().holders();
  }

  static int[][] activeByRegion(Cluster cluster, List<MemberRecord> members) {
    return byRegion(
        cluster,
        IntStream.range(0, cluster.size())
            .filter(node -> members.get(node).state() == MemberState.ACTIVE));
  }

  static int[][] byRegion(Cluster cluster, IntStream nodes) {
    int[] all = nodes.toArray();
    return IntStream.range(0, cluster.regions().names().size())
        .mapToObj(
            region -> IntStream.of(all).filter(node -> cluster.region(node) == region).toArray())
        .toArray(int[][]::new);
  }

  boolean hasSameCopiesAs(LayoutTables other) {
    return Arrays.deepEquals(holders, other.holders) && Arrays.deepEquals(owners, other.owners);
  }

  boolean isActive(int node) {
    return members.get(node).state() == MemberState.ACTIVE;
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
  private static int[] nearest(
      Cluster cluster, Placement placement, int[][] nodesByRegion, int lane) {
    int home = cluster.region(lane);
    int place = Arrays.binarySearch(nodesByRegion[home], lane);
    int seats = holdersPerLane(cluster, placement);
    Set<Integer> chosen = new LinkedHashSet<>();
    for (int round = 0; chosen.size() < seats; round++) {
      for (int region : cluster.regions().byDistanceFrom(home)) {
        int[] nodes = nodesByRegion[region];
        if (nodes.length > 0 && chosen.size() < seats) {
          chosen.add(nodes[(place + round) % nodes.length]);
        }
      }
    }
    return chosen.stream().mapToInt(node -> node).toArray();
  }
}
