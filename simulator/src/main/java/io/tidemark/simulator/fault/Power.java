package io.tidemark.simulator.fault;

import io.tidemark.simulator.world.Machine;
import io.tidemark.simulator.world.World;
import io.tidemark.time.Micros;
import java.util.function.Consumer;

/** Stops and pauses machines. Like a supervisor, it starts any that nothing is keeping down. */
final class Power {
  private static final long SUPERVISE = 300 * Micros.MILLI;

  private final World world;
  private final int[] keptDown;

  Power(World world) {
    this.world = world;
    keptDown = new int[world.machines().size()];
    world.loop().every(SUPERVISE, () -> world.machines().forEach(this::startIfFree));
  }

  Runnable stop(Consumer<Machine> how, int... nodes) {
    for (int node : nodes) {
      keptDown[node]++;
      how.accept(world.machine(node));
    }
    return () -> {
      for (int node : nodes) {
        keptDown[node]--;
        startIfFree(world.machine(node));
      }
    };
  }

  private void startIfFree(Machine machine) {
    if (keptDown[machine.node()] == 0) {
      machine.start();
    }
  }
}
