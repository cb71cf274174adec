package io.tidemark.host;

import io.tidemark.wire.WireWriter;

/** A message's first byte: which part of the node it is for. The order is part of the format. */
public enum MessageTopic {
  LANE,
  LANE_REPAIR,
  CHANGES,
  MEMBER_STEPS,
  ROUTE,
  GOSSIP,
  QUERY,
  SURVEY,
  ARCHIVE,
  BACKPRESSURE,
  RETENTION,
  CLOCK,
  HISTORY;

  public WireWriter message() {
    return message(64);
  }

  public WireWriter message(int capacity) {
    return new WireWriter(capacity).int8(ordinal());
  }
}
