package io.tidemark.simulator.fault;

import io.tidemark.simulator.check.Fleet;
import io.tidemark.simulator.world.Machine;
import io.tidemark.simulator.world.World;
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
final class Attrition {
  private static final Logger LOG = LoggerFactory.getLogger(Attrition.class);

  static final long LENGTH_MICROS = 10 * Micros.SECOND;

  private final Fleet fleet;
  private final World world;
  private final Power power;
  private final DiskDamage damage;
  private final Dice dice;
  private final List<Runnable> cures = new ArrayList<>();
  private Cancellable next = Cancellable.NOTHING;

  Attrition(Fleet fleet, Power power, DiskDamage damage, Dice dice) {
    this.fleet = fleet;
    this.world = fleet.world();
    this.power = power;
    this.damage = damage;
    this.dice = dice;
  }

  /** Returns what stops the story. */
  Runnable start(int lane) {
    for (int holder : fleet.ledger().holders(lane)) {
      damage.backUp(holder);
    }
    step(lane);
    return () -> {
      next.cancel();
      cures.forEach(Runnable::run);
    };
  }

  private void step(int lane) {
    int node = dice.pick(fleet.ledger().holders(lane));
    int how = dice.below(5);
    LOG.info("Node {}, which holds lane {}, fails in way {}", node, lane, how);
    cures.add(
        switch (how) {
          case 0 -> damage.wipe(node);
          case 1 -> damage.rollBack(node);
          case 2 -> power.stop(Machine::crash, node);
          default -> world.network().isolate(node)::cancel;
        });
    if (cures.size() > 1 && dice.oneIn(2)) {
      cures.remove(dice.below(cures.size())).run();
    }
    long awayAfter = world.layout().settings().awayAfter();
    long gap = awayAfter + dice.between(0, 1_500 * Micros.MILLI);
    next = world.loop().schedule(gap, () -> step(lane));
  }
}
