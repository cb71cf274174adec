package io.tidemark.owner.answers;

import io.tidemark.host.Host;
import io.tidemark.owner.state.ShardJobs;
import java.util.function.Consumer;

/**
 * Paces a job between two pages, and stops it there once its reader has gone, it has read too many
 * events, or it has come to finals for which it has no room.
 */
final class StepLimit {
  static final long NONE = Long.MAX_VALUE;

  private final Host host;
  private final PendingQuery reader;
  private long eventsLeft;
  private volatile boolean stopped;
  private final long roomBytes;
  private volatile long neededBytes;

  StepLimit(Host host, PendingQuery reader, long events, long roomBytes) {
    this.roomBytes = roomBytes;
    this.host = host;
    this.reader = reader;
    this.eventsLeft = events;
  }

  /** A job that returns what is to be done on the loop. */
  <T> ShardJobs.Reading<Runnable> around(
      ShardJobs.Reading<T> reading, Consumer<T> done, Runnable ifStopped) {
    return archive -> {
      Runnable pace = host.beginRead();
      try {
        step(0);
        archive.beforeEachStep(
            events -> {
              pace.run();
              step(events);
            });
        archive.beforeFinals(this::requireRoom);
        T value = reading.from(archive);
        return () -> done.accept(value);
      } catch (StoppedException e) {
        return ifStopped;
      } finally {
        pace.run();
      }
    };
  }

  /** May be called on the loop while the job runs. */
  void stop() {
    stopped = true;
  }

  /** What the job would have needed, if it was stopped for lack of room. Otherwise 0. */
  long neededBytes() {
    return neededBytes;
  }

  private void requireRoom(long bytes) {
    if (bytes > roomBytes) {
      neededBytes = bytes;
      throw new StoppedException();
    }
  }

  private void step(int events) {
    eventsLeft -= events;
    if (stopped || eventsLeft < 0 || reader.hasEnded()) {
      throw new StoppedException();
    }
  }

  private static final class StoppedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    StoppedException() {
      super(null, null, false, false);
    }
  }
}
