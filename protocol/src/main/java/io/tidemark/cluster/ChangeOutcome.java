package io.tidemark.cluster;

/** What came of asking a node for a {@link MemberChange}. */
public sealed interface ChangeOutcome {
  /** Every node accepts it. {@code layout} includes it, and perhaps later changes too. */
  record Accepted(Layout layout) implements ChangeOutcome {}

  /** No node accepts it, for the reason given. */
  record Rejected(String detail) implements ChangeOutcome {}

  /** This node can't say: the change may still be accepted. Asking again, anywhere, is safe. */
  record Unknown(String detail) implements ChangeOutcome {}
}
