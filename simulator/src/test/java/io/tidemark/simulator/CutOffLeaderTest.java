package io.tidemark.simulator;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.Refusal;
import io.tidemark.host.Counters;
import io.tidemark.host.SizeLimit;
import io.tidemark.simulator.check.SimulatedCluster;
import io.tidemark.testkit.world.World;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a node tells producers while its lane's entries wait. All times are simulated. */
class CutOffLeaderTest {
  private final World world = new World(1, Cluster.standard(3, Settings.DEFAULTS));
  private final SimulatedCluster nodes = new SimulatedCluster(world);
  private final Counters counters;

  CutOffLeaderTest() {
    world.machine(0).setTuning(size -> size == SizeLimit.UNCONFIRMED_BYTES ? 8_000 : size.usual());
    nodes.boot(Scenario.AMPLE);
    new RecoveryCheck(nodes).awaitReady();
    counters = world.machine(0).host().counters();
    world
        .loop()
        .every(
            10 * MILLI,
            () ->
                nodes.submit(
                    0,
                    List.of(Event.signal("s" + world.nowMicros(), "m").withSent(world.nowMicros())),
                    receipts -> {}));
    world.runFor(SECOND);
  }

  @Test
  void silentHoldersMakeItUnavailableAndNotOverloaded() {
    world.network().isolate(0);
    world.runFor(500 * MILLI);
    assertThat(counters.get(Refusal.UNAVAILABLE)).isPositive();
    assertThat(counters.get(Refusal.OVERLOADED)).isZero();
  }

  @Test
  void holdersThatAnswerButAreSlowToSyncMakeItOverloaded() {
    world.machines().forEach(machine -> machine.disk().setDelay(700 * MILLI));
    world.runFor(2 * SECOND);
    assertThat(counters.get(Refusal.OVERLOADED)).isPositive();
    assertThat(counters.get(Refusal.UNAVAILABLE)).isZero();
  }
}
