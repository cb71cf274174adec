package io.tidemark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.simulator.check.SimulatedCluster;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import org.junit.jupiter.api.Test;

class FirstStartTest {
  @Test
  void anEmptiedDiskMayRunOutOfRoomAtAnyStepOfItsFirstStartAndStartsOnceItHasSome() {
    World world = new World(1, Cluster.standard(3, Settings.DEFAULTS));
    // With a folder for marks, a first start still writes after it has begun its journal.
    world.machine(1).disk().addMarkDevice();
    SimulatedCluster nodes = new SimulatedCluster(world);
    nodes.boot(Scenario.AMPLE);
    new RecoveryCheck(nodes).awaitReady();
    SimulatedMachine machine = world.machine(1);
    int refusedWithJournal = 0;

    for (int freeBytes = 0; freeBytes < 1_500; freeBytes += 20) {
      machine.kill();
      nodes.allowances().damaged(1);
      machine.disk().wipe();
      machine.disk().fill(freeBytes);
      machine.start();
      if (!machine.isUp() && machine.disk().paths().contains("lanes/0000000001.log")) {
        refusedWithJournal++;
      }
      machine.disk().repair();
      machine.start();
      assertThat(machine.isUp()).isTrue();
    }

    assertThat(refusedWithJournal).isPositive();
    world.runFor(Micros.SECOND);
    assertThat(machine.isUp()).isTrue();
  }
}
