package io.tidemark.node;

import io.tidemark.cluster.Proposal;
import io.tidemark.event.Refusal;
import java.util.List;

/** What came of reading or using an operation's key. */
public sealed interface KeyOutcome {
  /**
   * No use that was saved before the call began is missing.
   *
   * @param uses oldest first
   * @param losses how many losses have been accepted, each of which may have undone an operation
   */
  record Known(List<Proposal> uses, int losses) implements KeyOutcome {}

  /** A use may have been saved all the same. */
  record Refused(Refusal refusal, String detail) implements KeyOutcome {}
}
