package io.tidemark.simulator.fault;

import io.tidemark.cluster.Layout;
import io.tidemark.simulator.check.Excuses;
import io.tidemark.simulator.check.Fleet;
import io.tidemark.simulator.check.Ledger;
import io.tidemark.simulator.world.Machine;
import io.tidemark.simulator.world.SimulatedDisk;
import io.tidemark.simulator.world.World;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Destroys synced data, within the stated limit: one disk of a lane, until it is whole again. */
final class DiskDamage {
  private static final Logger LOG = LoggerFactory.getLogger(DiskDamage.class);

  private final Fleet fleet;
  private final World world;
  private final Excuses excuses;
  private final Ledger ledger;
  private final Power power;
  private final Dice dice;
  private final Map<Integer, List<SimulatedDisk>> backups = new HashMap<>();

  DiskDamage(Fleet fleet, Power power, Dice dice) {
    this.fleet = fleet;
    this.world = fleet.world();
    this.excuses = fleet.excuses();
    this.ledger = fleet.ledger();
    this.power = power;
    this.dice = dice;
  }

  /** Every backup is kept for the whole run, whatever other disks are lost meanwhile. */
  SimulatedDisk backUp(int node) {
    SimulatedDisk backup = world.machine(node).disk().snapshot();
    backupsOf(node).add(backup);
    return backup;
  }

  /** The oldest is the empty disk that the node began with. */
  private List<SimulatedDisk> backupsOf(int node) {
    return backups.computeIfAbsent(node, unused -> new ArrayList<>(List.of(new SimulatedDisk(0))));
  }

  Runnable wipe(int node) {
    return damage(node, SimulatedDisk::wipe);
  }

  /** Restores the node's latest backup, or one of any age. */
  Runnable rollBack(int node) {
    List<SimulatedDisk> taken = backupsOf(node);
    return restore(node, dice.oneIn(2) ? taken.get(taken.size() - 1) : dice.pick(taken));
  }

  Runnable restore(int node, SimulatedDisk backup) {
    return damage(node, disk -> disk.rollBackTo(backup));
  }

  /**
   * Whether the machine could be replaced by an empty one. Its process hangs, and lives on. One
   * that hangs while it starts is not an old process: it would wake, and be the latest to start.
   */
  boolean replace(int node) {
    if (world.machine(node).isReplacedProcessAlive()
        || !fleet.notReady(node).isEmpty()
        || !mayDamage(node)) {
      return false;
    }
    excuses.damaged(node);
    power.stop(Machine::replace, node).run();
    return true;
  }

  Runnable corrupt(int node) {
    return damage(node, disk -> flipBytes(node));
  }

  /** Under a running node, whose caches may hide it. So it counts as damaged until a restart. */
  void rot(int node) {
    if (mayDamage(node)) {
      excuses.damaged(node);
      flipBytes(node);
    }
  }

  private void flipBytes(int node) {
    excuses.corrupted(node);
    SimulatedDisk disk = world.machine(node).disk();
    for (int i = dice.pick(1, 1, 2, 10); i > 0 && !disk.paths().isEmpty(); i--) {
      String path = dice.pick(disk.paths());
      long size = disk.size(path);
      if (size > 0) {
        long position = dice.oneIn(4) ? size - dice.roughly(1, size) : dice.between(0, size - 1);
        LOG.info("Corrupting byte {} of {} in {}", position, size, path);
        disk.corrupt(path, position);
      }
    }
  }

  private Runnable damage(int node, Consumer<SimulatedDisk> harm) {
    if (!mayDamage(node)) {
      LOG.info("Spared: its lanes have no disk to lose");
      return () -> {};
    }
    Runnable restart = power.stop(Machine::crash, node);
    excuses.damaged(node);
    harm.accept(world.machine(node).disk());
    return restart;
  }

  boolean mayDamage(int node) {
    Layout layout = world.layout();
    return layout.cluster().size() > 1
        && IntStream.range(0, layout.cluster().size())
            .mapToObj(ledger::everHolders)
            .filter(holders -> Arrays.stream(holders).anyMatch(holder -> holder == node))
            .flatMapToInt(Arrays::stream)
            .noneMatch(holder -> holder != node && excuses.countsAsLost(holder));
  }
}
