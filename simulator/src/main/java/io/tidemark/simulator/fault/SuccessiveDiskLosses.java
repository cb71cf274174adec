package io.tidemark.simulator.fault;

import io.tidemark.simulator.check.SimulatedCluster;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.SimulatedNetwork.Filter;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tries to make a lane forget that it has moved on, with one lost disk at a time.
 *
 * <ol>
 *   <li>Some holders go away. At some moment of the changes that follow, the voters are backed up,
 *       and one of them may hang and be replaced.
 *   <li>The holders come back. The voters of that moment are then emptied or restored one after
 *       another, each once every node is whole.
 *   <li>The last of them starts with only the other old voters in reach, the hung process among
 *       them. Or else a disk is lost just as the first absence is repeated.
 * </ol>
 */
final class SuccessiveDiskLosses {
  private static final Logger LOG = LoggerFactory.getLogger(SuccessiveDiskLosses.class);

  private final World world;
  private final DiskDamage damage;
  private final RandomDraws draws;
  private final LaneFaults lane;
  private final Map<Integer, SimulatedDisk> backups = new HashMap<>();
  private OptionalInt replaced = OptionalInt.empty();

  SuccessiveDiskLosses(
      SimulatedCluster nodes, PowerFaults power, DiskDamage damage, RandomDraws draws) {
    this.world = nodes.world();
    this.damage = damage;
    this.draws = draws;
    lane = new LaneFaults(nodes, power, draws);
  }

  void run() {
    List<Integer> usual = lane.voters();
    int firstAbsent = draws.pick(usual);
    LaneFaults.Absence how = lane.anyAbsence();
    lane.takeAway(firstAbsent, how);
    for (int more = draws.pick(0, 0, 1, 1, 2); more > 0 && lane.hasSpare(); more--) {
      lane.awaitSwap();
      lane.takeAway(lane.pickPresent(usual), lane.anyAbsence());
    }
    lane.awaitMomentInSwap();
    List<Integer> oldVoters = lane.voters();
    LOG.info("Nodes {} are backed up", oldVoters);
    oldVoters.forEach(node -> backups.put(node, damage.backUp(node)));
    if (draws.oneIn(2)) {
      // A usual holder can't be made to forget in any other way, since it goes on taking part.
      List<Integer> staying = oldVoters.stream().filter(usual::contains).toList();
      replace(lane.pickPresent(staying.isEmpty() || draws.oneIn(4) ? oldVoters : staying));
    }
    world.runFor(draws.roughly(10 * Micros.MILLI, 3 * Micros.SECOND));
    lane.bringAllBack();
    if (lane.awaitWhole()) {
      List<Integer> victims = inOrderOfLoss(oldVoters);
      int last = victims.remove(victims.size() - 1);
      if (loseInTurn(victims)) {
        if (replaced.isEmpty()
            && oldVoters.stream().filter(lane.voters()::contains).count() > 1
            && !draws.oneIn(4)) {
          loseDuringSwap(firstAbsent, how);
        } else {
          loseAmong(oldVoters, last);
        }
      }
    }
    replaced.ifPresent(node -> world.machine(node).endReplaced());
  }

  private void replace(int node) {
    if (damage.replace(node)) {
      LOG.info("Node {} hangs, and an empty machine takes its name", node);
      replaced = OptionalInt.of(node);
    }
  }

  /** Former holders mostly come first, since nothing but their own start reminds them of a lane. */
  private List<Integer> inOrderOfLoss(List<Integer> oldVoters) {
    List<Integer> nodes = draws.shuffled(oldVoters);
    if (nodes.size() > 1) {
      replaced.ifPresent(node -> nodes.remove(Integer.valueOf(node)));
    }
    if (!draws.oneIn(8)) {
      nodes.sort(Comparator.comparing(lane.voters()::contains));
    }
    return nodes;
  }

  private boolean loseInTurn(List<Integer> nodes) {
    for (int node : nodes) {
      if (!lane.voters().contains(node) || draws.oneIn(4)) {
        Runnable start = loseDisk(node, !draws.oneIn(5));
        // A node that returns at once is reminded by peers that are still writing to it.
        world.runFor(draws.oneIn(4) ? 0 : draws.between(Micros.SECOND, 3 * Micros.SECOND));
        start.run();
        if (!lane.awaitWhole()) {
          return false;
        }
      }
    }
    return true;
  }

  /** Returns what starts the node again. */
  private Runnable loseDisk(int node, boolean emptied) {
    LOG.info("Node {} is {}", node, emptied ? "emptied" : "restored from a backup");
    if (emptied) {
      return damage.wipe(node);
    }
    return backups.containsKey(node) && !draws.oneIn(8)
        ? damage.restore(node, backups.get(node))
        : damage.rollBack(node);
  }

  private void loseDuringSwap(int absent, LaneFaults.Absence how) {
    List<Integer> before = lane.voters();
    lane.takeAway(absent, how);
    lane.awaitNewVoter();
    world.runFor(draws.roughly(Micros.MILLI, 500 * Micros.MILLI));
    Runnable start = loseDisk(lane.pickPresent(before), !draws.oneIn(4));
    world.runFor(draws.roughly(1, Micros.SECOND));
    start.run();
    world.runFor(draws.between(Micros.SECOND, 3 * Micros.SECOND));
    lane.bringAllBack();
  }

  private void loseAmong(List<Integer> oldVoters, int victim) {
    List<Integer> side = new ArrayList<>(oldVoters);
    if (draws.oneIn(8)) {
      side.set(draws.below(side.size()), draws.pick(world.layout().members()));
    }
    int twice = replaced.orElse(-1);
    Runnable start = loseDisk(victim, draws.oneIn(4));
    LOG.info("Nodes {} are cut off from the rest, and any old process wakes among them", side);
    Cancellable cut = world.network().drop(cutAround(side, twice));
    if (replaced.isPresent()) {
      SimulatedMachine machine = world.machine(twice);
      machine.wakeReplaced(other -> other != twice && side.contains(other));
    }
    world.runFor(draws.between(0, 500 * Micros.MILLI));
    start.run();
    world.runFor(draws.between(2 * Micros.SECOND, 5 * Micros.SECOND));
    cut.cancel();
    world.runFor(draws.between(0, Micros.SECOND));
  }

  /**
   * Cuts a side off, or else loses only the most harmful messages. Then a starting node can still
   * check its clock, and the old process is not ended by news from another lane.
   *
   * @param twice the node whose two processes each reach only the nodes on their own side, or -1
   */
  private Filter cutAround(List<Integer> side, int twice) {
    Filter crosses =
        (from, to, message) ->
            from != twice && to != twice && side.contains(from) != side.contains(to);
    if (draws.oneIn(4)) {
      return crosses;
    }
    return (from, to, message) ->
        lane.isSubjectOf(message)
            ? crosses.matches(from, to, message)
            : to == twice && side.contains(from);
  }
}
