package io.tidemark.host;

import java.io.IOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs blocking jobs one at a time, in order, away from the loops. */
public interface Worker {
  /** How long to wait before a job that met a {@link DiskUnavailableException} is run again. */
  long RETRY_MICROS = 2 * Timing.HEARTBEAT_MICROS;

  interface Job<T> {
    @Nullable T run() throws IOException;
  }

  /**
   * A job that throws {@link DiskUnavailableException} is run again until it succeeds, and later
   * jobs wait for it. So a job must be safe to repeat from any of its calls to the disk. Any other
   * exception halts the node: after a failed sync, the disk can't be believed. A job that changes
   * no durable state catches its own, as a {@link ContainedFailure}.
   */
  <T> void submit(Job<T> job, Consumer<T> done);

  /** As {@link #submit}, but the job is run only once, so it never holds up later jobs. */
  default <T> void attempt(
      Job<T> job, Consumer<T> done, Consumer<DiskUnavailableException> failed) {
    this.<Runnable>submit(
        () -> {
          try {
            T result = job.run();
            return () -> done.accept(result);
          } catch (DiskUnavailableException e) {
            return () -> failed.accept(e);
          }
        },
        Runnable::run);
  }
}
