package io.tidemark.simulator;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.MemberState;
import io.tidemark.cluster.Settings;
import io.tidemark.simulator.check.FaultAllowances;
import io.tidemark.simulator.check.SimulatedCluster;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class RecoveryCheckTest {
  @Test
  void itWaitsForAJoinThatLeaptClocksHaveDatedAhead() {
    World world = new World(1, Cluster.standard(3, Settings.DEFAULTS));
    var nodes = new SimulatedCluster(world);
    nodes.allowances().changeAskedFor();
    nodes.allowances().clocksLie(FaultAllowances.Liars.MAJORITY);
    nodes.allowances().mostClocksLieNow(true);
    nodes.boot(Scenario.AMPLE);
    new RecoveryCheck(nodes).awaitReady();
    world.onNewLayout(layout -> world.loop().schedule(2 * SECOND, () -> startJoiner(world)));

    // A start believes the clocks that it finds.
    world.machines().forEach(SimulatedMachine::crash);
    world.machines().forEach(machine -> machine.clock().jump(14 * SECOND));
    world.machines().forEach(SimulatedMachine::start);
    new RecoveryCheck(nodes).awaitReady();
    var join = new MemberChange.Join(List.of(new MemberChange.Joiner("new", 0, Map.of())));
    // Its lane then ends before the change's time.
    world.machine(2).pause();
    world.runFor(SECOND / 8);
    nodes.call(0, service -> service.propose(join, outcome -> {}));
    world.runFor(SECOND / 8);
    world.machines().forEach(SimulatedMachine::crash);
    world.machines().forEach(machine -> machine.clock().reset());
    world.machines().forEach(SimulatedMachine::start);
    assertThat(world.layout().version()).isZero();

    new RecoveryCheck(nodes).awaitSettledMembers();

    assertThat(world.layout().version()).isPositive();
    assertThat(world.layout().state(3)).isEqualTo(MemberState.ACTIVE);
  }

  private static void startJoiner(World world) {
    if (!world.machine(3).isUp()) {
      world.machine(3).start();
    }
  }
}
