package io.tidemark.simulator.fault;

import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import java.util.Arrays;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The power fails everywhere, and one holder of a lane does not come back with the others. Half the
 * time another of its holders comes back from a block snapshot, which it may not notice.
 */
final class OneStaysAway {
  private static final Logger LOG = LoggerFactory.getLogger(OneStaysAway.class);

  /** Longer than a start waits for a fifth holder. */
  private static final long LATE_MICROS = 5 * Micros.SECOND;

  private final World world;
  private final PowerFaults power;
  private final DiskDamage damage;
  private final RandomDraws draws;

  OneStaysAway(World world, PowerFaults power, DiskDamage damage, RandomDraws draws) {
    this.world = world;
    this.power = power;
    this.damage = damage;
    this.draws = draws;
  }

  /** Runs the world until the others have started. Returns what brings the missing node back. */
  Runnable strike(int missing) {
    int[] others =
        Arrays.stream(world.layout().holders(missing)).filter(node -> node != missing).toArray();
    int old = draws.pick(others);
    SimulatedDisk snapshot = damage.backUp(old);
    world.runFor(draws.roughly(10 * Micros.MILLI, 2 * Micros.SECOND));
    LOG.info("The power fails, and node {} stays away", missing);
    Runnable restart = power.stop(SimulatedMachine::crash, world.layout().members());
    Runnable bringBack = power.stop(SimulatedMachine::crash, missing);
    boolean isReverted = draws.oneIn(2);
    if (isReverted) {
      LOG.info("Node {} has an old disk", old);
      damage.revert(old, snapshot).run();
    }
    world.runFor(draws.roughly(Micros.MILLI, 2 * Micros.SECOND));
    restart.run();
    // A node that notices counts as empty, and its lanes then need all their other holders.
    if (isReverted && world.machine(old).disk().markFolder().isPresent()) {
      world.runFor(LATE_MICROS);
      LOG.info("Node {} comes back, since a mark_dir shows the old disk", missing);
      bringBack.run();
      return () -> {};
    }
    return bringBack;
  }
}
