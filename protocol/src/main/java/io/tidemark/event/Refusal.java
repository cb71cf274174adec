package io.tidemark.event;

import java.util.Locale;

/** Why a copy was not saved. The order is part of the wire format. */
public enum Refusal {
  MALFORMED,
  TOO_UNCERTAIN,
  PAST_HORIZON,
  FRONTIER_PASSED,
  IN_THE_FUTURE,
  CLOCK_UNTRUSTED,
  OVERLOADED,
  DISK_FULL,
  UNAVAILABLE;

  /** The contract's name, such as {@code too-uncertain}. */
  public String code() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  /** Whether the fault lies with the node, so that another may take the same event. */
  public boolean tryAnotherNode() {
    return compareTo(CLOCK_UNTRUSTED) >= 0;
  }
}
