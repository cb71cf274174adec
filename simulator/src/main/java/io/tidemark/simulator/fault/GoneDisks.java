package io.tidemark.simulator.fault;

import io.tidemark.event.Event;
import io.tidemark.recovery.loss.DiskLoss.Declaration;
import io.tidemark.simulator.check.Inventory;
import io.tidemark.simulator.check.SimulatedCluster;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Disks are lost for good, and an operator truthfully says so with {@code --gone}. Often one holder
 * was cut off beforehand, and is told too while it still believes in an old configuration. Once the
 * other faults are over, finals must resume without those disks.
 *
 * <p>The voters are backed up again and again meanwhile. Once every node is whole, one of them may
 * be restored from any of those moments.
 */
final class GoneDisks {
  private static final Logger LOG = LoggerFactory.getLogger(GoneDisks.class);

  private static final long BACKUP_PERIOD_MICROS = 700 * Micros.MILLI;

  private final SimulatedCluster nodes;
  private final World world;
  private final PowerFaults power;
  private final DiskDamage damage;
  private final RandomDraws draws;
  private final LaneFaults lane;
  private final Runnable endOtherFaults;
  private final Set<Integer> gone = new TreeSet<>();
  private final List<Runnable> emptyStarts = new ArrayList<>();

  private record Backup(int node, SimulatedDisk disk) {}

  private final List<Backup> backups = new ArrayList<>();

  GoneDisks(
      SimulatedCluster nodes,
      PowerFaults power,
      DiskDamage damage,
      RandomDraws draws,
      Runnable endOtherFaults) {
    this.nodes = nodes;
    this.world = nodes.world();
    this.power = power;
    this.damage = damage;
    this.draws = draws;
    this.endOtherFaults = endOtherFaults;
    lane = new LaneFaults(nodes, power, draws);
  }

  /** One disk, for which the operator accepts no loss. The whole cluster may lose power as well. */
  void loseOne() {
    Cancellable backingUp = world.loop().every(BACKUP_PERIOD_MICROS, this::backUpVoters);
    if (loseFirst(leaveOneHolderBehind())) {
      if (draws.oneIn(4)) {
        LOG.info("The power of all nodes is cut");
        power.stop(SimulatedMachine::crash, world.layout().members()).run();
      }
      tellForAWhile(Declaration.GONE);
      endOtherFaults.run();
      lane.bringAllBack();
      new GoneCommand(nodes, gone, Declaration.GONE).awaitFinals();
    }
    finish(backingUp);
  }

  /**
   * Up to a majority of the disks that held the lane at one time, at once or one after another. The
   * operator accepts the loss in the end. A disk is destroyed only if the others still have all
   * that was committed, so a forced lane has no excuse for losing any of it.
   */
  void loseMajority() {
    Cancellable backingUp = world.loop().every(BACKUP_PERIOD_MICROS, this::backUpVoters);
    List<Integer> oldVoters = leaveOneHolderBehind();
    if (loseFirst(oldVoters)) {
      boolean atOnce = draws.oneIn(2);
      for (int i = world.layout().holdersPerLane() / 2; i > 0; i--) {
        if (!atOnce) {
          lane.awaitSwap();
          world.runFor(draws.between(0, 2 * Micros.SECOND));
        }
        loseAnother(lane.pickPresent(notGone(oldVoters)));
      }
      tellForAWhile(Declaration.GONE);
      List<Event> committed = nodes.replication().events();
      List<Inventory> survivors = Inventory.takeAll(nodes, 300 * Micros.MILLI);
      tellForAWhile(Declaration.ACCEPT_LOSS);
      lane.bringAllBack();
      // Running nodes need most regions to check their clocks, and a forced lane needs its voters.
      int left = world.layout().members().length - gone.size();
      if (left < world.layout().holdersPerLane() || left <= gone.size() || draws.oneIn(3)) {
        startEmpty();
        world.runFor(2 * Micros.SECOND);
      }
      new GoneCommand(nodes, gone, Declaration.ACCEPT_LOSS).awaitFinals();
      nodes.losses().accepted(survivors, committed);
    }
    finish(backingUp);
  }

  /** Mostly cuts a holder off while the lane moves on. Returns the voters that it last knew of. */
  private List<Integer> leaveOneHolderBehind() {
    if (draws.oneIn(4)) {
      return lane.voters();
    }
    if (!draws.oneIn(3)) {
      lane.takeAway(draws.pick(lane.voters()), lane.anyAbsence());
      lane.awaitMomentInSwap();
    }
    List<Integer> oldVoters = lane.voters();
    lane.takeAway(lane.pickPresent(oldVoters), LaneFaults.Absence.CUT);
    lane.awaitSwap();
    if (draws.oneIn(2)) {
      lane.takeAway(lane.pickPresent(oldVoters), lane.anyAbsence());
      lane.awaitSwap();
    }
    return oldVoters;
  }

  private List<Integer> notGone(List<Integer> nodes) {
    return nodes.stream().filter(node -> !gone.contains(node)).toList();
  }

  private boolean loseFirst(List<Integer> oldVoters) {
    int node = lane.pickPresent(oldVoters);
    if (!damage.mayDamage(node)) {
      return false;
    }
    destroy(node, power.stop(SimulatedMachine::crash, node));
    return true;
  }

  private void loseAnother(int node) {
    Runnable start = power.stop(SimulatedMachine::crash, node);
    // What it had sent is still on its way to the other disks.
    world.runFor(500 * Micros.MILLI);
    if (nodes.replication().survivesWithout(other -> other == node || gone.contains(other))) {
      destroy(node, start);
    } else {
      LOG.info("Node {} is spared, since it has the last copy of some entries", node);
      start.run();
    }
  }

  private void destroy(int node, Runnable start) {
    LOG.info("The disk of node {} is lost for good", node);
    nodes.allowances().damaged(node);
    world.machine(node).disk().wipe();
    gone.add(node);
    emptyStarts.add(start);
  }

  private void tellForAWhile(Declaration word) {
    world.runFor(draws.roughly(10 * Micros.MILLI, 2 * Micros.SECOND));
    Cancellable telling = new GoneCommand(nodes, gone, word);
    world.runFor(draws.between(Micros.SECOND, 3 * Micros.SECOND));
    telling.cancel();
  }

  private void startEmpty() {
    LOG.info("Nodes {} run with empty disks", gone);
    emptyStarts.forEach(Runnable::run);
    emptyStarts.clear();
  }

  private void backUpVoters() {
    notGone(lane.voters()).forEach(node -> backups.add(new Backup(node, damage.backUp(node))));
  }

  private void finish(Cancellable backingUp) {
    lane.bringAllBack();
    startEmpty();
    boolean restores = !draws.oneIn(3) && lane.awaitWhole();
    backingUp.cancel();
    if (restores && !backups.isEmpty()) {
      restoreBesideALaggard(draws.pick(backups));
    }
  }

  /** One voter falls behind, and the others that have what it lacks are then out of reach. */
  private void restoreBesideALaggard(Backup backup) {
    int laggard = draws.pick(lane.voters());
    Cancellable cut = world.network().isolate(laggard);
    world.runFor(draws.between(200 * Micros.MILLI, Micros.SECOND));
    LOG.info("Node {} is restored from a backup, and node {} lags", backup.node(), laggard);
    Runnable start = damage.restore(backup.node(), backup.disk());
    cut.cancel();
    cut =
        world
            .network()
            .isolate(
                lane.voters().stream()
                    .filter(node -> node != laggard && node != backup.node())
                    .mapToInt(node -> node)
                    .toArray());
    start.run();
    world.runFor(draws.between(2 * Micros.SECOND, 5 * Micros.SECOND));
    cut.cancel();
  }
}
