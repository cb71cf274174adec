package io.tidemark.testkit.world;

import io.tidemark.testkit.world.SimulatedCpu.SimulatedThread;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;

/** A task that can be called off. It belongs to an incarnation, or to none if it is a client's. */
final class SimulatedTimer extends EventQueue.Task implements Cancellable, Runnable {
  private final SimulatedProcess owner;
  private final SimulatedThread thread;
  private final long monotonicDueMicros;
  private Runnable task;

  SimulatedTimer(SimulatedProcess owner, SimulatedThread thread, Runnable task) {
    this(owner, thread, task, Micros.BEGINNING);
  }

  SimulatedTimer(
      SimulatedProcess owner, SimulatedThread thread, Runnable task, long monotonicDueMicros) {
    this.thread = thread;
    this.monotonicDueMicros = monotonicDueMicros;
    this.owner = owner;
    this.task = task;
  }

  @Override
  void happen() {
    if (owner == null) {
      run();
    } else if (task != null) {
      thread.submit(this);
    }
  }

  @Override
  public void run() {
    if (task == null) {
      return;
    }
    long early =
        monotonicDueMicros == Micros.BEGINNING
            ? 0
            : monotonicDueMicros - owner.monotonicTimeMicros();
    if (early > 0) {
      owner.wake(this, early);
    } else {
      task.run();
    }
  }

  @Override
  public void cancel() {
    task = null;
  }
}
