package io.tidemark.history;

/** How soon a node needs what it lacks, which decides how fast that is fetched. */
enum Urgency {
  /** No owner needs it to go on. It waits for the throttle that all of a node's series share. */
  OLD(1),
  /** An owner that starts now may need it. It comes at a steady rate for each series. */
  RECENT(1),
  /** It is recent, and only one running node has it. That node's failure could stall finals. */
  LAST_COPY(8),
  /** As {@link #OLD}, in larger answers, since the {@link CopyPace} has room for those. */
  OLD_IN_BULK(8);

  /** Multiplies the rate, and the size of an answer, since each takes a round trip. */
  final int speed;

  Urgency(int speed) {
    this.speed = speed;
  }

  boolean isOld() {
    return this == OLD || this == OLD_IN_BULK;
  }
}
