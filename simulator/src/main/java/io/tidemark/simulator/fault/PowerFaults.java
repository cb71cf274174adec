package io.tidemark.simulator.fault;

import io.tidemark.simulator.check.SimulatedCluster;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Stops and pauses machines. Like a supervisor, it starts any that nothing is keeping down. */
final class PowerFaults {
  private static final long SUPERVISE_MICROS = 300 * Micros.MILLI;

  private final World world;
  private final Int2IntMap keptDown = new Int2IntOpenHashMap();

  PowerFaults(World world) {
    this.world = world;

    world
        .loop()
        .every(SUPERVISE_MICROS, () -> List.copyOf(world.machines()).forEach(this::startIfFree));
  }

  Runnable stop(Consumer<SimulatedMachine> how, int... nodes) {
    for (int node : nodes) {
      keptDown.mergeInt(node, 1, Integer::sum);
      how.accept(world.machine(node));
    }
    return () -> {
      for (int node : nodes) {
        keptDown.mergeInt(node, -1, Integer::sum);
        startIfFree(world.machine(node));
      }
    };
  }

  /** SIGTERM. A process that has not ended when it is to start again is killed, as by systemd. */
  Runnable terminate(SimulatedCluster simulatedCluster, int... nodes) {
    List<Runnable> kills = new ArrayList<>();
    Runnable restart = stop(machine -> kills.add(simulatedCluster.shutDown(machine)), nodes);
    return () -> {
      kills.forEach(Runnable::run);
      restart.run();
    };
  }

  private void startIfFree(SimulatedMachine machine) {
    if (keptDown.get(machine.node()) == 0) {
      machine.start();
    }
  }
}
