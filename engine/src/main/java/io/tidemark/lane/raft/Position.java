package io.tidemark.lane.raft;

import io.tidemark.lane.store.LaneLog;

/** A place in a log, in the order by which Raft decides which log is the more complete. */
record Position(long term, long number) {
  static final Position START = new Position(0, 0);

  static Position of(LaneLog log, long number) {
    return new Position(log.termAt(number), number);
  }

  boolean reaches(Position other) {
    return term != other.term ? term > other.term : number >= other.number;
  }
}
