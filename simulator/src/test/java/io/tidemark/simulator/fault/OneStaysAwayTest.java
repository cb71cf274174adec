package io.tidemark.simulator.fault;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.simulator.check.SimulatedCluster;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.World;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("slow")
class OneStaysAwayTest {
  @ParameterizedTest
  @CsvSource({"true, true, true", "true, false, false", "false, true, false"})
  void theMissingHolderReturnsOnlyIfTheNoteShowsTheOldDisk(
      boolean hasNotes, boolean savesAfterSnapshot, boolean returns) {
    World world = new World(1, Cluster.standard(6, Settings.of(Map.of("survive", "two-nodes"))));
    if (hasNotes) {
      world.machines().forEach(machine -> machine.disk().addNoteDevice());
    }
    var nodes = new SimulatedCluster(world);
    nodes.boot(64 << 20);
    world.runFor(5 * SECOND);
    int old = world.layout().holders(0)[1];
    SimulatedDisk snapshot = world.machine(old).disk().snapshot();
    if (savesAfterSnapshot) {
      Event event = Event.authorization("a", "m", 1).withSent(world.nowMicros());
      nodes.submit(0, List.of(event), receipts -> {});
    }
    world.runFor(SECOND);

    var draws = new RandomDraws(new SplittableRandom(1));
    var power = new PowerFaults(world);
    new OneStaysAway(nodes, power, new DiskDamage(nodes, power, draws), draws)
        .cutPower(0, old, Optional.of(snapshot));
    world.runFor(15 * SECOND);

    assertThat(nodes.status(old).frontier()).isGreaterThan(world.nowMicros() - 2 * SECOND);
    assertThat(world.machine(0).isUp()).isEqualTo(returns);
  }
}
