package io.tidemark.liveview;

import io.tidemark.host.Timing;
import io.tidemark.time.Micros;

/**
 * Where the frontier would be if it had not leapt in the last seconds, as it does when a hold is
 * lifted. A view that has kept up with that has no longer a tail than it had before the leap.
 */
final class SteadyFrontier {
  /** The least of the frontier less the loop's time, in the present period and in the last. */
  private long presentOffsetMicros = Micros.NEVER;

  private long lastOffsetMicros = Micros.NEVER;
  private long periodEndsAtMicros = Long.MIN_VALUE;

  /** Call it at least every second. */
  void note(long frontierMicros, long nowMicros) {
    if (frontierMicros == Micros.BEGINNING) {
      return;
    }
    if (nowMicros >= periodEndsAtMicros) {
      lastOffsetMicros = presentOffsetMicros;
      presentOffsetMicros = Micros.NEVER;
      periodEndsAtMicros = nowMicros + Timing.EXPIRY_MICROS;
    }
    presentOffsetMicros = Math.min(presentOffsetMicros, frontierMicros - nowMicros);
  }

  long micros(long frontierMicros, long nowMicros) {
    long offsetMicros = Math.min(presentOffsetMicros, lastOffsetMicros);
    return offsetMicros == Micros.NEVER
        ? frontierMicros
        : Math.min(frontierMicros, nowMicros + offsetMicros);
  }
}
