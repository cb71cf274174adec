package io.tidemark.host;

import io.tidemark.wire.Writer;

/** A message's first byte: which part of the node it is for. The order is part of the format. */
public enum Topic {
  LANE,
  LANE_REPAIR,
  CHANGES,
  MEMBER_STEPS,
  ROUTE,
  GOSSIP,
  QUERY,
  SURVEY,
  ARCHIVE,
  RELIEF,
  RETENTION,
  CLOCK;

  public Writer message() {
    return message(64);
  }

  public Writer message(int capacity) {
    return new Writer(capacity).int8(ordinal());
  }
}
