package io.tidemark.time;

/** One thread's turn-taking, real or simulated. State that belongs to a loop needs no locks. */
public interface Loop {
  /** Monotonic microseconds from an arbitrary start. They go on during a pause, and never lie. */
  long nowMicros();

  /** Runs tasks in the order given. The only method that other threads may call. */
  void execute(Runnable task);

  Cancellable schedule(long delayMicros, Runnable task);

  /** Runs the task again and again, {@code periodMicros} after it last ended. */
  default Cancellable every(long periodMicros, Runnable task) {
    class Repeat implements Cancellable, Runnable {
      private Cancellable next = schedule(periodMicros, this);
      private boolean cancelled;

      @Override
      public void run() {
        task.run();
        if (!cancelled) {
          next = schedule(periodMicros, this);
        }
      }

      @Override
      public void cancel() {
        cancelled = true;
        next.cancel();
      }
    }
    return new Repeat();
  }
}
