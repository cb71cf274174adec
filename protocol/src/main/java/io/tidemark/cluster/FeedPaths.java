package io.tidemark.cluster;

import io.tidemark.time.Micros;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/**
 * How long news of a saved entry takes by distance alone. It goes from the lane's leader to a
 * holder that feeds relays, a <i>feeder</i>, and from there to the owners. Where this class takes a
 * lane as its holders' regions, the leader's comes first.
 */
final class FeedPaths {
  private final Cluster cluster;
  private final int[][] nodesByRegion;

  /** The regions that have active nodes. */
  private final int[] regions;

  /** By region: no sooner than this after a window's end can it hear from the farthest lane. */
  private final long[] directMicros;

  FeedPaths(Cluster cluster, int[][] nodesByRegion) {
    this.cluster = cluster;
    this.nodesByRegion = nodesByRegion;
    regions =
        IntStream.range(0, nodesByRegion.length).filter(r -> nodesByRegion[r].length > 0).toArray();
    directMicros = new long[nodesByRegion.length];
    for (int source : regions) {
      Arrays.setAll(directMicros, to -> Math.max(directMicros[to], oneWayMicros(source, to)));
    }
  }

  int[] regions() {
    return regions;
  }

  long oneWayMicros(int from, int to) {
    return cluster.regions().roundTripMicros(from, to) / 2;
  }

  /**
   * How long after an entry is appended a holder in some region knows that it is committed. Each
   * holder tells the others of its sync, so that is when a majority of those notices has come.
   */
  long knownMicros(int[] lane, int majority, int region) {
    long[] notices = new long[lane.length];
    for (int seat = 0; seat < lane.length; seat++) {
      notices[seat] = oneWayMicros(lane[0], lane[seat]) + oneWayMicros(lane[seat], region);
    }
    Arrays.sort(notices);
    return Math.max(oneWayMicros(lane[0], region), notices[Math.min(majority, lane.length) - 1]);
  }

  /** By region: when it hears that from the best holder, for the slowest of some lanes. */
  long[] heardMicros(Placement placement, int[]... lanes) {
    long[] heard = new long[nodesByRegion.length];
    for (int[] lane : lanes) {
      long[] known = new long[lane.length];
      Arrays.setAll(known, seat -> knownMicros(lane, placement.survive().nodes() + 1, lane[seat]));
      for (int region = 0; region < heard.length; region++) {
        long soonest = Long.MAX_VALUE;
        for (int seat = 0; seat < lane.length; seat++) {
          soonest = Math.min(soonest, known[seat] + oneWayMicros(lane[seat], region));
        }
        heard[region] = Math.max(heard[region], soonest);
      }
    }
    return heard;
  }

  /**
   * Orders ways to place some lanes and the hubs: by how long the worst-placed subscriber waits for
   * a final, and then by how soon the hubs hear of these lanes. A hub has a final only once it has
   * heard from every region, so the quickest hub for one lane need not be that for a subscriber.
   */
  long cost(Placement placement, int[]... lanes) {
    long[] heard = heardMicros(placement, lanes);
    long worst = 0;
    for (int subscriber : regions) {
      long soonest = Long.MAX_VALUE;
      for (List<Integer> hub : placement.hubs()) {
        long slowest = 0;
        for (int owner : hub) {
          long fed = Math.max(heard[owner], directMicros[owner]);
          slowest = Math.max(slowest, fed + oneWayMicros(owner, subscriber));
        }
        soonest = Math.min(soonest, slowest);
      }
      worst = Math.max(worst, soonest);
    }
    long sum = 0;
    for (List<Integer> hub : placement.hubs()) {
      sum += heard[hub.get(0)];
    }
    return worst * Micros.MILLI + sum / Micros.MILLI;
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

  /**
   * As {@link #fedAfterMicros} estimates it for {@link OwnerGroups}, whose choices must not change.
   */
  long[] throughMiddleHolderMicros(int[][] holders) {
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

  /** By region: how long after a window's end the farthest lane is heard from there. */
  long[] fedAfterMicros(Placement placement, int[][] holders) {
    int[][] lanes = new int[regions.length][];
    Arrays.setAll(lanes, source -> holders[nodesByRegion[regions[source]][0]]);
    if (placement.hasHubs()) {
      return heardMicros(
          placement, Arrays.stream(lanes).map(this::regionsOf).toArray(int[][]::new));
    }
    long[] fedAfter = new long[nodesByRegion.length];
    for (int[] lane : lanes) {
      int feeder = withBestFeederFirst(lane)[0];
      Arrays.setAll(fedAfter, to -> Math.max(fedAfter[to], heardMicros(lane, feeder, to)));
    }
    return fedAfter;
  }

  /**
   * A lane's holders, beginning with the one through which the farthest region hears soonest. Of
   * three, that has been put second: see {@link #withFeederSecond}.
   */
  int[] withBestFeederFirst(int[] holders) {
    int best = Math.min(1, holders.length - 1);
    for (int seat = 2; holders.length > 3 && seat < holders.length; seat++) {
      if (lastHeardMicros(holders, holders[seat]) < lastHeardMicros(holders, holders[best])) {
        best = seat;
      }
    }
    return best <= 0 ? holders : withFirst(holders, best);
  }

  /**
   * A lane's holders by how soon a region hears of a commit through each. Those in that region go
   * first in any case, since their bytes leave no region; and a follower goes before the home,
   * whose failure its feed outlasts.
   */
  int[] soonestFirst(int region, int lane, int[] holders) {
    return IntStream.of(holders)
        .boxed()
        .sorted(
            Comparator.<Integer>comparingLong(
                    node -> cluster.region(node) == region ? 0 : heardMicros(holders, node, region))
                .thenComparing(node -> node == lane))
        .mapToInt(node -> node)
        .toArray();
  }

  /** For a relay that has been put beside a feeder. Of equally near holders, that goes first. */
  int[] nearestFirst(int region, int[] holders) {
    return IntStream.of(withBestFeederFirst(holders))
        .boxed()
        .sorted(Comparator.comparingLong(node -> oneWayMicros(region, cluster.region(node))))
        .mapToInt(node -> node)
        .toArray();
  }

  /** For a lane without its home. Empty if it makes no known difference. */
  OptionalInt bestLeader(Placement placement, List<Integer> holders) {
    int[] lane = regionsOf(holders.stream().mapToInt(node -> node).toArray());
    if (placement.hasHubs()) {
      return IntStream.range(0, lane.length)
          .boxed()
          .min(Comparator.comparingLong(seat -> cost(placement, withFirst(lane, seat))))
          .stream()
          .mapToInt(holders::get)
          .findFirst();
    }
    // The feeder of three needs a round trip as the leader, but only half of one as a follower.
    return lane.length != 3
        ? OptionalInt.empty()
        : OptionalInt.of(
            holders.get(oneWayMicros(lane[1], lane[0]) <= oneWayMicros(lane[1], lane[2]) ? 0 : 2));
  }

  private long lastHeardMicros(int[] holders, int feeder) {
    int via = cluster.region(feeder);
    return knownMicros(regionsOf(holders), holders.length / 2 + 1, via) + directMicros[via];
  }

  private long heardMicros(int[] holders, int feeder, int region) {
    int via = cluster.region(feeder);
    return knownMicros(regionsOf(holders), holders.length / 2 + 1, via) + oneWayMicros(via, region);
  }

  private int[] regionsOf(int[] nodes) {
    return IntStream.of(nodes).map(cluster::region).toArray();
  }

  private static int[] withFirst(int[] seats, int first) {
    return Nodes.replaced(Nodes.replaced(seats, first, seats[0]), 0, seats[first]);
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
