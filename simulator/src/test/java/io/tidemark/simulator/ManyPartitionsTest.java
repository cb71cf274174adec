package io.tidemark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.host.Counter;
import io.tidemark.simulator.check.SimulatedCluster;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import java.lang.management.ManagementFactory;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class ManyPartitionsTest {
  /** Adding up memory allocates, so bytes stand for work, and the machine's speed has no say. */
  @Test
  void anIdleNodesWorkDoesNotGrowWithTheSquareOfItsPartitions() {
    double few = bytesForEachPartition(256);
    double most = bytesForEachPartition(4_096);

    assertThat(most / few).isLessThan(3);
  }

  @Test
  void anEmptiedNodeCopiesHundredsOfArchivesAndRecomputesNone() {
    Settings settings = Settings.of(Map.of("partitions", "512", "horizon", "1s"));
    World world = new World(1, Cluster.standard(3, settings));
    SimulatedCluster nodes = new SimulatedCluster(world);
    nodes.boot(Scenario.AMPLE);
    world.runFor(8 * Micros.SECOND);

    world.machine(0).kill();
    nodes.allowances().damaged(0);
    world.machine(0).disk().wipe();
    world.machine(0).start();
    long untilMicros = world.nowMicros() + 30 * Micros.SECOND;
    do {
      world.runFor(Micros.SECOND);
    } while (!nodes.isWhole() && world.nowMicros() < untilMicros);

    assertThat(nodes.isWhole()).isTrue();
    assertThat(nodes.count(all -> all.get(Counter.ARCHIVE_RECOMPUTATIONS))).isZero();
  }

  private static double bytesForEachPartition(int partitions) {
    Settings settings = Settings.of(Map.of("partitions", String.valueOf(partitions)));
    World world = new World(1, Cluster.standard(1, settings));
    SimulatedCluster nodes = new SimulatedCluster(world);
    nodes.boot(Scenario.AMPLE);
    world.runFor(5 * Micros.SECOND);
    assertThat(nodes.status(0).ready()).isTrue();

    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long beforeBytes = threads.getCurrentThreadAllocatedBytes();
    world.runFor(5 * Micros.SECOND);
    return (threads.getCurrentThreadAllocatedBytes() - beforeBytes) / (double) partitions;
  }
}
