package io.tidemark.lane.raft;

import io.tidemark.wire.Reader;

/** What a lane's message is. The order is part of the format. */
enum Type {
  ASK,
  TELL,
  APPEND,
  APPENDED,
  REJECTED,
  PRE_VOTE,
  PRE_VOTED,
  VOTE,
  VOTED,
  TAKE_OVER;

  private static final Type[] ALL = values();

  static Type read(Reader in) {
    return ALL[in.below(ALL.length)];
  }
}
