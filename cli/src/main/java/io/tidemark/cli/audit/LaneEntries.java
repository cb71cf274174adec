package io.tidemark.cli.audit;

import io.tidemark.lane.LaneEntry;
import java.io.IOException;
import java.util.Optional;

/** Goes through one lane's entries, for an audit. */
public abstract sealed class LaneEntries permits CommittedLane, ColdLane {
  /** The frontier of the lane's last entry. */
  abstract long frontier();

  /** The highest {@code earliest} among the events that {@code keep} has removed. */
  abstract long removedReachMicros();

  /** Whether the entry which was given last is known to be committed. */
  abstract boolean isCommitted();

  abstract boolean hasNext();

  /** Empty if it can't be read. */
  abstract Optional<LaneEntry> next() throws IOException;

  /** For an entry that could not be read. Returns false if the caller is to report it. */
  abstract boolean skipAbsent() throws IOException;

  /** Names the entry that was given last. */
  abstract String place();

  /** Reports the damage that has not been reported yet. */
  abstract void finish();
}
