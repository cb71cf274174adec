package io.tidemark.simulator.check;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.testkit.world.World;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The processes here do nothing at all, so no excuse can come from what a node knows. */
class ClockTrustMonitorTest {
  private final World world = new World(1, Cluster.standard(6, Settings.DEFAULTS));
  private final FaultAllowances allowances = new FaultAllowances();
  private final ClockTrustMonitor watch = new ClockTrustMonitor(world, allowances);

  @BeforeEach
  void boot() {
    world.boot(
        host -> {
          watch.starting(host.self());
          return (from, message) -> {};
        });
    world.runFor(10 * SECOND);
  }

  @Test
  void nodesThatRestartOneAtATimeDuringALieHaveNoExcuse() {
    lie();
    for (int node = 0; node < 6; node++) {
      restart(node);
      world.runFor(5 * SECOND);
    }
    assertThat(allowances.mayHaveLostTime()).isFalse();
  }

  @Test
  void nodesOfMostRegionsThatRestartTogetherDuringALieHaveOne() {
    lie();
    IntStream.range(0, 3).forEach(this::restart);
    assertThat(allowances.mayHaveLostTime()).isFalse();
    restart(3);
    assertThat(allowances.mayHaveLostTime()).isTrue();
  }

  @Test
  void nodesThatHaveBeenCutOffSinceTheyStartedHaveOne() {
    world.network().isolate(0, 1, 2);
    IntStream.range(0, 4).forEach(this::restart);
    world.runFor(60 * SECOND);
    assertThat(allowances.mayHaveLostTime()).isFalse();
    lie();
    assertThat(allowances.mayHaveLostTime()).isTrue();
  }

  @Test
  void nodesThatHaveReachedMostRegionsSinceTheyStartedHaveNone() {
    world.network().isolate(5);
    IntStream.range(0, 6).forEach(this::restart);
    world.runFor(12 * SECOND);
    lie();
    assertThat(allowances.mayHaveLostTime()).isFalse();
  }

  private void lie() {
    world.machines().forEach(machine -> machine.clock().jump(3_600 * SECOND));
    allowances.mostClocksLieNow(true);
    watch.look();
  }

  private void restart(int node) {
    world.machine(node).kill();
    world.machine(node).start();
  }
}
