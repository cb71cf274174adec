package io.tidemark.host;

import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * A message's first byte: which part of the node it is for. A topic keeps its code for ever, and
 * the code of a deleted topic is not used again.
 */
public enum MessageTopic {
  LANE(0),
  LANE_TAIL(1),
  CHANGES(2),
  ROUTE(3),
  GOSSIP(4),
  QUERY(5),
  SURVEY(6),
  ARCHIVE(7),
  BACKPRESSURE(8),
  RETENTION(9),
  CLOCK(10),
  HISTORY(11),
  HOLDS(12),
  /**
   * A feed's credit with a new barrier. It takes detours, since a feed whose credit is lost goes on
   * for a while.
   */
  BARRIER(13),
  READ_INDEX(14),
  FOUNDING(15),
  IDENTITY(23),
  /** The steps by which the members agree on the record of a loss. */
  LOSS(17),
  /** The records that are in force. Nodes that differ in those exchange nothing else. */
  LOSS_RECORDS(18),
  /** Partial results of views, between the owners of partitions. */
  VIEWS(30),
  /** For the network itself, which pings peers and forwards messages round broken links. */
  LINK(16);

  private static final @Nullable MessageTopic[] BY_CODE = new MessageTopic[Byte.MAX_VALUE + 1];

  static {
    for (MessageTopic topic : values()) {
      if (BY_CODE[topic.code] != null) {
        throw new IllegalStateException("Two topics have the code " + topic.code);
      }
      BY_CODE[topic.code] = topic;
    }
  }

  private final int code;

  MessageTopic(int code) {
    this.code = code;
  }

  /** Throws {@link MalformedException} if no topic has this code. */
  public static MessageTopic of(int code) {
    MessageTopic topic = code >= 0 && code < BY_CODE.length ? BY_CODE[code] : null;
    if (topic == null) {
      throw new MalformedException("No topic has the code " + code + ".");
    }
    return topic;
  }

  /** The topic's number on the wire. */
  public int code() {
    return code;
  }

  /**
   * Whether a message may go round a broken link. A feed turns to a stand-in instead, and a clock
   * can be narrowed only over a short round trip.
   */
  public static boolean takesDetours(byte code) {
    return code != ROUTE.code() && code != CLOCK.code();
  }

  public WireWriter message() {
    return message(64);
  }

  public WireWriter message(int capacity) {
    return new WireWriter(capacity).int8(code());
  }
}
