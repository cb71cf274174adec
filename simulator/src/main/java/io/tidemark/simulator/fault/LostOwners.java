package io.tidemark.simulator.fault;

import io.tidemark.simulator.check.SimulatedCluster;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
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

  private final SimulatedCluster nodes;
  private final World world;
  private final PowerFaults power;
  private final DiskDamage damage;
  private final RandomDraws draws;
  private final List<Runnable> heals = new ArrayList<>();
  private final Set<Integer> struck = new HashSet<>();
  private Cancellable next = Cancellable.NOTHING;

  LostOwners(SimulatedCluster nodes, PowerFaults power, DiskDamage damage, RandomDraws draws) {
    this.nodes = nodes;
    this.world = nodes.world();
    this.power = power;
    this.damage = damage;
    this.draws = draws;
  }

  /** Returns what stops the story. */
  Runnable start() {
    step(draws.below(world.layout().partitions()));
    return () -> {
      next.cancel();
      heals.forEach(Runnable::run);
    };
  }

  /** Archives are derived data, so all owners of a partition may lose theirs at once. */
  Runnable deleteArchives(int node) {
    int[] nodes =
        draws.oneIn(2)
            ? new int[] {node}
            : world.layout().owners(draws.below(world.layout().partitions()));
    LOG.info("Nodes {} lose their archives", nodes);
    Runnable restart = power.stop(SimulatedMachine::crash, nodes);
    for (int one : nodes) {
      world.machine(one).disk().lose("history/archive-");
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
    Cancellable removing = world.loop().every(Micros.SECOND / 4, () -> nodes.removeOldFinals(node));
    return () -> {
      removing.cancel();
      if (draws.oneIn(2)) {
        deleteArchives(draws.pick(world.layout().members())).run();
      }
      later.accept(
          draws.below(3) * Micros.SECOND, () -> power.stop(SimulatedMachine::kill, node).run());
    };
  }

  private void step(int partition) {
    int[] left =
        IntStream.concat(
                IntStream.of(world.layout().owners(partition)),
                IntStream.of(nodes.computing(partition)))
            .filter(node -> !struck.contains(node))
            .toArray();
    if (left.length == 0) {
      return;
    }
    int node = left[0];
    int how = draws.below(5);
    struck.add(node);
    LOG.info("Node {}, which computes partition {}, fails in way {}", node, partition, how);
    heals.add(
        switch (how) {
          case 0 -> damage.wipe(node);
          case 1 -> world.network().isolate(node)::cancel;
          case 2 -> power.stop(SimulatedMachine::kill, node);
          default -> power.stop(SimulatedMachine::crash, node);
        });
    if (heals.size() > 2 && draws.oneIn(3)) {
      heals.remove(draws.below(heals.size())).run();
    }
    long gap =
        world.layout().settings().awayAfterMicros()
            + draws.between(Micros.SECOND, 2_500 * Micros.MILLI);
    next = world.loop().schedule(gap, () -> step(partition));
  }
}
