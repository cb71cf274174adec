package io.tidemark.time;

/** A task that runs once, at the earliest of the times asked for since it last ran. */
public final class Alarm implements Cancellable {
  private final Loop loop;
  private final Runnable task;
  private Cancellable pending = Cancellable.NOTHING;
  private long due = Micros.NEVER;

  public Alarm(Loop loop, Runnable task) {
    this.loop = loop;
    this.task = task;
  }

  /** The time is the loop's, and may have passed. */
  public void ringBy(long time) {
    if (time < due) {
      pending.cancel();
      due = time;
      pending = loop.schedule(Math.max(0, time - loop.now()), this::ring);
    }
  }

  @Override
  public void cancel() {
    pending.cancel();
    due = Micros.NEVER;
  }

  private void ring() {
    due = Micros.NEVER;
    task.run();
  }
}
