package io.tidemark.gossip;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.clock.CheckedClock;
import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.host.Permits;
import io.tidemark.membership.ChangeLog;
import io.tidemark.membership.LeaseFixture;
import io.tidemark.membership.LostStatements;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import io.tidemark.wire.WireReader;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** All nodes stand still for most of the time, as on an overloaded machine. */
class SlowClusterTest {
  private static final int NODES = 48;
  private static final long PERIOD_MICROS = 1300 * MILLI;

  private final World world = new World(1, Cluster.standard(NODES, Settings.DEFAULTS));
  private final FailureDetector[] detectors = new FailureDetector[NODES];

  @Test
  void onlyANodeThatDiesCountsAsAway() {
    world.boot(
        host -> {
          var progress = new ClusterProgress(host.layout());
          var clock = new CheckedClock(host);
          var gossip =
              new Gossip(
                  host,
                  clock,
                  progress,
                  new ChangeLog(host, LostStatements.NONE, () -> Permits.ALL),
                  LeaseFixture.of(host, clock));
          detectors[host.self()] = gossip.failureDetector();
          return (from, bytes) -> gossip.receive(from, new WireReader(bytes, 1, bytes.length - 1));
        });
    world.runFor(5 * SECOND);
    for (int node = 1; node < NODES; node++) {
      SimulatedMachine machine = world.machine(node);
      world.loop().schedule(node * 557 * MILLI % PERIOD_MICROS, () -> stutter(machine));
    }

    for (int step = 0; step < 75; step++) {
      world.runFor(200 * MILLI);
      assertThat(anyIsAway()).isFalse();
    }

    world.machine(0).crash();
    world.runFor(13 * SECOND);
    assertThat(Arrays.stream(detectors).skip(1)).allMatch(detector -> detector.isAway(0));
  }

  private void stutter(SimulatedMachine machine) {
    machine.pause();
    world.loop().schedule(SECOND, machine::resume);
    world.loop().schedule(PERIOD_MICROS, () -> stutter(machine));
  }

  private boolean anyIsAway() {
    return Arrays.stream(detectors)
        .skip(1)
        .anyMatch(detector -> IntStream.range(0, NODES).anyMatch(detector::isAway));
  }
}
