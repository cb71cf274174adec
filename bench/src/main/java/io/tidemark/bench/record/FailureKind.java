package io.tidemark.bench.record;

import java.util.Locale;

/** What can make a run fail. The report has a count of each, under its name in lower case. */
public enum FailureKind {
  /** Finals that differ from the receipts, and invalid events that were not refused as such. */
  WRONG,
  /** Saved events that finals lack. */
  LOST,
  /** Events that finals have beyond the saved ones. */
  DOUBLED,
  /** Finals that differed between subscribers, owners or stages, or came twice. */
  DISAGREEMENTS,
  /** Events with neither a {@code saved} receipt nor a fitting refusal after the drain. */
  UNACKNOWLEDGED,
  /** Windows that had not reached every subscriber after the drain. */
  MISSING_FINALS,
  /** Copies whose outcome could not be found out, so that the check may be wrong about them. */
  UNRESOLVED,
  /** Stamps, sums and pair counts that fail to hold the truth although every bound was kept. */
  BROKEN_BOUNDS,
  /** Faults that could not be done or undone, and nodes that ended by themselves. */
  MISHAPS;

  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}
