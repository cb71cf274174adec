package io.tidemark.route;

import io.tidemark.clock.Clock;
import io.tidemark.host.Host;
import io.tidemark.time.Micros;

/**
 * Tells overload from a hiccup or a catch-up: the owner has work queued, is well behind the clock,
 * and is falling further behind.
 */
final class Strain {
  private static final long PERIOD = 300 * Micros.MILLI;
  private static final long QUEUED_BYTES = 4 << 20;
  private static final long BEHIND = Micros.SECOND;

  private final Host host;
  private final Clock clock;
  private long checkedAt = Micros.BEGINNING;
  private long lag = Micros.NEVER;
  private boolean strained;

  Strain(Host host, Clock clock) {
    this.host = host;
    this.clock = clock;
  }

  boolean isStrained(long frontier, long backlogBytes) {
    long now = host.loop().now();
    if (now - checkedAt >= PERIOD) {
      long newLag = clock.passed() - host.layout().settings().grace() - frontier;
      strained = backlogBytes > QUEUED_BYTES && newLag > BEHIND && newLag > lag;
      lag = newLag;
      checkedAt = now;
    }
    return strained;
  }
}
