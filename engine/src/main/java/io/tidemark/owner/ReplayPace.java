package io.tidemark.owner;

import io.tidemark.time.Loop;
import io.tidemark.time.Micros;

/**
 * Keeps a replay of the lanes to a multiple of real time. The holders read whole entries to find
 * one partition's events, on the loop that also takes events, so the whole cluster feels a replay.
 * The busier the lanes were, the lower the multiple.
 */
final class ReplayPace {
  /** What all holders together read for one replay, unless that is below its least speed. */
  enum Urgency {
    /** Finals are late. The cluster may be short of processor time, and they come first. */
    YIELDING(5e6, 0.25),
    USUAL(40e6, 2.5),
    /** One more failure would leave a partition without an owner. */
    HIGH(40e6, 4);

    private final double bytesPerSecond;
    private final double leastSpeed;

    Urgency(double bytesPerSecond, double leastSpeed) {
      this.bytesPerSecond = bytesPerSecond;
      this.leastSpeed = leastSpeed;
    }
  }

  private static final double FASTEST = 10;

  /** So much is let out at first. A replay of busy lanes that falls behind saves up no more. */
  private static final long BURST_MICROS = 3 * Micros.SECOND;

  /** Lanes are read in batches that may pass the limit. No more than this is made up for later. */
  private static final long MOST_DEBT_MICROS = 20 * Micros.SECOND;

  private final Loop loop;
  private long limit = Micros.BEGINNING;
  private long firstFrontier;
  private long raisedAt;
  private long bytesRead;

  ReplayPace(Loop loop) {
    this.loop = loop;
    this.raisedAt = loop.now();
  }

  /** The holders have read about so many bytes more for this replay. */
  void read(long bytes) {
    bytesRead += bytes;
  }

  /** How far the lanes may be read by now. It never falls. */
  long limit(long frontier, Urgency urgency) {
    if (limit < Micros.BEGINNING / 2) {
      firstFrontier = frontier;
      limit = frontier + BURST_MICROS;
    }
    double replayedSeconds = Math.max(1, (double) (frontier - firstFrontier) / Micros.SECOND);
    double affordable = urgency.bytesPerSecond * replayedSeconds / Math.max(1, bytesRead);
    double speed = Math.max(urgency.leastSpeed, Math.min(FASTEST, affordable));
    long raised =
        Math.max(limit, frontier - MOST_DEBT_MICROS) + (long) (speed * (loop.now() - raisedAt));
    limit = speed < FASTEST ? Math.max(limit, Math.min(raised, frontier + BURST_MICROS)) : raised;
    raisedAt = loop.now();
    return limit;
  }
}
