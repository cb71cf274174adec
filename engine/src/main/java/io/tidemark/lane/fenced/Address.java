package io.tidemark.lane.fenced;

import io.tidemark.host.Topic;
import io.tidemark.wire.Reader;
import io.tidemark.wire.Writer;

/** How a message about a lane starts. It is all that a node in between reads. */
record Address(int lane, int sender, int receiver, Kind kind) {
  /** What follows. The first two start with an {@link Envelope}; the others are a {@link Hello}. */
  enum Kind {
    REPORT,
    APPEND,
    HELLO,
    /** A hello from the leader, which asks the receiver to become a learner. */
    INVITATION,
    HELLO_REPLY
  }

  private static final Kind[] KINDS = Kind.values();

  static Address read(Reader in) {
    return new Address(in.natural(), in.natural(), in.natural(), in.oneOf(KINDS));
  }

  boolean namesNodeBeyond(int nodes) {
    return Math.max(lane, Math.max(sender, receiver)) >= nodes;
  }

  Writer message(int capacity) {
    Writer out = Topic.LANE.message(capacity);
    return out.varint(lane).varint(sender).varint(receiver).varint(kind.ordinal());
  }
}
