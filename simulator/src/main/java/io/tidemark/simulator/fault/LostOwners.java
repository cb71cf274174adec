package io.tidemark.simulator.fault;

import io.tidemark.simulator.check.Fleet;
import io.tidemark.simulator.world.Machine;
import io.tidemark.simulator.world.World;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The nodes that compute one partition fail one after another, each soon after a stand-in has begun
 * for the last. In the end no node is left that had the partition's history. Some come back early.
 */
final class LostOwners {
  private static final Logger LOG = LoggerFactory.getLogger(LostOwners.class);
  static final long LENGTH_MICROS = 12 * Micros.SECOND;

  private final Fleet fleet;
  private final World world;
  private final Power power;
  private final DiskDamage damage;
  private final Dice dice;
  private final List<Runnable> cures = new ArrayList<>();
  private final Set<Integer> struck = new HashSet<>();
  private Cancellable next = Cancellable.NOTHING;

  LostOwners(Fleet fleet, Power power, DiskDamage damage, Dice dice) {
    this.fleet = fleet;
    this.world = fleet.world();
    this.power = power;
    this.damage = damage;
    this.dice = dice;
  }

  /** Returns what stops the story. */
  Runnable start() {
    step(dice.below(world.layout().partitions()));
    return () -> {
      next.cancel();
      cures.forEach(Runnable::run);
    };
  }

  /** Archives are derived data, so all owners of a partition may lose theirs at once. */
  Runnable deleteArchives(int node) {
    int[] nodes =
        dice.oneIn(2)
            ? new int[] {node}
            : world.layout().owners(dice.below(world.layout().partitions()));
    LOG.info("Nodes {} lose their archives", nodes);
    Runnable restart = power.stop(Machine::crash, nodes);
    for (int one : nodes) {
      world.machine(one).disk().lose("finals/");
    }
    return restart;
  }

  /**
   * For a while, the node removes finals as it would with the shortest {@code keep}. Then another
   * node may lose its archives, and must not take that removal for its own. At last the node is
   * restarted with the cluster's {@code keep}, and must get its finals back.
   *
   * @param later runs a task after a delay, or when all faults are ended if that is sooner
   */
  Runnable keepLess(int node, BiConsumer<Long, Runnable> later) {
    Cancellable removing = world.loop().every(Micros.SECOND / 4, () -> fleet.removeOldFinals(node));
    return () -> {
      removing.cancel();
      if (dice.oneIn(2)) {
        deleteArchives(dice.pick(world.layout().members())).run();
      }
      later.accept(dice.below(3) * Micros.SECOND, () -> power.stop(Machine::kill, node).run());
    };
  }

  private void step(int partition) {
    int[] left =
        IntStream.concat(
                IntStream.of(world.layout().owners(partition)),
                IntStream.of(fleet.computing(partition)))
            .filter(node -> !struck.contains(node))
            .toArray();
    if (left.length == 0) {
      return;
    }
    int node = left[0];
    int how = dice.below(5);
    struck.add(node);
    LOG.info("Node {}, which computes partition {}, fails in way {}", node, partition, how);
    cures.add(
        switch (how) {
          case 0 -> damage.wipe(node);
          case 1 -> world.network().isolate(node)::cancel;
          case 2 -> power.stop(Machine::kill, node);
          default -> power.stop(Machine::crash, node);
        });
    if (cures.size() > 2 && dice.oneIn(3)) {
      cures.remove(dice.below(cures.size())).run();
    }
    long gap =
        world.layout().settings().awayAfter() + dice.between(Micros.SECOND, 2_500 * Micros.MILLI);
    next = world.loop().schedule(gap, () -> step(partition));
  }
}
