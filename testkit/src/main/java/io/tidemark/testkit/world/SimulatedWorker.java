package io.tidemark.testkit.world;

import io.tidemark.host.DiskUnavailableException;
import io.tidemark.host.Worker;
import io.tidemark.testkit.world.SimulatedCpu.SimulatedThread;
import io.tidemark.time.Loop;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/**
 * Runs each job at one instant, somewhere within the time that the disk and the store take over it.
 */
final class SimulatedWorker implements Worker {
  private final String name;
  private final SimulatedProcess process;
  private final SimulatedDisk disk;
  private final SimulatedStore store;
  private final Loop replyOn;
  private final SimulatedThread thread;
  private final Deque<Runnable> jobs = new ArrayDeque<>();

  SimulatedWorker(
      String name,
      SimulatedProcess process,
      SimulatedDisk disk,
      SimulatedStore store,
      Loop replyOn) {
    this.store = store;
    this.name = name;
    this.process = process;
    this.disk = disk;
    this.replyOn = replyOn;
    thread = process.processor().newWorkerThread(name);
  }

  @Override
  public <T> void submit(Job<T> job, Consumer<T> done) {
    jobs.add(() -> run(job, done));
    if (jobs.size() == 1) {
      startNext();
    }
  }

  private void startNext() {
    if (!jobs.isEmpty()) {
      disk.beforeJob(name, () -> process.after(thread, disk.drawDelay(), jobs.element()));
    }
  }

  private <T> void run(Job<T> job, Consumer<T> done) {
    long callsBefore = disk.calls();
    // A checker may have read the store since the last job.
    store.takeOwedMicros();
    try {
      T result = job.run();
      long storeMicros = store.takeOwedMicros();
      Runnable finish =
          () ->
              process.resumeAfter(
                  disk.drawDelay() + storeMicros, () -> finish(() -> done.accept(result)));
      if (disk.calls() > callsBefore) {
        disk.onceResponsive(finish);
      } else {
        finish.run();
      }
    } catch (DiskUnavailableException e) {
      process.after(thread, RETRY_MICROS, this::startNext);
    } catch (IOException e) {
      process.halt("A job of " + name + " failed: " + e.getMessage(), e);
    }
  }

  private void finish(Runnable reply) {
    jobs.remove();
    startNext();
    replyOn.execute(reply);
  }
}
