package io.tidemark.cluster;

import java.util.Arrays;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * How many nodes, or else how many regions, may fail at the same moment without stopping finals,
 * whichever they are. A cluster survives the least of what its lanes and partitions do.
 */
public record Survival(int nodes, int regions) {
  /** Where there is nothing to lose. */
  public static final Survival ANYTHING = new Survival(Integer.MAX_VALUE, Integer.MAX_VALUE);

  /** Of one lane or partition, which goes on while {@code needed} of its working copies do. */
  public static Survival of(Cluster cluster, int[] working, int needed) {
    int[] copies = new int[cluster.regions().names().size()];
    IntStream.of(working).forEach(node -> copies[cluster.region(node)]++);
    Arrays.sort(copies);
    int regions = 0;
    for (int left = working.length - copies[copies.length - 1]; left >= needed; ) {
      regions++;
      left -= copies[copies.length - 1 - regions];
    }
    return new Survival(Math.max(0, working.length - needed), regions);
  }

  /**
   * Once stand-ins have taken the places of the nodes that are not available. While copies move,
   * some may be where they were, so the old placement counts too.
   */
  public static Survival of(Layout layout, Availability available) {
    Survival moved = onceMoved(layout, available);
    return layout.movingFrom().map(old -> moved.min(of(old, available))).orElse(moved);
  }

  public static Survival onceMoved(Layout layout, Availability available) {
    Survival least = ANYTHING;
    int majority = layout.holdersPerLane() / 2 + 1;
    for (int lane : layout.nodes(MemberState.ACTIVE)) {
      least = least.min(of(layout.cluster(), layout.holders(lane, available), majority));
    }
    for (int partition = 0; partition < layout.partitions(); partition++) {
      least = least.min(of(layout.cluster(), layout.owners(partition, available), 1));
    }
    return least;
  }

  public Survival min(Survival other) {
    return new Survival(Math.min(nodes, other.nodes), Math.min(regions, other.regions));
  }

  /** The highest value of {@code survive} that this meets. */
  public Optional<Survive> level() {
    return Arrays.stream(Survive.values()).filter(this::meets).reduce((lower, higher) -> higher);
  }

  public boolean meets(Survive level) {
    return nodes >= level.nodes() && regions >= level.regions();
  }

  /** In words, to follow "It survives". */
  public String describe() {
    return level()
        .map(
            level ->
                switch (level) {
                  case ONE -> "the loss of a node or a region (one)";
                  case TWO_NODES -> "the loss of any two nodes at once, or of a region (two-nodes)";
                  case TWO_REGIONS -> "the loss of any two nodes or regions at once (two-regions)";
                })
        .orElse(
            nodes == 0
                ? "no failure for sure"
                : "the loss of %s, but not of a region"
                    .formatted(nodes == 1 ? "a node" : "any two nodes at once"));
  }
}
