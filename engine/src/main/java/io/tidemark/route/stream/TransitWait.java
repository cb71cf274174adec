package io.tidemark.route.stream;

import io.tidemark.host.Timing;
import io.tidemark.time.Micros;

/**
 * How much longer than the quickest one a sender's messages take to be read here. It compares two
 * monotonic clocks, so no wall clock can mislead it.
 */
public final class TransitWait {
  /** The two clocks may differ in speed by one part in so many. */
  private static final long DRIFT = 2_000;

  private long quickestMicros = Micros.NEVER;
  private long heardAtMicros = Micros.BEGINNING;
  private long longSinceMicros = Micros.NEVER;
  private long leastLongMicros;

  /** Takes a message's times on both clocks, and returns its wait. */
  public long arrived(long sentAtMicros, long nowMicros) {
    long tookMicros = nowMicros - sentAtMicros;
    quickestMicros =
        heardAtMicros == Micros.BEGINNING
            ? tookMicros
            : Math.min(tookMicros, quickestMicros + (nowMicros - heardAtMicros) / DRIFT);
    heardAtMicros = nowMicros;
    long waitMicros = tookMicros - quickestMicros;
    if (waitMicros <= Timing.QUEUE_MICROS) {
      longSinceMicros = Micros.NEVER;
    } else if (longSinceMicros == Micros.NEVER) {
      longSinceMicros = nowMicros;
      leastLongMicros = waitMicros;
    } else if (nowMicros - longSinceMicros < Timing.GIVE_UP_MICROS) {
      leastLongMicros = Math.min(leastLongMicros, waitMicros);
    } else {
      // Back-pressure would have shortened a queue by now, so the route has grown longer.
      quickestMicros += Math.min(leastLongMicros, waitMicros);
      longSinceMicros = Micros.NEVER;
    }
    return tookMicros - quickestMicros;
  }
}
