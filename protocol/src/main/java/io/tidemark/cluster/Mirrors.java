package io.tidemark.cluster;

import java.util.stream.IntStream;

/**
 * The nodes through which a region's readers follow a partition. A <i>mirror</i> gets results from
 * an owner in another region once, and gives them to all readers in its own. Any node can do that,
 * so readers that disagree about the mirrors only cost bytes.
 */
public final class Mirrors {
  /** One for each of the two owners that a subscription follows, and a spare for each. */
  private static final int MOST = 4;

  private Mirrors() {}

  /** The partition's owners in that region, and then other nodes of it. There may be none. */
  public static int[] of(Layout layout, int region, int partition) {
    int[] nodes = layout.nodesIn(region);
    // Neighbouring partitions have the same owners, so they share connections too.
    int first = partition * nodes.length / layout.partitions();
    return IntStream.concat(
            IntStream.of(layout.owners(partition))
                .filter(owner -> layout.cluster().region(owner) == region),
            IntStream.range(0, nodes.length).map(step -> nodes[(first + step) % nodes.length]))
        .distinct()
        .limit(MOST)
        .toArray();
  }

  /** The same nodes, if the region has no owner of the partition. Otherwise there are none. */
  public static int[] withoutOwner(Layout layout, int region, int partition) {
    for (int owner : layout.owners(partition)) {
      if (layout.cluster().region(owner) == region) {
        return new int[0];
      }
    }
    return of(layout, region, partition);
  }

  /**
   * The same nodes, in the order in which to try them for one owner in another region. The two
   * soonest owners are followed through different nodes, so that no one pause delays both.
   */
  public static int[] of(Layout layout, int region, int partition, int owner) {
    int[] mirrors = of(layout, region, partition);
    if (mirrors.length == 0) {
      return mirrors;
    }
    int sooner = ownersBefore(layout, region, partition, owner);
    return IntStream.of(sooner, sooner + 2, sooner + 1, sooner + 3)
        .map(place -> mirrors[place % mirrors.length])
        .distinct()
        .toArray();
  }

  /** How many of the partition's owners that region's readers would rather follow. */
  public static int ownersBefore(Layout layout, int region, int partition, int owner) {
    long ownMicros = finalArrivesMicros(layout, owner, region);
    int sooner = 0;
    for (int other : layout.owners(partition)) {
      long micros = finalArrivesMicros(layout, other, region);
      if (layout.cluster().region(other) == region
          || micros < ownMicros
          || (micros == ownMicros && other < owner)) {
        sooner++;
      }
    }
    return sooner;
  }

  /** How long after a window's end an owner's final can be in that region, by distance alone. */
  public static long finalArrivesMicros(Layout layout, int owner, int region) {
    Cluster cluster = layout.cluster();
    return layout.fedAfterMicros(owner)
        + cluster.regions().roundTripMicros(region, cluster.region(owner)) / 2;
  }
}
