package io.tidemark.recovery.identity;

/**
 * What came of an operator's word to found a cluster. Only {@link Kind#FOUNDED} changes anything.
 *
 * @param detail in words for the operator
 */
public record FoundOutcome(Kind kind, String detail) {
  public enum Kind {
    FOUNDED,
    ALREADY_FOUNDED,
    WRONG_CODE,
    /** The cold store has no such cluster, or these nodes are not configured as it was. */
    NOT_RESTORABLE,
    /** A node did not answer, or another attempt is under way. The code is still good. */
    TRY_AGAIN
  }

  static FoundOutcome alreadyFounded(String node) {
    return new FoundOutcome(
        Kind.ALREADY_FOUNDED,
        "%s belongs to a cluster that is founded already. Empty nodes join it by themselves. Nothing was changed."
            .formatted(node));
  }
}
