package io.tidemark.testkit.world;

import io.tidemark.testkit.world.SimulatedCpu.SimulatedThread;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import org.jspecify.annotations.Nullable;

/** A task that can be called off. It belongs to an incarnation, or to none if it is a client's. */
final class SimulatedTimer extends EventQueue.Task implements Cancellable, Runnable {
  private final @Nullable SimulatedProcess owner;
  private final @Nullable SimulatedThread thread;
  private final long monotonicDueMicros;
  private @Nullable Runnable task;

  SimulatedTimer(
      @Nullable SimulatedProcess owner, @Nullable SimulatedThread thread, Runnable task) {
    this(owner, thread, task, Micros.BEGINNING);
  }

  SimulatedTimer(
      @Nullable SimulatedProcess owner,
      @Nullable SimulatedThread thread,
      Runnable task,
      long monotonicDueMicros) {
    this.thread = thread;
    this.monotonicDueMicros = monotonicDueMicros;
    this.owner = owner;
    this.task = task;
  }

  @Override
  void happen() {
    if (thread == null) {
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
        owner == null || monotonicDueMicros == Micros.BEGINNING
            ? 0
            : monotonicDueMicros - owner.monotonicTimeMicros();
    if (owner != null && early > 0) {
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
