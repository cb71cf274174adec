package io.tidemark.cluster;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Chooses the hubs. Each one computes every event and holds a copy of every lane, so it needs its
 * share of the nodes, and a region that is too small forms one with its neighbours.
 */
final class HubChoice {
  /** A hub has at least one node in so many. It is given up when it has half of that. */
  private static final int ONE_NODE_IN = 9;

  /** So that a node can stand in for another without leaving the hub. */
  private static final int LEAST_NODES = 2;

  /**
   * With more, planning holders for each candidate takes seconds, and the direct way is assumed.
   */
  private static final int MOST_REGIONS_PLANNED = 8;

  /** Of hubs that are equally quick, those of fewer regions send fewer bytes between regions. */
  private record Candidate(List<List<Integer>> hubs, int nodesLacking, long cost, int regions) {
    static final Comparator<Candidate> ORDER =
        Comparator.comparingInt(Candidate::nodesLacking)
            .thenComparingLong(Candidate::cost)
            .thenComparingInt(Candidate::regions);
  }

  private final Cluster cluster;
  private final int[][] nodesByRegion;
  private final Survive survive;
  private final FeedPaths paths;
  private final int size;

  HubChoice(Cluster cluster, int[][] nodesByRegion, Survive survive) {
    this.cluster = cluster;
    this.nodesByRegion = nodesByRegion;
    this.survive = survive;
    paths = new FeedPaths(cluster, nodesByRegion);
    size = Placement.count(nodesByRegion);
  }

  /** None if the regions can't bear any. */
  List<List<Integer>> choose() {
    List<String> names = cluster.settings().ownerRegions().names();
    return names.isEmpty() ? quickest() : named(names);
  }

  /** Whether hubs that were chosen for other members will still do. Moving one costs much. */
  boolean mayStay(List<List<Integer>> hubs) {
    if (!cluster.settings().ownerRegions().names().isEmpty()) {
      return hubs.equals(choose());
    }
    return hubs.size() >= hubCount()
        && hubs.stream().allMatch(hub -> 2 * ONE_NODE_IN * nodesIn(hub) >= size);
  }

  private int hubCount() {
    return Math.min(cluster.replicas(), paths.regions().length);
  }

  /** A hub for each region, and then the nearest two are merged while there are too many. */
  private List<List<Integer>> named(List<String> names) {
    List<List<Integer>> hubs = new ArrayList<>();
    for (int region : paths.regions()) {
      if (names.contains(cluster.regions().names().get(region))) {
        hubs.add(List.of(region));
      }
    }
    while (hubs.size() > cluster.replicas()) {
      int first = 0;
      int second = 1;
      for (int b = 1; b < hubs.size(); b++) {
        for (int a = 0; a < b; a++) {
          if (span(hubs.get(a), hubs.get(b)) < span(hubs.get(first), hubs.get(second))) {
            first = a;
            second = b;
          }
        }
      }
      List<Integer> merged = hubs.remove(second);
      hubs.set(first, Stream.concat(hubs.get(first).stream(), merged.stream()).sorted().toList());
    }
    return List.copyOf(hubs);
  }

  private long span(List<Integer> one, List<Integer> other) {
    return one.stream()
        .flatMapToLong(a -> other.stream().mapToLong(b -> paths.oneWayMicros(a, b)))
        .max()
        .orElseThrow();
  }

  /** Swaps one region at a time for as long as that gains. There are too many sets to try all. */
  private List<List<Integer>> quickest() {
    int[] cores = IntStream.of(paths.regions()).limit(hubCount()).toArray();
    Candidate best = around(cores);
    for (int[] before = {}; before != cores; ) {
      before = cores;
      for (int place = 0; place < before.length; place++) {
        for (int region : paths.regions()) {
          if (!Nodes.contains(before, region)) {
            int[] swapped = Nodes.replaced(before, place, region);
            Candidate other = around(swapped);
            if (Candidate.ORDER.compare(other, best) < 0) {
              best = other;
              cores = swapped;
            }
          }
        }
      }
    }
    return best.nodesLacking == 0 ? best.hubs : List.of();
  }

  /** A hub around each of these regions, with as many of the nearest others as it needs. */
  private Candidate around(int[] cores) {
    int leastNodes = Math.max(LEAST_NODES, Nodes.ceilDiv(size, ONE_NODE_IN));
    List<Integer> free = new ArrayList<>(IntStream.of(paths.regions()).boxed().toList());
    free.removeIf(region -> Nodes.contains(cores, region));
    List<List<Integer>> hubs = new ArrayList<>();
    int lacking = 0;
    for (int core : IntStream.of(cores).sorted().toArray()) {
      List<Integer> hub = new ArrayList<>(List.of(core));
      while (nodesIn(hub) < leastNodes && !free.isEmpty()) {
        Integer nearest =
            Collections.min(free, Comparator.comparingLong(one -> paths.oneWayMicros(core, one)));
        free.remove(nearest);
        hub.add(nearest);
      }
      lacking += Math.max(0, leastNodes - nodesIn(hub));
      hubs.add(hub.stream().sorted().toList());
    }
    Placement placement = new Placement(survive, List.copyOf(hubs));
    HolderRegions holders = new HolderRegions(placement, paths, nodesByRegion);
    int[][] lanes =
        IntStream.of(paths.regions().length <= MOST_REGIONS_PLANNED ? paths.regions() : new int[0])
            .mapToObj(home -> holders.next(home, 0))
            .toArray(int[][]::new);
    return new Candidate(
        placement.hubs(), lacking, paths.cost(placement, lanes), placement.hubRegions().length);
  }

  private int nodesIn(List<Integer> hub) {
    return hub.stream().mapToInt(region -> nodesByRegion[region].length).sum();
  }
}
