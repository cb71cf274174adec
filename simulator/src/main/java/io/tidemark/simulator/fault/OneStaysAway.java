package io.tidemark.simulator.fault;

import io.tidemark.recovery.folder.CopiedFolder;
import io.tidemark.simulator.check.SimulatedCluster;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import java.util.Arrays;
import java.util.Optional;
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

  private final SimulatedCluster nodes;
  private final World world;
  private final PowerFaults power;
  private final DiskDamage damage;
  private final RandomDraws draws;

  OneStaysAway(SimulatedCluster nodes, PowerFaults power, DiskDamage damage, RandomDraws draws) {
    this.nodes = nodes;
    this.world = nodes.world();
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
    return cutPower(missing, old, draws.oneIn(2) ? Optional.of(snapshot) : Optional.empty());
  }

  /** The node {@code old} comes back from the snapshot, if there is one. */
  Runnable cutPower(int missing, int old, Optional<SimulatedDisk> snapshot) {
    LOG.info("The power fails, and node {} stays away", missing);
    Runnable restart = power.stop(SimulatedMachine::crash, world.layout().members());
    Runnable bringBack = power.stop(SimulatedMachine::crash, missing);
    if (snapshot.isPresent()) {
      LOG.info("Node {} has an old disk", old);
      damage.revert(old, snapshot.get()).run();
    }
    world.runFor(draws.roughly(Micros.MILLI, 2 * Micros.SECOND));
    restart.run();
    // A node that notices counts as empty, and its lanes then need all their other holders.
    if (snapshot.isPresent() && knowsThatItWentBack(old)) {
      world.runFor(LATE_MICROS);
      LOG.info("Node {} comes back, since the old disk is known to be old", missing);
      bringBack.run();
      return () -> {};
    }
    return bringBack;
  }

  /** The machine's note may lag, and follows only events, so it shows some snapshots only. */
  private boolean knowsThatItWentBack(int node) {
    SimulatedDisk disk = world.machine(node).disk();
    return disk.markFolder().isPresent()
        || (disk.noteFolder().isPresent()
            && nodes.status(node).folder() == CopiedFolder.State.OLD_COPY);
  }
}
