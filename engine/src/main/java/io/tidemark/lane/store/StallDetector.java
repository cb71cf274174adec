package io.tidemark.lane.store;

import io.tidemark.host.Host;
import io.tidemark.host.Timing;
import io.tidemark.time.Micros;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices when the journal's disk has stopped finishing a kind of job, as it hangs or has no room.
 * A disk that is always slow is not stalled: the limit stretches to twice its usual time.
 */
final class StallDetector {
  private static final Logger LOG = LoggerFactory.getLogger(StallDetector.class);

  /** Of a longer gap between two checks, only this much counts: the process itself stood still. */
  private static final long MAX_STEP_MICROS = Timing.REFRESH_MICROS;

  private final Host host;
  private final String job;
  private final long leastLimitMicros;
  private long checkedAtMicros;
  private long waitedMicros;
  private long lastWaitMicros;
  private long usualWaitMicros;
  private boolean stalled;

  /**
   * @param job "write" or "read", for the log
   */
  StallDetector(Host host, String job, long leastLimitMicros) {
    this.job = job;
    this.leastLimitMicros = leastLimitMicros;
    this.host = host;
    checkedAtMicros = host.loop().nowMicros();
  }

  /** To be called at least once a second, with whether a job is under way. */
  void check(boolean isBusy) {
    long now = host.loop().nowMicros();
    waitedMicros += isBusy ? Math.min(now - checkedAtMicros, MAX_STEP_MICROS) : 0;
    checkedAtMicros = now;
    long limit = Math.max(host.layout().settings().paced(leastLimitMicros), 2 * usualWaitMicros);
    if (!stalled && waitedMicros > limit) {
      stalled = true;
      LOG.warn(
          "The disk has not finished a {} for {} s. Other nodes do what needs one until it does.",
          job,
          waitedMicros / Micros.SECOND);
    }
  }

  void finished() {
    if (stalled) {
      LOG.info("The disk takes {}s again, after {} s.", job, waitedMicros / Micros.SECOND);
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
