package io.tidemark.lane.store;

import io.tidemark.host.Host;
import io.tidemark.host.Timing;
import io.tidemark.time.Micros;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices when the journal's disk has stopped finishing writes, because it hangs or has no room. A
 * disk that is always slow is not stalled: the limit stretches to twice its usual time.
 */
final class StallDetector {
  private static final Logger LOG = LoggerFactory.getLogger(StallDetector.class);
  private static final long MIN_LIMIT_MICROS = Timing.EXPIRY_MICROS;

  /** Of a longer gap between two checks, only this much counts: the process itself stood still. */
  private static final long MAX_STEP_MICROS = Timing.REFRESH_MICROS;

  private final Host host;
  private long checkedAtMicros;
  private long waitedMicros;
  private long lastWaitMicros;
  private long usualWaitMicros;
  private boolean stalled;

  StallDetector(Host host) {
    this.host = host;
    checkedAtMicros = host.loop().nowMicros();
  }

  /** To be called at least once a second, with whether a write is under way. */
  void check(boolean writing) {
    long now = host.loop().nowMicros();
    waitedMicros += writing ? Math.min(now - checkedAtMicros, MAX_STEP_MICROS) : 0;
    checkedAtMicros = now;
    long limit = Math.max(host.layout().settings().paced(MIN_LIMIT_MICROS), 2 * usualWaitMicros);
    if (!stalled && waitedMicros > limit) {
      stalled = true;
      LOG.warn(
          "The disk has not finished a write for {} s. This node leaves its lanes to their other holders until it does.",
          waitedMicros / Micros.SECOND);
    }
  }

  void written() {
    if (stalled) {
      LOG.info("The disk takes writes again, after {} s.", waitedMicros / Micros.SECOND);
    }
    // One long wait is a stall, and two in a row are a slow disk.
    usualWaitMicros = Math.min(lastWaitMicros, waitedMicros);
    lastWaitMicros = waitedMicros;
    waitedMicros = 0;
    stalled = false;
  }

  boolean isStalled() {
    return stalled;
  }
}
