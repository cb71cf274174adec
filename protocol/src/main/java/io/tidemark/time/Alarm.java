package io.tidemark.time;

/** A task that runs once, at the earliest of the times asked for since it last ran. */
public final class Alarm implements Cancellable {
  private final Loop loop;
  private final Runnable task;
  private Cancellable pending = Cancellable.NOTHING;
  private long dueMicros = Micros.NEVER;

  public Alarm(Loop loop, Runnable task) {
    this.loop = loop;
    this.task = task;
  }

  /** The time is the loop's, and may have passed. */
  public void ringBy(long timeMicros) {
    if (timeMicros < dueMicros) {
      pending.cancel();
      dueMicros = timeMicros;
      pending = loop.schedule(Math.max(0, timeMicros - loop.nowMicros()), this::ring);
    }
  }

  @Override
  public void cancel() {
    pending.cancel();
    dueMicros = Micros.NEVER;
  }

  private void ring() {
    dueMicros = Micros.NEVER;
    task.run();
  }
}
