package io.tidemark.simulator.fault;

import io.tidemark.cluster.Settings;
import io.tidemark.history.SeriesId;
import io.tidemark.owner.archive.InfluenceBounds;
import io.tidemark.simulator.check.SimulatedCluster;
import io.tidemark.simulator.client.RecoveryReader;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import java.util.Optional;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Again and again, a node that computes the {@link RecoveryReader}'s partition starts with an
 * archive that has only some of the last two horizons. It is then fed windows that it has already
 * stored, without the ids before them. Faults at random seldom bring that about.
 */
final class OwnersStartOver {
  private static final Logger LOG = LoggerFactory.getLogger(OwnersStartOver.class);
  private static final long LENGTH_MICROS = 20 * Micros.SECOND;

  private final SimulatedCluster nodes;
  private final World world;
  private final Settings settings;
  private final PowerFaults power;
  private final DiskDamage damage;
  private final RandomDraws draws;
  private final int partition;

  OwnersStartOver(SimulatedCluster nodes, PowerFaults power, DiskDamage damage, RandomDraws draws) {
    this.nodes = nodes;
    this.world = nodes.world();
    this.settings = world.layout().settings();
    this.power = power;
    this.damage = damage;
    this.draws = draws;
    partition = world.layout().partitionOf(RecoveryReader.KEY);
  }

  void run() {
    long endMicros = world.nowMicros() + LENGTH_MICROS;
    world.runFor(2 * settings.horizonMicros() + Micros.SECOND);
    do {
      int owner = draws.pick(world.layout().owners(partition));
      if (nodes.size() > settings.replicas() && draws.oneIn(4)) {
        restartStandIn(owner);
      } else {
        damageRecentWindow(owner);
      }
      for (int second = 0; second == 0 || (second < 6 && !nodes.isWhole()); second++) {
        world.runFor(Micros.SECOND);
      }
    } while (world.nowMicros() < endMicros);
  }

  /** A stand-in's archive begins with its first window. */
  private void restartStandIn(int owner) {
    LOG.info("Node {} fails, and then its stand-in starts again", owner);
    Runnable restart = power.stop(SimulatedMachine::kill, owner);
    world.runFor(settings.awayAfterMicros() + draws.between(Micros.SECOND, 3 * Micros.SECOND));
    int[] standIns =
        IntStream.of(nodes.computing(partition))
            .filter(node -> IntStream.of(world.layout().owners(partition)).allMatch(n -> n != node))
            .toArray();
    power.stop(SimulatedMachine::kill, standIns).run();
    world.runFor(Micros.SECOND);
    restart.run();
  }

  /** Waits until the window is synced, or its damage would pass for a torn end. */
  private void damageRecentWindow(int owner) {
    SimulatedDisk disk = world.machine(owner).disk();
    String folder = SeriesId.archive(partition).folder() + "/";
    Optional<String> open =
        disk.paths().stream()
            .filter(path -> path.startsWith(folder) && path.endsWith(".open"))
            .findAny();
    long position = open.map(disk::size).orElse(0L) - 1;
    world.runFor(new InfluenceBounds(settings).storePeriodMicros());
    if (position >= 0) {
      LOG.info("Corrupting byte {} of {} on node {}", position, open.get(), owner);
      damage.corrupt(owner, open.get(), position).run();
    }
  }
}
