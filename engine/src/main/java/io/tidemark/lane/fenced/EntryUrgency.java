package io.tidemark.lane.fenced;

/**
 * Who waits for an entry, apart from its own receipts.
 *
 * @param feedsWait it ends a batch of the lane's feeds, so its syncs are announced
 * @param finalsWait it ends a window, or reaches an early step
 * @param quiet no final is near, so the work on it may be put off for a moment
 */
record EntryUrgency(boolean feedsWait, boolean finalsWait, boolean quiet) {}
