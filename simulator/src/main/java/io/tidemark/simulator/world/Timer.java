package io.tidemark.simulator.world;

import io.tidemark.simulator.world.Processor.SimulatedThread;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;

/** A task that can be called off. It belongs to an incarnation, or to none if it is a client's. */
final class Timer extends Timeline.Task implements Cancellable, Runnable {
  private final Incarnation owner;
  private final SimulatedThread thread;
  private final long monotonicDue;
  private Runnable task;

  Timer(Incarnation owner, SimulatedThread thread, Runnable task) {
    this(owner, thread, task, Micros.BEGINNING);
  }

  Timer(Incarnation owner, SimulatedThread thread, Runnable task, long monotonicDue) {
    this.thread = thread;
    this.monotonicDue = monotonicDue;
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
    long early = monotonicDue == Micros.BEGINNING ? 0 : monotonicDue - owner.monotonicTime();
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
