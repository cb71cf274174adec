package io.tidemark.server.runtime;

import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A task that outlives its own failures. An executor would cancel it, silently and for good. */
public final class PeriodicTask implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(PeriodicTask.class);

  private final String name;
  private final Runnable task;
  private boolean failing;

  private PeriodicTask(String name, Runnable task) {
    this.name = name;
    this.task = task;
  }

  /** Runs it now, and again {@code pauseMillis} after each end. */
  public static void start(
      ScheduledExecutorService timer, long pauseMillis, String name, Runnable task) {
    timer.scheduleWithFixedDelay(
        new PeriodicTask(name, task), 0, pauseMillis, TimeUnit.MILLISECONDS);
  }

  @Override
  public void run() {
    try {
      task.run();
      failing = false;
    } catch (RuntimeException | InternalError | LinkageError e) {
      // The JDK reports a lack of file descriptors in all of these ways.
      if (!failing) {
        LOG.warn("{} failed, and will be tried again.", name, e);
      }
      failing = true;
    }
  }
}
