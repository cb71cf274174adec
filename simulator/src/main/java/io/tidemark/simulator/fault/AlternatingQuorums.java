package io.tidemark.simulator.fault;

import io.tidemark.testkit.world.World;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import java.util.Arrays;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node goes on with one holder of its lane, then with another, and then, after losing its disk,
 * with the first again. Only the node knew what it did with the second, and it has forgotten.
 */
final class AlternatingQuorums {
  private static final Logger LOG = LoggerFactory.getLogger(AlternatingQuorums.class);

  /** The story is told by then. */
  static final long LENGTH_MICROS = 7 * Micros.SECOND;

  private final World world;
  private final DiskDamage damage;
  private final RandomDraws draws;
  private Cancellable cut = Cancellable.NOTHING;

  AlternatingQuorums(World world, DiskDamage damage, RandomDraws draws) {
    this.world = world;
    this.damage = damage;
    this.draws = draws;
  }

  /** Returns what stops the story. */
  Runnable start(int node) {
    int[] held = world.layout().lanesHeldBy(node);
    int[] holders = held.length == 0 ? held : world.layout().holders(draws.pick(held));
    int[] others = Arrays.stream(holders).filter(holder -> holder != node).toArray();
    if (others.length < 2) {
      return () -> {};
    }
    int first = draws.below(2);
    int partner = others[first];
    int rival = others[1 - first];
    damage.backUp(node);
    cutOff(rival);
    long healAt = 2 * Micros.SECOND + draws.between(0, Micros.SECOND);
    long swapAt = healAt + draws.pick(0, 1) * draws.between(0, Micros.SECOND);
    long backAt = swapAt + 1 + draws.between(Micros.SECOND, 2 * Micros.SECOND);
    Runnable goBack =
        () -> {
          cutOff(rival);
          (draws.oneIn(2) ? damage.wipe(node) : damage.rollBack(node)).run();
        };
    Cancellable[] steps = {
      world.loop().schedule(healAt, () -> cut.cancel()),
      world.loop().schedule(swapAt + 1, () -> cutOff(partner)),
      world.loop().schedule(backAt, goBack)
    };
    return () -> {
      Arrays.stream(steps).forEach(Cancellable::cancel);
      cut.cancel();
    };
  }

  private void cutOff(int node) {
    LOG.info("Now node {} is the one that is cut off", node);
    cut.cancel();
    cut = world.network().isolate(node);
  }
}
