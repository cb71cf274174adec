package io.tidemark.owner;

import io.tidemark.cluster.Settings;
import io.tidemark.history.Ranges;
import io.tidemark.membership.IncompleteWindows;
import io.tidemark.membership.IncompleteWindows.Windows;
import io.tidemark.time.Micros;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;

/**
 * All that an owner knows of the losses that operators have accepted.
 *
 * @param missingFromLanes feeds step over lost entries, whose events had an {@code earliest} in
 *     these times. Archives may still have those events
 * @param coldBeforeMicros for each partition, where its windows in the cold store ended at the last
 *     loss. They may have events that no lane has
 * @param irreplaceable for each partition, the windows that an archive had at the last loss, with
 *     events that no lane has
 */
public record AcceptedLosses(
    IncompleteWindows incomplete,
    Ranges missingFromLanes,
    IntToLongFunction coldBeforeMicros,
    IntFunction<Ranges> irreplaceable) {
  public static final AcceptedLosses NONE = new AcceptedLosses(IncompleteWindows.NONE, Ranges.NONE);

  /** For a cluster without a cold store, whose archives have no incomplete window. */
  AcceptedLosses(IncompleteWindows incomplete, Ranges missingFromLanes) {
    this(incomplete, missingFromLanes, partition -> Micros.BEGINNING, partition -> Ranges.NONE);
  }

  /** The windows with events that no lane has. They can be copied, but not computed. */
  Ranges onlyInArchives(int partition, Settings settings) {
    Windows affected = Windows.affectedBy(missingFromLanes, settings);
    Windows labelled = incomplete.of(partition);
    return affected
        .totals()
        .without(labelled.totals())
        .with(affected.pairs().without(labelled.pairs()))
        .with(irreplaceable.apply(partition));
  }

  /** As they bear on a shard that has all events before that time. */
  AcceptedLosses from(long timeMicros, Settings settings) {
    Ranges ahead = missingFromLanes.within(timeMicros, Micros.NEVER);
    Ranges affected = Windows.affectedBy(ahead, settings).pairs();
    return new AcceptedLosses(
        incomplete,
        ahead,
        coldBeforeMicros,
        partition -> irreplaceable.apply(partition).within(affected));
  }
}
