package io.tidemark.route;

import io.tidemark.host.Counter;
import io.tidemark.host.Host;
import io.tidemark.host.SizeLimit;
import io.tidemark.host.Timing;
import io.tidemark.time.Micros;
import java.util.function.LongSupplier;

/**
 * Tells overload from a stall or a catch-up: the owner has a queue of work that it has been fed,
 * and is not gaining on the clock.
 */
final class OverloadDetector {

  /** An owner that works through time this fast will soon be rid of its queue. */
  private static final double GAINING = 1.15;

  /** A catch-up goes in fits and starts, so ground that was gained excuses a pause this long. */
  private static final long MAX_GAIN_MICROS = 2 * Timing.SILENCE_MICROS;

  private final Host host;
  private final LongSupplier workedBefore;
  private final LongSupplier backlogBytes;
  private long checkedAtMicros;
  private long doneMicros = Micros.BEGINNING;
  private long gainMicros;
  private boolean wasQueued;
  private boolean overloaded;

  OverloadDetector(Host host, LongSupplier workedBefore, LongSupplier backlogBytes) {
    this.host = host;
    this.workedBefore = workedBefore;
    this.backlogBytes = backlogBytes;
    checkedAtMicros = host.loop().nowMicros();
  }

  boolean isOverloaded(long fedMicros) {
    long now = host.loop().nowMicros();
    if (now - checkedAtMicros >= 2 * Timing.HEARTBEAT_MICROS) {
      long newDone = workedBefore.getAsLong();
      boolean queued =
          fedMicros - newDone > host.layout().settings().paced(Timing.ROUND_TRIP_MICROS)
              || backlogBytes.getAsLong() > host.tuning().get(SizeLimit.LONG_OWNER_QUEUE_BYTES);
      long gained = newDone - doneMicros - (long) (GAINING * (now - checkedAtMicros));
      gainMicros =
          Math.max(0, Math.min(MAX_GAIN_MICROS, (queued ? gainMicros : gainMicros / 2) + gained));
      boolean wasOverloaded = overloaded;
      overloaded = queued && wasQueued && gainMicros == 0;
      host.counters().add(Counter.OWNER_OVERLOADS, overloaded && !wasOverloaded ? 1 : 0);
      wasQueued = queued;
      checkedAtMicros = now;
      doneMicros = newDone;
    }
    return overloaded;
  }
}
