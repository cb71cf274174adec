package io.tidemark.lane.fenced;

import io.tidemark.host.Topic;
import io.tidemark.wire.Reader;
import io.tidemark.wire.Writer;

/**
 * How a message between two holders of a lane starts. It is all that a node in between reads.
 *
 * @param append whether an {@link Append} follows, and not a {@link Report}
 */
record Address(int lane, int sender, int receiver, boolean append) {
  static Address read(Reader in, int nodes) {
    return new Address(in.below(nodes), in.below(nodes), in.below(nodes), in.bool());
  }

  Writer message(int capacity) {
    return Topic.LANE.message(capacity).varint(lane).varint(sender).varint(receiver).bool(append);
  }
}
