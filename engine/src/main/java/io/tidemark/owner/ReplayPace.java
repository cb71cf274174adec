package io.tidemark.owner;

import io.tidemark.time.Loop;
import io.tidemark.time.Micros;

/**
 * Keeps a replay of the lanes to a multiple of real time. Every holder of a lane works for it, on
 * the loop that also takes events, so a replay at full speed is felt by the whole cluster.
 */
final class ReplayPace {
  private static final int SPEED = 10;

  /** A short replay, as after a quick restart, is not slowed at all. */
  private static final long BURST_MICROS = 10 * Micros.SECOND;

  /** Lanes are read in batches that may pass the limit. No more than this is made up for later. */
  private static final long MOST_DEBT_MICROS = 20 * Micros.SECOND;

  private final Loop loop;
  private long limit = Micros.BEGINNING;
  private long raisedAt;

  ReplayPace(Loop loop) {
    this.loop = loop;
    this.raisedAt = loop.now();
  }

  /** How far the lanes may be read by now. It never falls. */
  long limit(long frontier) {
    if (limit < Micros.BEGINNING / 2) {
      limit = frontier + BURST_MICROS;
    }
    limit = Math.max(limit, frontier - MOST_DEBT_MICROS) + SPEED * (loop.now() - raisedAt);
    raisedAt = loop.now();
    return limit;
  }
}
