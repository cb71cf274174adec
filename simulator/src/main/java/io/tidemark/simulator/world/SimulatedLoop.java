package io.tidemark.simulator.world;

import io.tidemark.simulator.world.Processor.SimulatedThread;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Loop;
import io.tidemark.time.Micros;
import java.util.ArrayDeque;
import java.util.Deque;

/** A loop that is a little late with everything, and so drifts against the process's others. */
final class SimulatedLoop implements Loop {
  private final Incarnation incarnation;
  private final Machine machine;
  private final SimulatedThread thread;
  private final Deque<Runnable> tasks = new ArrayDeque<>();
  private final Runnable runNext = () -> tasks.remove().run();

  SimulatedLoop(Incarnation incarnation, Machine machine, SimulatedThread thread) {
    this.thread = thread;
    this.incarnation = incarnation;
    this.machine = machine;
  }

  @Override
  public long now() {
    return incarnation.monotonicTime();
  }

  @Override
  public void execute(Runnable task) {
    // Turns come in any order, but each takes the oldest task.
    tasks.add(task);
    incarnation.after(thread, machine.drawLateness(), runNext);
  }

  @Override
  public Cancellable schedule(long delayMicros, Runnable task) {
    long delay = Math.max(0, Math.min(delayMicros, Micros.NEVER));
    return incarnation.afterMonotonic(thread, delay, machine.drawLateness(), task);
  }
}
