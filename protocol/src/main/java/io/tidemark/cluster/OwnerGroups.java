package io.tidemark.cluster;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Forms the groups of owners. Every window waits for the worst group, so their regions are chosen
 * to leave no subscriber far from a final. A <i>mix</i> is a group's regions, in order.
 */
final class OwnerGroups {
  /** At most one group in so many is left without keys, if it would hold up all the others. */
  private static final int SPARE_ONE_IN = 16;

  /**
   * @param repeats how many of the owners share a region with another
   * @param first how long the worst-placed subscriber waits for its first owner's news, if that
   *     just misses a poll. Counting that round trip keeps an owner near every reader
   * @param second the same for its second, which counts when the first is late
   */
  private record Cost(long repeats, long first, long second) implements Comparable<Cost> {
    private static final Comparator<Cost> ORDER =
        Comparator.comparingLong(Cost::repeats)
            .thenComparingLong(Cost::first)
            .thenComparingLong(Cost::second);

    @Override
    public int compareTo(Cost other) {
      return ORDER.compare(this, other);
    }
  }

  private final Cluster cluster;
  private final int[][] nodesByRegion;
  private final int[] regions;

  /** By region: how long after a window's end the farthest lane is heard from there. */
  private final long[] fedAfter;

  private final Map<List<Integer>, Integer> mixes = new LinkedHashMap<>();
  private final Map<List<Integer>, Cost> costs = new HashMap<>();

  private OwnerGroups(Cluster cluster, int[][] nodesByRegion, int[][] holders) {
    this.cluster = cluster;
    this.nodesByRegion = nodesByRegion;
    regions =
        IntStream.range(0, nodesByRegion.length).filter(r -> nodesByRegion[r].length > 0).toArray();
    fedAfter = new FeedPaths(cluster, nodesByRegion).throughMiddleHolderMicros(holders);
  }

  static int[][] form(Cluster cluster, int[][] nodesByRegion, int[][] holders) {
    OwnerGroups groups = new OwnerGroups(cluster, nodesByRegion, holders);
    groups.formMixes();
    while (groups.trade()) {}
    return groups.assignNodes(groups.withoutStragglers());
  }

  /** Each mix takes from the regions with the most nodes left. A node left over is a mix of one. */
  private void formMixes() {
    int[] left = Arrays.stream(nodesByRegion).mapToInt(nodes -> nodes.length).toArray();
    for (int undealt = cluster.size(); undealt > 0; ) {
      List<Integer> mix = new ArrayList<>();
      for (int i = undealt < cluster.replicas() ? 1 : cluster.replicas(); i > 0; i--, undealt--) {
        int region =
            Arrays.stream(regions)
                .filter(r -> left[r] > 0)
                .boxed()
                .min(
                    Comparator.<Integer>comparingInt(r -> Collections.frequency(mix, r))
                        .thenComparingInt(r -> -left[r]))
                .orElseThrow();
        left[region]--;
        mix.add(region);
      }
      add(mix.stream().sorted().toList(), 1);
    }
  }

  /** Lets two mixes swap a region wherever the worse of them gains. Returns whether any did. */
  private boolean trade() {
    boolean traded = false;
    List<List<Integer>> known = List.copyOf(mixes.keySet());
    for (int a = 0; a < known.size(); a++) {
      for (int b = 0; b < a; b++) {
        traded |= trade(known.get(a), known.get(b));
      }
    }
    return traded;
  }

  private boolean trade(List<Integer> a, List<Integer> b) {
    int times = Math.min(mixes.getOrDefault(a, 0), mixes.getOrDefault(b, 0));
    for (int i = 0; times > 0 && i < a.size() * b.size(); i++) {
      Integer given = a.get(i / b.size());
      Integer taken = b.get(i % b.size());
      List<Integer> newA = swap(a, given, taken);
      List<Integer> newB = swap(b, taken, given);
      if (cost(newA).repeats + cost(newB).repeats <= cost(a).repeats + cost(b).repeats
          && worse(newA, newB).compareTo(worse(a, b)) < 0) {
        add(a, -times);
        add(b, -times);
        add(newA, times);
        add(newB, times);
        return true;
      }
    }
    return false;
  }

  /** The mixes take turns, so that each column of the grid has nodes in every region. */
  private List<List<Integer>> withoutStragglers() {
    List<List<Integer>> all = new ArrayList<>();
    mixes.keySet().removeIf(mix -> mix.size() < cluster.replicas());
    while (!mixes.isEmpty()) {
      for (List<Integer> mix : List.copyOf(mixes.keySet())) {
        all.add(mix);
        add(mix, -1);
      }
    }
    long[] waits = all.stream().mapToLong(mix -> cost(mix).first).sorted().toArray();
    long usual = waits[waits.length - 1 - waits.length / SPARE_ONE_IN];
    all.removeIf(mix -> cost(mix).first > usual + usual / 20);
    return all;
  }

  private int[][] assignNodes(List<List<Integer>> chosen) {
    BitSet taken = new BitSet();
    int[][] queues = Arrays.stream(nodesByRegion).map(this::withZonesInTurn).toArray(int[][]::new);
    return chosen.stream().map(mix -> assignNodes(mix, queues, taken)).toArray(int[][]::new);
  }

  /** So that the last groups are not left with the nodes of one zone. */
  private int[] withZonesInTurn(int[] nodes) {
    int[] turn = new int[cluster.size()];
    for (int rank = 0; rank < nodes.length; rank++) {
      turn[nodes[rank]] = cluster.inZoneOf(nodes[rank], Arrays.copyOf(nodes, rank));
    }
    return IntStream.of(nodes)
        .boxed()
        .sorted(Comparator.comparingInt(node -> turn[node]))
        .mapToInt(node -> node)
        .toArray();
  }

  /** From each region, the first free node in a zone with the fewest of the group. */
  private int[] assignNodes(List<Integer> mix, int[][] queues, BitSet taken) {
    int[] group = {};
    for (int region : mix) {
      int best = -1;
      for (int node : queues[region]) {
        if (!taken.get(node)
            && (best < 0 || cluster.inZoneOf(node, group) < cluster.inZoneOf(best, group))) {
          best = node;
        }
      }
      taken.set(best);
      group = Nodes.with(group, best);
    }
    return group;
  }

  private void add(List<Integer> mix, int count) {
    mixes.merge(mix, count, (had, more) -> had + more == 0 ? null : had + more);
  }

  private static List<Integer> swap(List<Integer> mix, Integer out, Integer in) {
    List<Integer> swapped = new ArrayList<>(mix);
    swapped.set(mix.indexOf(out), in);
    Collections.sort(swapped);
    return swapped;
  }

  private Cost worse(List<Integer> a, List<Integer> b) {
    return Collections.max(List.of(cost(a), cost(b)));
  }

  private Cost cost(List<Integer> mix) {
    return mix.size() < cluster.replicas()
        ? new Cost(0, 0, 0)
        : costs.computeIfAbsent(mix, this::measure);
  }

  private Cost measure(List<Integer> mix) {
    long first = 0;
    long second = 0;
    for (int subscriber : regions) {
      long[] waits =
          mix.stream()
              .mapToLong(r -> fedAfter[r] + cluster.regions().roundTripMicros(r, subscriber))
              .sorted()
              .toArray();
      first = Math.max(first, waits[0]);
      second = Math.max(second, waits[Math.min(1, waits.length - 1)]);
    }
    return new Cost(mix.size() - mix.stream().distinct().count(), first, second);
  }
}
