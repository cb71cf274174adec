package io.tidemark.cluster;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Who holds which lane and who owns which keys: a pure function of the cluster, so that nobody has
 * to decide it. The arrays that it returns are shared, and must not be changed.
 *
 * <p>Nodes form a grid. A row lies inside one region. A column is a few groups of owners, and each
 * row has one relay for it. An event goes from a holder of its lane to its row's relay, then to the
 * column's owners.
 */
public final class Layout {
  /** Small clusters get several partitions to a node, so that owners can use several cores. */
  private static final int LEAST_PARTITIONS = 8;

  private final Cluster cluster;
  private final int[][] nodesByRegion;
  private final int[][] rows;
  private final int[] rowOfNode;
  private final int[][] groups;
  private final int[] groupOfNode;
  private final int columns;
  private final int partitionsPerGroup;
  private final int[][] holders;
  private final int[][] speakers;
  private final int[][] lanesHeld;

  public Layout(Cluster cluster) {
    this.cluster = cluster;
    int size = cluster.size();
    nodesByRegion =
        IntStream.range(0, cluster.regions().names().size())
            .mapToObj(
                region ->
                    IntStream.range(0, size)
                        .filter(node -> cluster.region(node) == region)
                        .toArray())
            .toArray(int[][]::new);
    rows = formRows();
    rowOfNode = positions(rows);
    holders =
        IntStream.range(0, size)
            .mapToObj(lane -> nearest(lane, cluster.replicas()))
            .toArray(int[][]::new);
    groups = Groups.form(cluster, nodesByRegion, holders);
    groupOfNode = positions(groups);
    columns = Math.max(1, Math.min(groups.length, size / rows.length));
    partitionsPerGroup = (LEAST_PARTITIONS + groups.length - 1) / groups.length;
    speakers = Arrays.stream(holders).map(Layout::orderSpeakers).toArray(int[][]::new);
    lanesHeld = invertHolders();
  }

  public Cluster cluster() {
    return cluster;
  }

  public Settings settings() {
    return cluster.settings();
  }

  public int[] nodesIn(int region) {
    return nodesByRegion[region];
  }

  /** A lane has its home node's number. Its holders: the home, then the others, nearest first. */
  public int[] holders(int lane) {
    return holders[lane];
  }

  /** Who passes messages on between a lane's holders: they themselves, and one more node. */
  public int[] goBetweens(int lane) {
    return nearest(lane, Math.min(cluster.replicas() + 1, cluster.size()));
  }

  /**
   * The same holders, in the order in which they are asked for the lane's entries. Of up to three,
   * the nearest follower comes first: it knows that an entry is saved half a round trip before the
   * home does.
   */
  public int[] speakers(int lane) {
    return speakers[lane];
  }

  public int[] lanesHeldBy(int node) {
    return lanesHeld[node];
  }

  public int partitions() {
    return groups.length * partitionsPerGroup;
  }

  public int partitionOf(String key) {
    return Keys.partition(Keys.hash(key), partitions());
  }

  public int[] owners(int partition) {
    return groups[partition / partitionsPerGroup];
  }

  /** Empty for the few nodes that are left over when groups are formed. */
  public Partitions ownedBy(int node) {
    int group = groupOfNode[node];
    return group < 0
        ? new Partitions(0, 0)
        : new Partitions(group * partitionsPerGroup, (group + 1) * partitionsPerGroup);
  }

  public int rows() {
    return rows.length;
  }

  public int[] row(int row) {
    return rows[row];
  }

  public int rowOf(int node) {
    return rowOfNode[node];
  }

  public int columns() {
    return columns;
  }

  /** The column that feeds this node. */
  public int columnOf(int node) {
    int group = groupOfNode[node];
    return group < 0 ? node % columns : group * columns / groups.length;
  }

  public Partitions column(int column) {
    return new Partitions(
        firstGroupOf(column) * partitionsPerGroup, firstGroupOf(column + 1) * partitionsPerGroup);
  }

  /**
   * The relay, then its stand-ins: the speakers of one of the row's lanes, so that in whichever
   * region the lanes go on, there is a relay beside them.
   */
  public int[] relays(int row, int column) {
    int[] nodes = rows[row];
    // A relay that is itself in the column reaches its owners over the connections that feed it.
    int place =
        IntStream.range(0, nodes.length)
            .filter(i -> columnOf(speakers[nodes[i]][0]) == column)
            .findFirst()
            .orElse(column % nodes.length);
    return IntStream.concat(
            Arrays.stream(speakers[nodes[place]]),
            IntStream.of(speakers[nodes[(place + 1) % nodes.length]][0]))
        .distinct()
        .toArray();
  }

  private int firstGroupOf(int column) {
    return (column * groups.length + columns - 1) / columns;
  }

  private int[][] formRows() {
    List<int[]> formed = new ArrayList<>();
    for (int[] nodes : nodesByRegion) {
      int count =
          (int)
              Math.max(
                  Math.min(1, nodes.length), Math.round(nodes.length / Math.sqrt(cluster.size())));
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
  private int[] nearest(int lane, int count) {
    int home = cluster.region(lane);
    int place = Arrays.binarySearch(nodesByRegion[home], lane);
    Set<Integer> chosen = new LinkedHashSet<>();
    for (int round = 0; chosen.size() < count; round++) {
      for (int region : cluster.regions().byDistanceFrom(home)) {
        int[] nodes = nodesByRegion[region];
        if (nodes.length > 0 && chosen.size() < count) {
          chosen.add(nodes[(place + round) % nodes.length]);
        }
      }
    }
    return chosen.stream().mapToInt(node -> node).toArray();
  }

  private static int[] orderSpeakers(int[] holders) {
    int[] order = holders.clone();
    if (holders.length / 2 == 1) {
      order[0] = holders[1];
      order[1] = holders[0];
    }
    return order;
  }

  private int[][] invertHolders() {
    List<List<Integer>> held = new ArrayList<>();
    for (int node = 0; node < holders.length; node++) {
      held.add(new ArrayList<>());
    }
    for (int lane = 0; lane < holders.length; lane++) {
      for (int node : holders[lane]) {
        held.get(node).add(lane);
      }
    }
    return held.stream()
        .map(lanes -> lanes.stream().mapToInt(lane -> lane).toArray())
        .toArray(int[][]::new);
  }

  /** For each node, which of {@code sets} has it, or -1. */
  private int[] positions(int[][] sets) {
    int[] position = new int[cluster.size()];
    Arrays.fill(position, -1);
    for (int set = 0; set < sets.length; set++) {
      for (int node : sets[set]) {
        position[node] = set;
      }
    }
    return position;
  }
}
