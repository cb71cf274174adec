package io.tidemark.cluster;

import java.util.stream.IntStream;

/**
 * How long news of a saved entry takes by distance alone. It goes from the lane's home to the
 * holder that feeds the relays, its <i>feeder</i>, and from there to the owners in every region.
 */
final class FeedPaths {
  private final Cluster cluster;
  private final int[][] nodesByRegion;

  /** The regions that have active nodes. */
  private final int[] regions;

  FeedPaths(Cluster cluster, int[][] nodesByRegion) {
    this.cluster = cluster;
    this.nodesByRegion = nodesByRegion;
    regions =
        IntStream.range(0, nodesByRegion.length).filter(r -> nodesByRegion[r].length > 0).toArray();
  }

  /**
   * A lane's holders with the better feeder in second place. Of two followers, that is the one
   * through which the farthest region hears soonest, which need not be the nearer.
   */
  int[] withFeederSecond(int[] holders) {
    boolean swap =
        holders.length == 3
            && toFarthestMicros(holders[0], holders[2]) < toFarthestMicros(holders[0], holders[1]);
    return swap ? new int[] {holders[0], holders[2], holders[1]} : holders;
  }

  /** By region: how long after a window's end the farthest lane is heard from there. */
  long[] fedAfterMicros(int[][] holders) {
    long[] fedAfter = new long[nodesByRegion.length];
    for (int source : regions) {
      int[] lane = holders[nodesByRegion[source][0]];
      for (int region : regions) {
        fedAfter[region] =
            Math.max(fedAfter[region], pathMicros(lane[0], lane[lane.length / 2], region));
      }
    }
    return fedAfter;
  }

  private long toFarthestMicros(int home, int feeder) {
    return IntStream.of(regions)
        .mapToLong(region -> pathMicros(home, feeder, region))
        .max()
        .orElse(0);
  }

  private long pathMicros(int home, int feeder, int region) {
    Regions distances = cluster.regions();
    int via = cluster.region(feeder);
    return (distances.roundTripMicros(cluster.region(home), via)
            + distances.roundTripMicros(via, region))
        / 2;
  }
}
