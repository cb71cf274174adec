package io.tidemark.simulator.fault;

import io.tidemark.simulator.check.SimulatedCluster;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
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

  private final SimulatedCluster nodes;
  private final World world;
  private final DiskDamage damage;
  private final RandomDraws draws;
  private Cancellable cut = Cancellable.NOTHING;
  private boolean awake;

  ReplacedMachine(SimulatedCluster nodes, DiskDamage damage, RandomDraws draws) {
    this.nodes = nodes;
    this.world = nodes.world();
    this.damage = damage;
    this.draws = draws;
  }

  /** Returns what stops the story. */
  Runnable start(int node) {
    SimulatedMachine machine = world.machine(node);
    int far = draws.pick(nodes.replication().holders(node));
    if (far == node || !damage.replace(node)) {
      LOG.info("Spared");
      return () -> {};
    }
    long cutAt = draws.between(0, 2 * Micros.SECOND);
    long wakeAt = cutAt + draws.between(0, 1_500 * Micros.MILLI);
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
