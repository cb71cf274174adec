package io.tidemark.route;

import io.tidemark.host.Counter;
import io.tidemark.host.Host;
import io.tidemark.host.Size;
import io.tidemark.time.Loop;
import io.tidemark.time.Micros;
import java.util.function.LongSupplier;

/**
 * Tells overload from a stall or a catch-up: the owner has a queue of work that it has been fed,
 * and is not gaining on the clock.
 */
final class Strain {
  private static final long PERIOD = 200 * Micros.MILLI;
  private static final long LONG_QUEUE = 300 * Micros.MILLI;

  /** An owner that works through time this fast will soon be rid of its queue. */
  private static final double GAINING = 1.15;

  /** A catch-up goes in fits and starts, so ground that was gained excuses a pause this long. */
  private static final long MOST_GAIN = 3 * Micros.SECOND;

  private final Host host;
  private final Loop loop;
  private final LongSupplier workedBefore;
  private final LongSupplier backlogBytes;
  private long checkedAt;
  private long done = Micros.BEGINNING;
  private long gain;
  private boolean wasQueued;
  private boolean strained;

  Strain(Host host, LongSupplier workedBefore, LongSupplier backlogBytes) {
    this.host = host;
    this.loop = host.loop();
    this.workedBefore = workedBefore;
    this.backlogBytes = backlogBytes;
    checkedAt = loop.now();
  }

  boolean isStrained(long fed) {
    long now = loop.now();
    if (now - checkedAt >= PERIOD) {
      long newDone = workedBefore.getAsLong();
      boolean queued =
          fed - newDone > host.layout().settings().paced(LONG_QUEUE)
              || backlogBytes.getAsLong() > host.tuning().get(Size.LONG_OWNER_QUEUE_BYTES);
      long gained = newDone - done - (long) (GAINING * (now - checkedAt));
      gain = Math.max(0, Math.min(MOST_GAIN, (queued ? gain : gain / 2) + gained));
      boolean wasStrained = strained;
      strained = queued && wasQueued && gain == 0;
      host.counters().add(Counter.OWNER_STRAINS, strained && !wasStrained ? 1 : 0);
      wasQueued = queued;
      checkedAt = now;
      done = newDone;
    }
    return strained;
  }
}
