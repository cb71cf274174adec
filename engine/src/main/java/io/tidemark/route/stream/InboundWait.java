package io.tidemark.route.stream;

import io.tidemark.host.Timing;

/**
 * How long messages queue on their way into this node: in its link, its kernel, or for its loop. As
 * in CoDel, it is the least wait of some ticks in a row. So jitter, a slow peer or a pause does not
 * count, and a queue that never empties does.
 */
final class InboundWait {
  private static final int TICKS = 3;

  /** Not every tick brings a message, so the last ones count for so many. */
  private static final int VALID_TICKS = 6;

  /**
   * This queue delays every hop and every heartbeat, so it must be kept shorter than an owner's. So
   * much of it counts twice.
   */
  private static final long SURCHARGE_MICROS = Timing.QUEUE_MICROS;

  /** The newest first. */
  private final long[] waitsMicros = new long[TICKS];

  private long leastArrivalMicros;
  private long ticksSinceArrival;
  private long micros;

  /** Another node's message has waited so long on its way. */
  void arrived(long waitMicros) {
    leastArrivalMicros =
        ticksSinceArrival > 0 ? waitMicros : Math.min(leastArrivalMicros, waitMicros);
    ticksSinceArrival = 0;
  }

  void tick(long lateMicros) {
    System.arraycopy(waitsMicros, 0, waitsMicros, 1, TICKS - 1);
    waitsMicros[0] = Math.max(lateMicros, ticksSinceArrival < VALID_TICKS ? leastArrivalMicros : 0);
    ticksSinceArrival++;
    // A queue that grows is believed sooner.
    long standing = Math.min(waitsMicros[0], Math.min(2 * waitsMicros[1], 4 * waitsMicros[2]));
    micros = standing + Math.min(standing, SURCHARGE_MICROS);
  }

  long micros() {
    return micros;
  }
}
