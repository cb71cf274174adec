package io.tidemark.owner.state;

import io.tidemark.host.Timing;
import io.tidemark.time.Micros;

/**
 * How long behind the frontier a partition would like to keep its stored windows in memory. A
 * repeat whose match has left costs many times more, and overload makes repeats late. So this grows
 * when many come too late, and falls again once none have for a while.
 */
final class Linger {
  /** Most resends and most reads come within this. */
  static final long USUAL_MICROS = Timing.FAILOVER_MICROS + Timing.REFRESH_MICROS;

  /** Fewer in a second cost less than the memory that would spare them. */
  private static final int MANY_MISSES = 64;

  /** It is halved after each such stretch without many misses. */
  private static final long CALM_MICROS = 20 * Micros.SECOND;

  private long micros = USUAL_MICROS;
  private long changedAtMicros;
  private long countedSinceMicros;
  private long misses;
  private long sumOfAgesMicros;

  /** A repeat's match has left the memory, and starts so far behind the frontier. */
  void missed(long ageMicros) {
    misses++;
    sumOfAgesMicros += ageMicros;
  }

  long microsAt(long nowMicros) {
    if (misses >= MANY_MISSES) {
      micros = Math.max(micros, 2 * (sumOfAgesMicros / misses));
      changedAtMicros = nowMicros;
    } else if (nowMicros - changedAtMicros >= CALM_MICROS) {
      micros = Math.max(USUAL_MICROS, micros / 2);
      changedAtMicros = nowMicros;
    }
    if (misses >= MANY_MISSES || nowMicros - countedSinceMicros >= Micros.SECOND) {
      misses = 0;
      sumOfAgesMicros = 0;
      countedSinceMicros = nowMicros;
    }
    return micros;
  }
}
