package io.tidemark.lane.fenced;

import io.tidemark.host.MessageTopic;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;

/** How a message about a lane starts. */
record LaneMessageHeader(int lane, Kind kind) {
  /**
   * What follows. The first two start with an {@link SessionHeader}; the next three are a {@link
   * LaneHello}, and the last three {@link NamedEntries}.
   */
  enum Kind {
    REPORT,
    APPEND,
    HELLO,
    /** A hello from the leader, which asks the receiver to become a learner. */
    INVITATION,
    HELLO_REPLY,
    EVIDENCE_REQUEST,
    /** Entries that the sender knows to have been committed. */
    EVIDENCE,
    /** The sender leads, and has all those entries. */
    CONFIRMATION
  }

  private static final Kind[] KINDS = Kind.values();

  static LaneMessageHeader read(WireReader in) {
    return new LaneMessageHeader(in.natural(), in.oneOf(KINDS));
  }

  WireWriter message(int capacity) {
    return MessageTopic.LANE.message(capacity).varint(lane).varint(kind.ordinal());
  }
}
