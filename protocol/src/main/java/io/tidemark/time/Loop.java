package io.tidemark.time;

/** One thread's turn-taking, real or simulated. State that belongs to a loop needs no locks. */
public interface Loop {
  /** Monotonic microseconds from an arbitrary start. They go on during a pause, and never lie. */
  long nowMicros();

  /** Runs tasks in the order given. The only method that other threads may call. */
  void execute(Runnable task);

  Cancellable schedule(long delayMicros, Runnable task);

  /** How long {@link #every} waits from now. A loop may move that a little, to save wake-ups. */
  default long pauseMicros(long periodMicros) {
    return periodMicros;
  }

  /** Runs the task again and again, about {@code periodMicros} after it last ended. */
  default Cancellable every(long periodMicros, Runnable task) {
    class Repeat implements Cancellable, Runnable {
      private Cancellable next = schedule(pauseMicros(periodMicros), this);
      private boolean cancelled;

      @Override
      public void run() {
        task.run();
        if (!cancelled) {
          next = schedule(pauseMicros(periodMicros), this);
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
