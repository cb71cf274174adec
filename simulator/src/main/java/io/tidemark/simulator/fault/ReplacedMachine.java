package io.tidemark.simulator.fault;

import io.tidemark.simulator.check.Fleet;
import io.tidemark.simulator.world.Machine;
import io.tidemark.simulator.world.World;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import java.util.Arrays;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A machine hangs, and an empty one is started under its name. Later another holder of one of its
 * lanes is cut off, and the old machine wakes on that side, so two live processes have one name.
 */
final class ReplacedMachine {
  private static final Logger LOG = LoggerFactory.getLogger(ReplacedMachine.class);

  /** The story is told by then. */
  static final long LENGTH_MICROS = 6 * Micros.SECOND;

  private final Fleet fleet;
  private final World world;
  private final DiskDamage damage;
  private final Dice dice;
  private Cancellable cut = Cancellable.NOTHING;
  private boolean awake;

  ReplacedMachine(Fleet fleet, DiskDamage damage, Dice dice) {
    this.fleet = fleet;
    this.world = fleet.world();
    this.damage = damage;
    this.dice = dice;
  }

  /** Returns what stops the story. */
  Runnable start(int node) {
    Machine machine = world.machine(node);
    int far = dice.pick(fleet.ledger().holders(node));
    if (far == node || !damage.replace(node)) {
      LOG.info("Spared");
      return () -> {};
    }
    long cutAt = dice.between(0, 2 * Micros.SECOND);
    long wakeAt = cutAt + dice.between(0, 1_500 * Micros.MILLI);
    Runnable separate =
        () -> {
          LOG.info("Node {} is cut off from all but the old machine", far);
          cut =
              world
                  .network()
                  .drop(
                      (from, to, message) ->
                          (from == far) != (to == far) && !isWith(node, from, to));
        };
    Runnable wake =
        () -> {
          LOG.info("The old machine of node {} wakes beside node {}", node, far);
          awake = true;
          machine.wakeReplaced(other -> other == far);
        };
    Cancellable[] steps = {
      world.loop().schedule(cutAt, separate), world.loop().schedule(wakeAt + 1, wake)
    };
    return () -> {
      Arrays.stream(steps).forEach(Cancellable::cancel);
      cut.cancel();
      machine.endReplaced();
    };
  }

  private boolean isWith(int node, int from, int to) {
    return awake && (from == node || to == node);
  }
}
