package io.tidemark.route;

import io.tidemark.host.Host;
import io.tidemark.time.Loop;
import io.tidemark.time.Micros;

/**
 * Tells overload from a stall or a catch-up: the owner has a queue of work that it has been fed,
 * and is not gaining on the clock.
 */
final class Strain {
  private static final long PERIOD = 200 * Micros.MILLI;
  private static final long LONG_QUEUE = 300 * Micros.MILLI;

  /** While a lane is stuck the frontier stands still, and a queue shows only in bytes. */
  private static final long LONG_QUEUE_BYTES = 12 << 20;

  /** An owner that works through time this fast will soon be rid of its queue. */
  private static final double GAINING = 1.15;

  private final Host host;
  private final Loop loop;
  private final FeedSink sink;
  private long checkedAt;

  /** Progress comes in steps, so it is judged over the last two periods. */
  private long earlierAt;

  private long done = Micros.BEGINNING;
  private long earlierDone = Micros.BEGINNING;
  private boolean wasQueued;
  private boolean strained;

  Strain(Host host, FeedSink sink) {
    this.host = host;
    this.loop = host.loop();
    this.sink = sink;
    checkedAt = earlierAt = loop.now();
  }

  boolean isStrained(long fed) {
    long now = loop.now();
    if (now - checkedAt >= PERIOD) {
      long newDone = sink.workedBefore();
      boolean queued =
          fed - newDone > Pace.of(host, LONG_QUEUE) || sink.backlogBytes() > LONG_QUEUE_BYTES;
      strained =
          queued && wasQueued && newDone - earlierDone < GAINING * Pace.of(host, now - earlierAt);
      wasQueued = queued;
      earlierAt = checkedAt;
      earlierDone = done;
      checkedAt = now;
      done = newDone;
    }
    return strained;
  }
}
