package io.tidemark.route;

import io.tidemark.cluster.Settings;
import io.tidemark.host.Counter;
import io.tidemark.host.Host;
import io.tidemark.host.Timing;
import io.tidemark.time.Micros;
import java.util.function.LongSupplier;

/**
 * Tells overload from a stall or a catch-up: the owner has a queue of work that it has been fed,
 * and is not gaining on the clock.
 *
 * <p>New events come before a backlog. After a stall, an owner has as long again to work off what
 * the stall has left, before producers are slowed for its sake.
 */
final class OverloadDetector {

  /** An owner that works through time this fast will soon be rid of its queue. */
  private static final double GAINING = 1.15;

  /** A catch-up goes in fits and starts, so ground that was gained excuses a pause this long. */
  private static final long MAX_GAIN_MICROS = 2 * Timing.SILENCE_MICROS;

  private static final long MAX_EXCUSE_MICROS = 120 * Micros.SECOND;

  private final Host host;
  private final LongSupplier workedBefore;
  private final LongSupplier backlogBytes;
  private long checkedAtMicros;
  private long doneMicros = Micros.BEGINNING;
  private long gainMicros;
  private long lastFedMicros = Micros.BEGINNING;
  private long stalledMicros;
  private long excusedUntilMicros = Micros.BEGINNING;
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
      boolean isBehind =
          fedMicros - newDone > host.layout().settings().paced(Timing.ROUND_TRIP_MICROS);
      // While a lane is stuck the frontier stands still, and a queue shows only in bytes.
      boolean queued = isBehind || backlogBytes.getAsLong() > Feeds.queueLimitBytes(host) / 4 * 3;
      followStall(fedMicros, queued, now);
      long gained = newDone - doneMicros - (long) (GAINING * (now - checkedAtMicros));
      gainMicros =
          Math.max(0, Math.min(MAX_GAIN_MICROS, (queued ? gainMicros : gainMicros / 2) + gained));
      boolean wasOverloaded = overloaded;
      overloaded = queued && wasQueued && gainMicros == 0 && now >= excusedUntilMicros;
      host.counters().add(Counter.OWNER_OVERLOADS, overloaded && !wasOverloaded ? 1 : 0);
      wasQueued = queued;
      checkedAtMicros = now;
      doneMicros = newDone;
    }
    return overloaded;
  }

  /** A frontier that stands still because this owner has a queue is no stall. */
  private void followStall(long fedMicros, boolean queued, long nowMicros) {
    if (fedMicros == lastFedMicros) {
      stalledMicros += queued || fedMicros == Micros.BEGINNING ? 0 : nowMicros - checkedAtMicros;
      return;
    }
    // An idle cluster's frontier moves only once in a window.
    Settings settings = host.layout().settings();
    if (stalledMicros > settings.windowMicros() + settings.paced(Timing.EXPIRY_MICROS)) {
      excusedUntilMicros = nowMicros + Math.min(stalledMicros, MAX_EXCUSE_MICROS);
    }
    stalledMicros = 0;
    lastFedMicros = fedMicros;
  }
}
