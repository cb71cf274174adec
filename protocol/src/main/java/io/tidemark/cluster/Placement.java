package io.tidemark.cluster;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The rule by which a {@link Layout} places copies: the settings {@code survive} and {@code
 * owner_regions}, with each {@code auto} decided. It is decided at the founding or by {@code
 * configure}, and then stays while members come and go, unless a hub loses too many of its nodes.
 *
 * @param hubs where owners are. A hub is a region, or a few neighbouring ones, and has one owner of
 *     every partition, or more if hubs are fewer than {@code replicas}. None if owners are spread
 *     over all regions
 */
public record Placement(Survive survive, List<List<Integer>> hubs) {
  /**
   * In a smaller cluster, five holders are most of the nodes, and three hubs would leave half of
   * the machines without a key to compute.
   */
  static final int LARGE_ENOUGH = 10;

  /** What the cluster's settings ask for, given each region's active nodes. */
  static Placement of(Cluster cluster, int[][] nodesByRegion) {
    return of(cluster, nodesByRegion, surviveOf(cluster, nodesByRegion));
  }

  static Survive surviveOf(Cluster cluster, int[][] nodesByRegion) {
    return cluster.settings().survive().orElseGet(() -> fitting(cluster, nodesByRegion));
  }

  static Placement of(Cluster cluster, int[][] nodesByRegion, Survive survive) {
    OwnerRegions asked = cluster.settings().ownerRegions();
    boolean spreads =
        asked.equals(OwnerRegions.ALL)
            || (asked.equals(OwnerRegions.AUTO) && count(nodesByRegion) < LARGE_ENOUGH);
    return new Placement(
        survive, spreads ? List.of() : new HubChoice(cluster, nodesByRegion, survive).choose());
  }

  /** Five holders, unless they would have to crowd into a region where three need not. */
  static Survive fitting(Cluster cluster, int[][] nodesByRegion) {
    if (cluster.settings().replicas() == Survive.TWO_REGIONS.holders()) {
      return Survive.TWO_REGIONS;
    }
    int regions = seats(nodesByRegion, 1);
    boolean crowds =
        regions >= Survive.ONE.holders()
            && seats(nodesByRegion, Survive.TWO_NODES.holdersPerRegion())
                < Survive.TWO_NODES.holders();
    return count(nodesByRegion) < LARGE_ENOUGH || crowds ? Survive.ONE : Survive.TWO_NODES;
  }

  /** The placement once the members have changed. */
  Placement after(Cluster cluster, int[][] nodesByRegion) {
    if (!hasHubs()) {
      return this;
    }
    HubChoice choice = new HubChoice(cluster, nodesByRegion, survive);
    return choice.mayStay(hubs) ? this : new Placement(survive, choice.choose());
  }

  /** Five replicas are spread over however many regions there are, and so promise less. */
  Survive promised(Cluster cluster) {
    return cluster.replicas() == Survive.TWO_REGIONS.holders() ? Survive.TWO_NODES : survive;
  }

  public boolean hasHubs() {
    return !hubs.isEmpty();
  }

  /** The regions of all hubs, in order. */
  public int[] hubRegions() {
    return hubs.stream().flatMap(List::stream).mapToInt(region -> region).sorted().toArray();
  }

  /** The number of the hub that a region is in, or -1. */
  public int hubOf(int region) {
    for (int hub = 0; hub < hubs.size(); hub++) {
      if (hubs.get(hub).contains(region)) {
        return hub;
      }
    }
    return -1;
  }

  /** A hub's active nodes, region by region. */
  static int[] nodesOf(List<Integer> hub, int[][] nodesByRegion) {
    return hub.stream().flatMapToInt(region -> IntStream.of(nodesByRegion[region])).toArray();
  }

  static int count(int[][] nodesByRegion) {
    return seats(nodesByRegion, Integer.MAX_VALUE);
  }

  private static int seats(int[][] nodesByRegion, int perRegion) {
    return Arrays.stream(nodesByRegion).mapToInt(nodes -> Math.min(perRegion, nodes.length)).sum();
  }
}
