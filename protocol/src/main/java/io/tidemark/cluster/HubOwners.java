package io.tidemark.cluster;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Gives each partition its owners in the hubs. A hub's nodes get equal shares, in runs of
 * neighbouring partitions, and an owner keeps what it has up to its share.
 */
final class HubOwners {
  private static final int FREE = -1;

  private final Cluster cluster;

  /**
   * The nodes of each hub, and last all other active ones, for seats that the hubs have no node
   * for.
   */
  private final int[][] pools;

  /** These two are by partition, and then by seat. */
  private final int[][] poolOfSeat;

  private final int[][] owners;

  /** By node, how many more partitions make its share. */
  private final int[] room;

  private HubOwners(Cluster cluster, Placement placement, int[][] nodesByRegion, int partitions) {
    this.cluster = cluster;
    List<List<Integer>> hubs = placement.hubs();
    pools = new int[hubs.size() + 1][];
    Arrays.setAll(
        pools,
        pool ->
            pool < hubs.size()
                ? Placement.nodesOf(hubs.get(pool), nodesByRegion)
                : Arrays.stream(nodesByRegion)
                    .flatMapToInt(IntStream::of)
                    .filter(node -> placement.hubOf(cluster.region(node)) < 0)
                    .toArray());
    poolOfSeat = new int[partitions][cluster.replicas()];
    owners = new int[partitions][cluster.replicas()];
    Arrays.stream(owners).forEach(seats -> Arrays.fill(seats, FREE));
    room = new int[cluster.size()];
  }

  /** How many sets of owners the hubs have that share no node. */
  static int groups(Cluster cluster, Placement placement, int[][] nodesByRegion) {
    int[] sizes =
        placement.hubs().stream()
            .mapToInt(hub -> Placement.nodesOf(hub, nodesByRegion).length)
            .toArray();
    int evenly = IntStream.of(sizes).sum() / cluster.replicas();
    return Math.max(1, Math.min(evenly, IntStream.of(sizes).min().orElseThrow()));
  }

  /** {@code before} has the present owners of each partition, of which there may be none. */
  static int[][] plan(Cluster cluster, Placement placement, int[][] nodesByRegion, int[][] before) {
    HubOwners planner = new HubOwners(cluster, placement, nodesByRegion, before.length);
    planner.share(planner.choosePools(), before);
    for (int partition = 0; partition < before.length; partition++) {
      planner.keep(partition, before[partition]);
    }
    for (int partition = 0; partition < before.length; partition++) {
      planner.fill(partition);
    }
    return planner.owners;
  }

  /** Each hub gets a seat before any gets a second. Returns each pool's seats. */
  private int[] choosePools() {
    int[] seats = new int[pools.length];
    int others = pools.length - 1;
    for (int[] chosen : poolOfSeat) {
      int[] copies = new int[pools.length];
      for (int seat = 0; seat < chosen.length; seat++) {
        chosen[seat] =
            IntStream.range(0, others)
                .filter(hub -> copies[hub] < pools[hub].length)
                .boxed()
                .min(
                    Comparator.<Integer>comparingInt(hub -> copies[hub])
                        .thenComparingInt(hub -> seats[hub] / pools[hub].length))
                .orElse(others);
        copies[chosen[seat]]++;
        seats[chosen[seat]]++;
      }
      Arrays.sort(chosen);
    }
    return seats;
  }

  /** What can't be shared evenly stays with the nodes that have most. */
  private void share(int[] seats, int[][] before) {
    int[] owned = new int[cluster.size()];
    Arrays.stream(before).flatMapToInt(IntStream::of).forEach(node -> owned[node]++);
    for (int pool = 0; pool < pools.length; pool++) {
      List<Integer> nodes =
          IntStream.of(pools[pool])
              .boxed()
              .sorted(Comparator.comparingInt(node -> -owned[node]))
              .toList();
      for (int rank = 0; rank < nodes.size(); rank++) {
        room[nodes.get(rank)] = Nodes.ceilDiv(seats[pool] - rank, nodes.size());
      }
    }
  }

  private void keep(int partition, int[] before) {
    int[] chosen = owners[partition];
    for (int node : before) {
      for (int seat = 0; seat < chosen.length && !Nodes.contains(chosen, node); seat++) {
        int[] pool = pools[poolOfSeat[partition][seat]];
        if (chosen[seat] == FREE
            && room[node] > 0
            && Nodes.contains(pool, node)
            && (cluster.inZoneOf(node, chosen) == 0
                || cluster.inZoneOf(node, chosen)
                    <= cluster.inZoneOf(best(pool, chosen), chosen))) {
          give(chosen, seat, node);
        }
      }
    }
  }

  private void fill(int partition) {
    int[] chosen = owners[partition];
    for (int seat = 0; seat < chosen.length; seat++) {
      if (chosen[seat] == FREE) {
        give(chosen, seat, best(pools[poolOfSeat[partition][seat]], chosen));
      }
    }
  }

  /** In the zones with the fewest of the chosen, the first with room, or the least overfull. */
  private int best(int[] pool, int[] chosen) {
    int best = FREE;
    long bestCost = Long.MAX_VALUE;
    for (int node : pool) {
      long cost =
          (long) cluster.inZoneOf(node, chosen) << Integer.SIZE | Math.max(0, 1 - room[node]);
      if (cost < bestCost && !Nodes.contains(chosen, node)) {
        best = node;
        bestCost = cost;
      }
    }
    return best;
  }

  private void give(int[] chosen, int seat, int node) {
    chosen[seat] = node;
    room[node]--;
  }
}
