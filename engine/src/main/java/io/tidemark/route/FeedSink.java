package io.tidemark.route;

import io.tidemark.batch.SavedBatch;
import io.tidemark.lane.Frontier;

/**
 * Where an owner's feeds end, on the node's loop. Every committed event of its partitions with
 * {@code earliest} at or after the start arrives at least once, in no particular order. Earlier
 * ones may arrive too. Entries whose loss an operator has accepted are left out without notice.
 */
public interface FeedSink {
  /** Stamped events. The batch is never changed, and may be kept. */
  void events(int partition, SavedBatch events);

  /**
   * Ends a delivery, which makes it the time to pass the events on. Every event from the start up
   * to the frontier has arrived. It never falls.
   */
  void frontier(Frontier frontier);

  /**
   * Events with {@code earliest} before this were removed by {@code keep}, and will not all come.
   */
  void removedBefore(long timeMicros);

  /** Bytes taken but not yet worked through. While there are many, feeds get no more credit. */
  long backlogBytes();

  /** The frontier as far as it has been worked through, and not only taken. */
  long workedBeforeMicros();

  /** One partition's part of {@link #backlogBytes()}. */
  default long backlogBytes(int partition) {
    return backlogBytes();
  }

  /** As {@link #workedBeforeMicros()}, for one partition. */
  default long workedBeforeMicros(int partition) {
    return workedBeforeMicros();
  }

  /**
   * How far beyond the frontier any lane may run. Less when memory is short, and always above 0.
   */
  long leadMicros();

  /** All windows before this are final and on this owner's disk. */
  long storedBeforeMicros();

  /**
   * Whether producers should be slowed if this owner falls behind. Not while it replays the past.
   */
  default boolean maySlowIngest() {
    return true;
  }

  /** Whether no other node gives a partition's finals, since all are away or catching up. */
  default boolean isLastOwnerOf(int partition) {
    return false;
  }
}
