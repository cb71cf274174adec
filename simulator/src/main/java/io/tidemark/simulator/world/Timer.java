package io.tidemark.simulator.world;

import io.tidemark.time.Cancellable;

/** A task that can be called off. It belongs to an incarnation, or to none if it is a client's. */
final class Timer extends Timeline.Task implements Cancellable, Runnable {
  private final Incarnation owner;
  private Runnable task;

  Timer(Incarnation owner, Runnable task) {
    this.owner = owner;
    this.task = task;
  }

  @Override
  void happen() {
    if (owner == null) {
      run();
    } else if (task != null) {
      owner.perform(this);
    }
  }

  @Override
  public void run() {
    if (task != null) {
      task.run();
    }
  }

  @Override
  public void cancel() {
    task = null;
  }
}
