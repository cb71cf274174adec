package io.tidemark.route;

import io.tidemark.cluster.PartitionSet;
import io.tidemark.host.Timing;

/** An owner's view of all lanes, through one relay in each row. */
public interface Feeds {
  /**
   * Relays keep what they have passed on for this long, if it fits into their memory. Feeds that
   * are no further behind cost the lanes' holders nothing.
   */
  long BACKLOG_MICROS = 3 * Timing.EXPIRY_MICROS;

  interface Opener {
    /**
     * Starts feeding {@code sink} from {@code fromMicros}, which may be {@code Micros.BEGINNING}.
     * The partitions must lie in one column. Feeds without any partition carry only the frontier.
     */
    Feeds open(PartitionSet partitions, long fromMicros, FeedSink sink);

    /** The same for a sink that already has all that some feeds had given at that position. */
    default Feeds resume(PartitionSet partitions, FeedPosition position, FeedSink sink) {
      return open(partitions, position.frontierMicros(), sink);
    }
  }

  /** The lowest frontier of any lane, as far as its events have arrived here. */
  long frontier();

  /** How far all that has arrived here reaches, beyond the frontier too. */
  default FeedPosition position() {
    return FeedPosition.at(frontier());
  }

  /** Every event that had been saved by this time, in any lane, has arrived here. */
  long completeAsOfMicros();

  /** The highest frontier of any row. Far above {@link #frontier} when a lane is stuck. */
  long newestMicros();

  /** Whether, at some time since opening, all that could be reached had been delivered. */
  boolean caughtUp();

  /** The lanes that are well behind the clock, or silent. */
  int[] heldBackBy();

  void close();
}
