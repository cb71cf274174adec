package io.tidemark.lane.store;

/**
 * Whether a node's log of one lane has all that the node ever acknowledged there. Every standing
 * but {@link #CURRENT} is <i>blank</i>: the log's entries are true, but its lack of an entry proves
 * nothing. A blank log becomes current by catching up.
 *
 * <p>Terms have one owner each, so the journal's record of a vote is free to hold the standing.
 */
public enum Standing {
  CURRENT(0),
  /** It has never been whole, as on an empty disk. */
  EMPTY(-1),
  /** It was current in a folder that may be old. An operator can vouch for it. */
  UNPROVEN(-2),
  /** It was current in a folder that is known to lack something. */
  OUTDATED(-3);

  final int vote;

  Standing(int vote) {
    this.vote = vote;
  }

  static Standing ofVote(int vote) {
    return switch (vote) {
      case -1 -> EMPTY;
      case -2 -> UNPROVEN;
      default -> vote < 0 ? OUTDATED : CURRENT;
    };
  }

  public boolean isBlank() {
    return this != CURRENT;
  }

  /** Whether it is blank because its folder was not taken for current. */
  public boolean isDistrusted() {
    return this == UNPROVEN || this == OUTDATED;
  }
}
