package io.tidemark.lane.fenced;

import io.tidemark.lane.FrontierSteps;
import io.tidemark.host.Timing;
/**
 * Who waits for an entry, apart from its own receipts.
 *
 * @param feedsWait it ends a batch of the lane's feeds, so its syncs are announced
 * @param finalsWait it ends a window, or reaches an early step
 * @param quiet no final is near, so the work on it may be put off for a moment
 */
record EntryUrgency(boolean feedsWait, boolean finalsWait, boolean quiet) {
  static final long MAX_WAIT_MICROS = Timing.HEARTBEAT_MICROS;

  /** Another lane's write often comes within this time. Provisional results wait for it twice. */
  private static final long STEP_WAIT_MICROS = FrontierSteps.SLOT_MICROS / 2;

  /** How long a holder with that much {@link SpareTime} may put off its write of the entry. */
  long syncWithinMicros(long spareMicros) {
    return quiet ? Math.min(spareMicros, feedsWait ? STEP_WAIT_MICROS : MAX_WAIT_MICROS) : 0;
  }
}
