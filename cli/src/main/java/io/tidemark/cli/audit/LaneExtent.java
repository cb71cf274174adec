package io.tidemark.cli.audit;

/**
 * What a lane's log vouches for, or the logs of several.
 *
 * @param removedReachMicros how far {@code keep} has removed events
 * @param frontier the one that the log ends with
 * @param committedFrontier that of the last entry that was read, and known to be committed
 */
record LaneExtent(long removedReachMicros, long frontier, long committedFrontier) {
  LaneExtent with(LaneExtent other) {
    return new LaneExtent(
        Math.max(removedReachMicros, other.removedReachMicros),
        Math.min(frontier, other.frontier),
        Math.min(committedFrontier, other.committedFrontier));
  }
}
