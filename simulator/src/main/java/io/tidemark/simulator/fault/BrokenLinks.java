package io.tidemark.simulator.fault;

import io.tidemark.simulator.check.Fleet;
import io.tidemark.simulator.world.World;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Links that break and are never mended, so that the cluster has to recover from all its other
 * faults without them. Each node still reaches a majority, against which to check its clock: one
 * link breaks among three or four nodes, and two among more.
 */
public final class BrokenLinks {
  private static final Logger LOG = LoggerFactory.getLogger(BrokenLinks.class);

  private BrokenLinks() {}

  /** Most are between one lane's holders, and some are broken from the start. */
  public static void schedule(Fleet fleet, Dice dice, long duration) {
    World world = fleet.world();
    int size = world.machines().size();
    int[] everyone = IntStream.range(0, size).toArray();
    int[] focus = world.layout().holders(dice.below(size));
    for (int i = 0; i < Math.min(2, (size - 1) / 2); i++) {
      int[] ends = dice.oneIn(4) ? everyone : focus;
      int first = dice.below(ends.length);
      int from = ends[first];
      int to = ends[(first + 1 + dice.below(ends.length - 1)) % ends.length];
      boolean bothWays = dice.oneIn(2);
      long at = dice.oneIn(4) ? 0 : dice.between(0, duration);
      world.loop().schedule(at, () -> cut(fleet, from, to, bothWays));
    }
  }

  private static void cut(Fleet fleet, int from, int to, boolean bothWays) {
    LOG.info(
        "The link from {} to {} breaks for good, {}", from, to, bothWays ? "both ways" : "one way");
    fleet.excuses().broke(from, to);
    fleet.world().network().cutOneWay(from, to);
    if (bothWays) {
      fleet.world().network().cutOneWay(to, from);
    }
  }
}
