package io.tidemark.simulator.fault;

import io.tidemark.host.Host;
import io.tidemark.node.NodeStatus;
import io.tidemark.simulator.check.Promise;
import io.tidemark.simulator.check.SimulatedCluster;
import io.tidemark.survey.ReplicaStatus;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Disks that refuse or delay calls, and lose nothing that was synced. Each returns its cure. */
final class DiskTrouble {
  /** A node must have noticed a hang that has lasted this long. */
  static final long LONG_HANG_MICROS = 9 * Micros.SECOND;

  private static final Logger LOG = LoggerFactory.getLogger(DiskTrouble.class);
  private static final long WATCH_MICROS = 100 * Micros.MILLI;

  private final SimulatedCluster nodes;
  private final World world;
  private final RandomDraws draws;

  DiskTrouble(SimulatedCluster nodes, RandomDraws draws) {
    this.nodes = nodes;
    this.world = nodes.world();
    this.draws = draws;
  }

  /**
   * The time of a hang is counted in the process's own timers, so a pause does not count. The count
   * starts again after any break, however short.
   */
  Runnable hang(SimulatedMachine machine) {
    SimulatedDisk.Hang how = draws.pick(List.of(SimulatedDisk.Hang.values()));
    LOG.info("It hangs {}", how);
    machine.disk().hang(how);
    Host process = machine.host();
    long[] hungMicros = {0};
    long[] hang = {machine.disk().hangs()};
    Cancellable watch =
        process
            .loop()
            .every(
                WATCH_MICROS,
                () -> {
                  boolean sameHang = machine.disk().isHung() && machine.disk().hangs() == hang[0];
                  hungMicros[0] = sameHang ? hungMicros[0] + WATCH_MICROS : 0;
                  hang[0] = machine.disk().hangs();
                  if (hungMicros[0] > LONG_HANG_MICROS) {
                    requireGivenUp(machine.node());
                  }
                });
    return () -> {
      watch.cancel();
      machine.disk().respond();
    };
  }

  private void requireGivenUp(int node) {
    NodeStatus status = nodes.status(node);
    Promise.HUNG_DISK_STEPS_ASIDE.require(
        !status.ready()
            && status.copies().lanes().stream().noneMatch(ReplicaStatus.HeldLane::leads),
        "node %d is ready, or leads a lane, though its disk hangs",
        node);
  }

  /**
   * The journal and the chunks drift apart. Half the time the process is killed before they meet
   * again, so that the next one finds what only the cache has.
   */
  Runnable stallWorker(SimulatedMachine machine) {
    String worker =
        draws.pick(
            List.of(
                "journal",
                "journal",
                "chunks",
                "journal-upkeep",
                "journal-files",
                "history-writes"));
    boolean kills = draws.oneIn(2);
    LOG.info("Its worker {} stalls. It ends with a kill: {}", worker, kills);
    Runnable goOn = machine.disk().stall(worker);
    return () -> {
      if (kills) {
        machine.kill();
      }
      goOn.run();
    };
  }

  Runnable failReads(SimulatedMachine machine) {
    double rate = draws.pick(1, 10, 50, 100) / 100.0;
    LOG.info("A share of {} of its reads fail", rate);
    machine.disk().failReads(rate);
    return () -> machine.disk().failReads(0);
  }

  /** Every disk stays full, perhaps to the last byte, and some nodes must start on theirs. */
  Runnable fillAll() {
    long freeBytes = draws.oneIn(2) ? 0 : draws.roughly(1, 1 << 20);
    LOG.info("Every disk has {} bytes free", freeBytes);
    for (SimulatedMachine machine : world.machines()) {
      machine.disk().fill(freeBytes);
      if (draws.oneIn(2)) {
        world.loop().schedule(draws.between(0, Micros.SECOND), machine::kill);
      }
    }
    return () -> world.machines().forEach(machine -> machine.disk().repair());
  }

  Runnable failSync(SimulatedMachine machine) {
    nodes.allowances().failedSync(machine.node());
    return aim(machine.disk(), machine.disk()::failNextSync);
  }

  Runnable cutPower(SimulatedDisk disk) {
    int change = 1 + draws.below(6);
    return aim(disk, () -> disk.cutPowerAtChange(change));
  }

  /**
   * Most changes are the journal's appends. So the failure strikes now, and again at a rarer step:
   * a checkpoint, or a history file that is closed, copied or deleted.
   */
  private Runnable aim(SimulatedDisk disk, Runnable failure) {
    failure.run();
    disk.onceTouched(
        draws.pick(List.of(".log", "lane-", "archive-", ".history", ".draft")), failure);
    return disk::repair;
  }
}
