package io.tidemark.cli.audit;

import io.tidemark.history.Ranges;

/**
 * What a lane's log vouches for, or the logs of several.
 *
 * @param removedReachMicros how far {@code keep} has removed events
 * @param timesOfRemovedGaps where else it has, among the entries that were read
 * @param frontier the one that the log ends with
 * @param committedFrontier that of the last entry that was read, and known to be committed
 */
record LaneExtent(
    long removedReachMicros, Ranges timesOfRemovedGaps, long frontier, long committedFrontier) {
  LaneExtent with(LaneExtent other) {
    return new LaneExtent(
        Math.max(removedReachMicros, other.removedReachMicros),
        timesOfRemovedGaps.with(other.timesOfRemovedGaps),
        Math.min(frontier, other.frontier),
        Math.min(committedFrontier, other.committedFrontier));
  }
}
