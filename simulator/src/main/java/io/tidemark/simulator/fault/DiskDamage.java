package io.tidemark.simulator.fault;

import io.tidemark.cluster.Layout;
import io.tidemark.simulator.check.Excuses;
import io.tidemark.simulator.world.Machine;
import io.tidemark.simulator.world.SimulatedDisk;
import io.tidemark.simulator.world.World;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Destroys synced data, within the stated limit: one disk of a lane, until it has caught up. */
final class DiskDamage {
  private static final Logger LOG = LoggerFactory.getLogger(DiskDamage.class);

  private final World world;
  private final Excuses excuses;
  private final Power power;
  private final Dice dice;
  private final Map<Integer, SimulatedDisk> backups = new HashMap<>();

  DiskDamage(World world, Excuses excuses, Power power, Dice dice) {
    this.world = world;
    this.excuses = excuses;
    this.power = power;
    this.dice = dice;
  }

  void backUp(int node) {
    backups.put(node, world.machine(node).disk().snapshot());
  }

  Runnable wipe(int node) {
    return damage(node, SimulatedDisk::wipe);
  }

  Runnable rollBack(int node) {
    return damage(node, disk -> disk.rollBackTo(backups.getOrDefault(node, new SimulatedDisk(0))));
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

  private boolean mayDamage(int node) {
    Layout layout = world.layout();
    return layout.cluster().replicas() > 1
        && Arrays.stream(layout.lanesHeldBy(node))
            .flatMap(lane -> Arrays.stream(layout.holders(lane)))
            .noneMatch(holder -> holder != node && excuses.isDamaged(holder));
  }
}
