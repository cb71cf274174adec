package io.tidemark.simulator.fault;

import io.tidemark.cluster.Layout;
import io.tidemark.cluster.MemberState;
import io.tidemark.membership.Lease;
import io.tidemark.membership.LeaseQuorums;
import io.tidemark.recovery.loss.DiskLoss;
import io.tidemark.simulator.check.Inventory;
import io.tidemark.simulator.check.SimulatedCluster;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An operator gives up a lane's holders, which are only cut off. They run on, are paused and
 * restarted, and producers reach them until well after the incomplete windows. The checks of
 * answers count whatever they commit, so a final that lacks one of their events is a wrong answer.
 */
final class GivenUpInACut {
  private static final Logger LOG = LoggerFactory.getLogger(GivenUpInACut.class);
  private static final List<Fault> BEYOND_THE_CUT = List.of(Fault.KILL, Fault.CRASH, Fault.PAUSE);

  /** A longer horizon would make the run too dear. */
  private static final long MAX_LEASE_MICROS = 10 * Micros.SECOND;

  private final SimulatedCluster nodes;
  private final World world;
  private final Nemesis nemesis;
  private final RandomDraws draws;
  private final LaneFaults lane;

  GivenUpInACut(SimulatedCluster nodes, Nemesis nemesis, PowerFaults power, RandomDraws draws) {
    this.nodes = nodes;
    this.world = nodes.world();
    this.nemesis = nemesis;
    this.draws = draws;
    lane = new LaneFaults(nodes, power, draws);
  }

  /** Does nothing unless the rest of the cluster can go on under its identity. */
  void run() {
    Layout layout = world.layout();
    if (layout.members().length < 2 * layout.holdersPerLane()
        || layout.nodes(MemberState.ACTIVE).length < layout.members().length
        || Lease.lengthMicros(layout.settings()) > MAX_LEASE_MICROS
        || !lane.awaitWhole()) {
      return;
    }
    Set<Integer> far = new TreeSet<>(lane.voters());
    if (LeaseQuorums.keepsIdentity(world.layout(), node -> !far.contains(node), keepsALane(far))) {
      giveUp(far);
    }
  }

  private boolean keepsALane(Set<Integer> far) {
    return IntStream.of(world.layout().members())
        .mapToObj(nodes.replication()::holders)
        .anyMatch(
            holders -> 2 * IntStream.of(holders).filter(far::contains).count() < holders.length);
  }

  private void giveUp(Set<Integer> far) {
    LOG.info("Nodes {} are cut off, and will be given up", far);
    Cancellable cut = world.network().isolate(far.stream().mapToInt(node -> node).toArray());
    long leaseEndMicros =
        world.nowMicros() + Lease.lengthMicros(world.layout().settings()) + Micros.SECOND;
    far.forEach(nodes.allowances()::damaged);
    nodes.losses().strike();
    world.runFor(draws.roughly(300 * Micros.MILLI, 4 * Micros.SECOND));
    List<Inventory> survivors =
        Inventory.takeAll(nodes, 300 * Micros.MILLI).stream()
            .filter(one -> !far.contains(one.node()))
            .toList();
    new GoneCommand(nodes, far, DiskLoss.Declaration.ACCEPT_LOSS, far).awaitFinals();
    nodes.losses().accepted(survivors, List.of());
    if (world.nowMicros() < leaseEndMicros) {
      // What they still save is lost too, in windows that are incomplete.
      nodes.losses().strike();
    }
    long spanMicros = world.layout().settings().recomputeMicros() + 3 * Micros.SECOND;
    for (int faults = draws.pick(0, 1, 3); faults > 0; faults--) {
      world.runFor(draws.between(0, spanMicros / 3));
      long lastingMicros = draws.between(0, spanMicros);
      nemesis.strike(draws.pick(BEYOND_THE_CUT), draws.pick(List.copyOf(far)), lastingMicros);
    }
    world.runFor(spanMicros + 2 * Micros.SECOND);
    LOG.info("The cut heals");
    far.forEach(nodes.allowances()::mislaid);
    cut.cancel();
    lane.awaitWhole();
  }
}
