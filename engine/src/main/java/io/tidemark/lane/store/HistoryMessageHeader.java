package io.tidemark.lane.store;

import io.tidemark.host.MessageTopic;
import io.tidemark.time.Micros;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;

/**
 * How a message about a lane's history starts. A node that is not the receiver passes the message
 * on unchanged, and the answer goes back the same way.
 *
 * <pre>
 * SURVEY     id:int64
 * INVENTORY  id:int64  {@link LaneInventory}
 * FETCH      after  upTo  urgency
 * ENTRIES    after  committed  (term  bytes)*
 * </pre>
 */
record HistoryMessageHeader(Kind kind, int lane, int sender, int receiver) {
  /** The order is part of the format. */
  enum Kind {
    SURVEY,
    INVENTORY,
    FETCH,
    ENTRIES
  }

  static HistoryMessageHeader read(WireReader in) {
    return new HistoryMessageHeader(
        in.oneOf(Kind.values()), in.natural(), in.natural(), in.natural());
  }

  /** An entry's number or a term, with room to count on. */
  static long natural(WireReader in) {
    long value = in.varint();
    if (value < 0 || value >= Micros.NEVER) {
      throw new MalformedException("The number " + value + " is out of range.");
    }
    return value;
  }

  WireWriter message(int capacity) {
    WireWriter out = MessageTopic.LANE_REPAIR.message(capacity + 32);
    return out.varint(kind.ordinal()).varint(lane).varint(sender).varint(receiver);
  }

  HistoryMessageHeader answer(Kind with) {
    return new HistoryMessageHeader(with, lane, receiver, sender);
  }
}
