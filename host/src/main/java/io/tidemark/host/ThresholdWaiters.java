package io.tidemark.host;

import io.tidemark.time.Cancellable;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import java.util.function.LongSupplier;

/**
 * A value that rises, such as a frontier, and the tasks that wait for it to reach some threshold.
 * They are kept in the order of their thresholds, so a task costs nothing until its own is reached.
 */
public final class ThresholdWaiters {
  private record Waiter(long threshold, long number, Runnable task) {}

  private final LongSupplier value;
  private final TreeSet<Waiter> waiters =
      new TreeSet<>(Comparator.comparingLong(Waiter::threshold).thenComparingLong(Waiter::number));
  private long added;

  public ThresholdWaiters(LongSupplier value) {
    this.value = value;
  }

  public long value() {
    return value.getAsLong();
  }

  /** Has the task run by the first {@link #release} that finds the threshold reached. */
  public Cancellable await(long threshold, Runnable task) {
    Waiter waiter = new Waiter(threshold, added++, task);
    waiters.add(waiter);
    return () -> waiters.remove(waiter);
  }

  public boolean hasWaiters() {
    return !waiters.isEmpty();
  }

  /** Runs the tasks whose thresholds have been reached, the lowest first. */
  public void release() {
    if (hasWaiters()) {
      for (Waiter due : List.copyOf(waiters.headSet(new Waiter(value(), added, () -> {})))) {
        if (waiters.remove(due)) {
          due.task().run();
        }
      }
    }
  }
}
