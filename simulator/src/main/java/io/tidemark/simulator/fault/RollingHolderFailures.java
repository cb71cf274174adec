package io.tidemark.simulator.fault;

import io.tidemark.simulator.check.SimulatedCluster;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Whichever nodes hold one lane fail one after another, each at about the time that the last is
 * being replaced. Some come back early, perhaps with an old disk, to a lane that has moved on.
 */
final class RollingHolderFailures {
  private static final Logger LOG = LoggerFactory.getLogger(RollingHolderFailures.class);

  static final long LENGTH_MICROS = 10 * Micros.SECOND;

  private final SimulatedCluster nodes;
  private final World world;
  private final PowerFaults power;
  private final DiskDamage damage;
  private final RandomDraws draws;
  private final List<Runnable> heals = new ArrayList<>();
  private Cancellable next = Cancellable.NOTHING;

  RollingHolderFailures(
      SimulatedCluster nodes, PowerFaults power, DiskDamage damage, RandomDraws draws) {
    this.nodes = nodes;
    this.world = nodes.world();
    this.power = power;
    this.damage = damage;
    this.draws = draws;
  }

  /** Returns what stops the story. */
  Runnable start(int lane) {
    for (int holder : nodes.replication().holders(lane)) {
      damage.backUp(holder);
    }
    step(lane);
    return () -> {
      next.cancel();
      heals.forEach(Runnable::run);
    };
  }

  private void step(int lane) {
    int node = draws.pick(nodes.replication().holders(lane));
    int how = draws.below(5);
    LOG.info("Node {}, which holds lane {}, fails in way {}", node, lane, how);
    heals.add(
        switch (how) {
          case 0 -> damage.wipe(node);
          case 1 -> damage.rollBack(node);
          case 2 -> power.stop(SimulatedMachine::crash, node);
          default -> world.network().isolate(node)::cancel;
        });
    if (heals.size() > 1 && draws.oneIn(2)) {
      heals.remove(draws.below(heals.size())).run();
    }
    long awayAfter = world.layout().settings().awayAfterMicros();
    long gap = awayAfter + draws.between(0, 1_500 * Micros.MILLI);
    next = world.loop().schedule(gap, () -> step(lane));
  }
}
