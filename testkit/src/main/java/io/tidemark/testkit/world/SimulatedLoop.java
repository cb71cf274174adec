package io.tidemark.testkit.world;

import io.tidemark.testkit.world.SimulatedCpu.SimulatedThread;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Loop;
import io.tidemark.time.Micros;
import java.util.ArrayDeque;
import java.util.Deque;

/** A loop that is a little late with everything, and so drifts against the process's others. */
final class SimulatedLoop implements Loop {
  private final SimulatedProcess process;
  private final SimulatedMachine machine;
  private final SimulatedThread thread;
  private final Deque<Runnable> tasks = new ArrayDeque<>();

  SimulatedLoop(SimulatedProcess process, SimulatedMachine machine, SimulatedThread thread) {
    this.thread = thread;
    this.process = process;
    this.machine = machine;
  }

  @Override
  public long nowMicros() {
    return process.monotonicTimeMicros();
  }

  @Override
  public void execute(Runnable task) {
    // Turns come in any order, but each takes the oldest task.
    tasks.add(task);
    process.after(thread, machine.drawLateness(), () -> tasks.remove().run());
  }

  @Override
  public Cancellable schedule(long delayMicros, Runnable task) {
    long delay = Math.max(0, Math.min(delayMicros, Micros.NEVER));
    return process.afterMonotonic(thread, delay, machine.drawLateness(), task);
  }
}
