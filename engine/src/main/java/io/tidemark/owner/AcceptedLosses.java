package io.tidemark.owner;

import io.tidemark.cluster.Settings;
import io.tidemark.history.Ranges;
import io.tidemark.membership.IncompleteWindows;
import io.tidemark.membership.IncompleteWindows.Windows;
import io.tidemark.time.Micros;

/**
 * All that an owner knows of the losses that operators have accepted.
 *
 * @param missingFromLanes feeds step over lost entries, whose events had an {@code earliest} in
 *     these times. Archives may still have those events
 */
public record AcceptedLosses(IncompleteWindows incomplete, Ranges missingFromLanes) {
  public static final AcceptedLosses NONE = new AcceptedLosses(IncompleteWindows.NONE, Ranges.NONE);

  /**
   * The windows that are final with events that no lane has. They can be copied, but not computed.
   */
  Ranges onlyInArchives(int partition, Settings settings) {
    Windows affected = Windows.affectedBy(missingFromLanes, settings);
    Windows labelled = incomplete.of(partition);
    return affected
        .totals()
        .without(labelled.totals())
        .with(affected.pairs().without(labelled.pairs()));
  }

  /** As they bear on a shard that has all events before that time. */
  AcceptedLosses from(long timeMicros) {
    return new AcceptedLosses(incomplete, missingFromLanes.within(timeMicros, Micros.NEVER));
  }
}
