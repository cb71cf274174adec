package io.tidemark.route;

import io.tidemark.cluster.PartitionSet;
import io.tidemark.host.Host;
import io.tidemark.host.MemoryBudget;
import io.tidemark.host.Timing;
import io.tidemark.lane.Frontier;

/** An owner's view of all lanes, through one relay in each row. */
public interface Feeds {
  /**
   * Relays keep what they have passed on for this long, if it fits into their memory. Feeds that
   * are no further behind cost the lanes' holders nothing.
   */
  long BACKLOG_MICROS = 3 * Timing.EXPIRY_MICROS;

  /** A sink's feeds get no more credit while it has this much to work through. */
  static long queueLimitBytes(Host host) {
    return Math.max(1, host.memory().limitBytes(MemoryBudget.Use.FEEDS) / 8);
  }

  interface Opener {
    /**
     * Starts feeding a sink that has, or does not want, all events up to a position. Partitions of
     * one column share their relays with its other owners.
     */
    Feeds open(PartitionSet partitions, FeedPosition from, FeedSink sink);
  }

  /** The lowest frontier of any lane, as far as its events have arrived here. */
  Frontier frontier();

  /** How far all that has arrived here reaches, beyond the frontier too. */
  default FeedPosition position() {
    return FeedPosition.at(frontier().micros());
  }

  /**
   * Every event that had been saved, in any lane, when this {@linkplain FeedRouting#raiseBarrier
   * barrier} was raised has arrived here. 0 if none is known to be passed.
   */
  long passedBarrier();

  /** Whether, at some time since opening, all that could be reached had been delivered. */
  boolean caughtUp();

  /**
   * Whether each lane had been delivered at some time since opening, as far as a holder had it.
   * Feeds also count as caught up without a lane that no holder gives.
   */
  default boolean hasHadEveryLane() {
    return caughtUp();
  }

  /** The lanes that are well behind the clock, or silent. */
  int[] heldBackBy();

  /** How long messages queue on their way into this node, in its link or for its loop. */
  default long inboundWaitMicros() {
    return 0;
  }

  void close();
}
