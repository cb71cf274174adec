package io.tidemark.lane.fenced;

import io.tidemark.host.MessageTopic;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;

/** How a message about a lane starts. It is all that a node in between reads. */
record LaneMessageHeader(int lane, int sender, int receiver, Kind kind) {
  /**
   * What follows. The first two start with an {@link SessionHeader}; the others are a {@link
   * LaneHello}.
   */
  enum Kind {
    REPORT,
    APPEND,
    HELLO,
    /** A hello from the leader, which asks the receiver to become a learner. */
    INVITATION,
    HELLO_REPLY
  }

  private static final Kind[] KINDS = Kind.values();

  static LaneMessageHeader read(WireReader in) {
    return new LaneMessageHeader(in.natural(), in.natural(), in.natural(), in.oneOf(KINDS));
  }

  boolean namesNodeBeyond(int nodes) {
    return Math.max(lane, Math.max(sender, receiver)) >= nodes;
  }

  WireWriter message(int capacity) {
    WireWriter out = MessageTopic.LANE.message(capacity);
    return out.varint(lane).varint(sender).varint(receiver).varint(kind.ordinal());
  }
}
