package io.tidemark.simulator.fault;

import io.tidemark.cluster.Layout;
import io.tidemark.simulator.check.FaultAllowances;
import io.tidemark.simulator.check.ReplicationChecker;
import io.tidemark.simulator.check.SimulatedCluster;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Destroys synced data, within the stated limit: one disk of a lane, until it is whole again. Of
 * five holders, a second may be emptied meanwhile.
 */
final class DiskDamage {
  private static final Logger LOG = LoggerFactory.getLogger(DiskDamage.class);

  private final SimulatedCluster nodes;
  private final World world;
  private final FaultAllowances allowances;
  private final ReplicationChecker replication;
  private final PowerFaults power;
  private final RandomDraws draws;
  private final Map<Integer, List<SimulatedDisk>> backups = new HashMap<>();

  DiskDamage(SimulatedCluster nodes, PowerFaults power, RandomDraws draws) {
    this.nodes = nodes;
    this.world = nodes.world();
    this.allowances = nodes.allowances();
    this.replication = nodes.replication();
    this.power = power;
    this.draws = draws;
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
    boolean hasFive = !allowances.membersMayChange() && world.layout().holders(node).length == 5;
    return damage(node, hasFive ? 1 : 0, SimulatedDisk::wipe);
  }

  /** Puts a block snapshot back. Only a mark_dir is sure to show that. */
  Runnable revert(int node, SimulatedDisk snapshot) {
    return damage(node, disk -> disk.rollBackTo(snapshot));
  }

  /** Restores the node's latest backup, or one of any age. */
  Runnable rollBack(int node) {
    List<SimulatedDisk> taken = backupsOf(node);
    return restore(node, draws.oneIn(2) ? taken.get(taken.size() - 1) : draws.pick(taken));
  }

  /** Mostly as a block snapshot, which is the harder case, since it does not look like a copy. */
  Runnable restore(int node, SimulatedDisk backup) {
    boolean byFiles = draws.oneIn(4);
    return damage(
        node,
        disk -> {
          if (byFiles) {
            disk.restoreFiles(backup);
          } else {
            disk.rollBackTo(backup);
          }
          if (byFiles || disk.markFolder().isPresent() || disk.noteFolder().isPresent()) {
            allowances.copied(node);
          }
        });
  }

  /**
   * Whether the machine could be replaced by an empty one. Its process hangs, and lives on. One
   * that hangs while it starts is not an old process: it would wake, and be the latest to start.
   */
  boolean replace(int node) {
    if (world.machine(node).isReplacedProcessAlive()
        || !nodes.notReady(node).isEmpty()
        || !mayDamage(node)) {
      return false;
    }
    allowances.damaged(node);
    power.stop(SimulatedMachine::replace, node).run();
    return true;
  }

  Runnable corrupt(int node) {
    return damage(node, disk -> flipBytes(node));
  }

  /** Flips one byte, unless the file has been closed under another name, or cut short. */
  Runnable corrupt(int node, String path, long position) {
    return damage(
        node,
        disk -> {
          allowances.corrupted(node);
          if (disk.paths().contains(path) && position < disk.size(path)) {
            disk.corrupt(path, position);
          }
        });
  }

  /** Under a running node, whose caches may hide it. So it counts as damaged until a restart. */
  void rot(int node) {
    if (mayDamage(node)) {
      allowances.damaged(node);
      flipBytes(node);
    }
  }

  private void flipBytes(int node) {
    allowances.corrupted(node);
    SimulatedDisk disk = world.machine(node).disk();
    for (int i = draws.pick(1, 1, 2, 10); i > 0 && !disk.paths().isEmpty(); i--) {
      // The journal is one file among hundreds, but the one that receipts rest on.
      List<String> logs =
          disk.paths().stream().filter(one -> one.endsWith(".log") && disk.size(one) > 0).toList();
      String path = draws.pick(!logs.isEmpty() && draws.oneIn(3) ? logs : disk.paths());
      long size = disk.size(path);
      if (size > 0) {
        long position = draws.oneIn(4) ? size - draws.roughly(1, size) : draws.between(0, size - 1);
        LOG.info("Corrupting byte {} of {} in {}", position, size, path);
        disk.corrupt(path, position);
      }
    }
    // Few seeds spill, and those files are soon written anew, so each gets its own damage.
    for (String path : disk.paths()) {
      if (path.startsWith("spill/") && disk.size(path) > 0) {
        disk.corrupt(path, draws.between(0, disk.size(path) - 1));
      }
    }
  }

  private Runnable damage(int node, Consumer<SimulatedDisk> harm) {
    return damage(node, 0, harm);
  }

  private Runnable damage(int node, int othersLost, Consumer<SimulatedDisk> harm) {
    if (!mayDamage(node, othersLost)) {
      LOG.info("Spared: its lanes have no disk to lose");
      return () -> {};
    }
    Runnable restart = power.stop(SimulatedMachine::crash, node);
    allowances.damaged(node);
    harm.accept(world.machine(node).disk());
    return restart;
  }

  boolean mayDamage(int node) {
    return mayDamage(node, 0);
  }

  private boolean mayDamage(int node, int othersLost) {
    Layout layout = world.layout();
    return layout.cluster().size() > 1
        && IntStream.range(0, layout.cluster().size())
                .mapToObj(replication::everHolders)
                .filter(holders -> Arrays.stream(holders).anyMatch(holder -> holder == node))
                .flatMapToInt(Arrays::stream)
                .filter(holder -> holder != node && allowances.countsAsLost(holder))
                .distinct()
                .count()
            <= othersLost;
  }
}
