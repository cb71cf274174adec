package io.tidemark.simulator.fault;

import io.tidemark.host.Host;
import io.tidemark.host.SizeLimit;
import io.tidemark.lane.store.JournalReader;
import io.tidemark.simulator.check.Promise;
import io.tidemark.simulator.check.SimulatedCluster;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Damages or deletes the journal under a running node. The node has to find that out by itself, and
 * its disk counts as lost only until then, and not until a restart.
 */
final class JournalHarm {
  private static final Logger LOG = LoggerFactory.getLogger(JournalHarm.class);
  private static final long WATCH_MICROS = 250 * Micros.MILLI;

  /** For the pause between two passes of the scrub, and then for each of its steps. */
  private static final long PASS_MICROS = 4 * Micros.SECOND;

  private static final long STEP_MICROS = Micros.SECOND;

  private enum Kind {
    BAD_SECTOR,
    DELETED_SEGMENT,
    EMPTIED_FOLDER
  }

  private final SimulatedCluster nodes;
  private final DiskDamage damage;
  private final RandomDraws draws;

  JournalHarm(SimulatedCluster nodes, DiskDamage damage, RandomDraws draws) {
    this.nodes = nodes;
    this.damage = damage;
    this.draws = draws;
  }

  void strike(int node) {
    SimulatedMachine machine = nodes.world().machine(node);
    SimulatedDisk disk = machine.disk();
    List<String> segments =
        disk.paths().stream().filter(path -> path.endsWith(".log") && disk.size(path) > 0).toList();
    if (!machine.isUp() || segments.isEmpty() || !damage.mayDamage(node)) {
      LOG.info("Spared: it does not run, or its lanes have no disk to lose");
      return;
    }
    boolean isOnlyDamage = !nodes.allowances().isDamaged(node);
    nodes.allowances().damaged(node);
    nodes.allowances().corrupted(node);
    String segment = segments.get(segments.size() - 1);
    Kind kind = draws.pick(List.of(Kind.values()));
    LOG.info("{} at {}", kind, segment);
    switch (kind) {
      case BAD_SECTOR -> {
        long from = draws.between(0, disk.size(segment) - 1) / 512 * 512;
        for (long at = from; at < Math.min(from + 512, disk.size(segment)); at++) {
          disk.corrupt(segment, at);
        }
      }
      case DELETED_SEGMENT -> disk.lose(segment);
      case EMPTIED_FOLDER -> disk.wipe();
    }
    long steps =
        kind == Kind.BAD_SECTOR
            ? 2 * disk.size(segment) / machine.host().tuning().get(SizeLimit.SCRUB_STEP_BYTES)
            : 0;
    if (isOnlyDamage) {
      watch(
          machine,
          machine.host(),
          nodes.allowances().hasNoNewDamage(node),
          PASS_MICROS + steps * STEP_MICROS);
    }
  }

  /** The time is counted in the process's own timers, while nothing holds up its reads. */
  private void watch(
      SimulatedMachine machine, Host process, BooleanSupplier isStillAlone, long leftMicros) {
    int node = machine.node();
    Runnable look =
        () -> {
          if (!isStillAlone.getAsBoolean()) {
            return;
          }
          if (isSound(machine.disk())) {
            nodes.expectRepairWithoutRestart(node);
            return;
          }
          boolean counts = machine.disk().isPrompt() && nodes.status(node).whole();
          Promise.WHOLE_HAS_A_JOURNAL.require(
              !counts || leftMicros > 0, "node %d stays whole without a sound journal", node);
          watch(machine, process, isStillAlone, leftMicros - (counts ? WATCH_MICROS : 0));
        };
    process.loop().schedule(WATCH_MICROS, look);
  }

  private static boolean isSound(SimulatedDisk disk) {
    try {
      SimulatedDisk synced = disk.snapshot(path -> path.startsWith("lanes/"));
      return synced.exists("lanes/cluster") && JournalReader.open(synced).damage().isEmpty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
