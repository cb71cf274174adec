package io.tidemark.host;

import io.tidemark.wire.WireWriter;

/** A message's first byte: which part of the node it is for. The order is part of the format. */
public enum MessageTopic {
  LANE,
  LANE_TAIL,
  CHANGES,

  ROUTE,
  GOSSIP,
  QUERY,
  SURVEY,
  ARCHIVE,
  BACKPRESSURE,
  RETENTION,
  CLOCK,
  HISTORY,
  HOLDS,
  /**
   * A feed's credit with a new barrier. It takes detours, since a feed whose credit is lost goes on
   * for a while.
   */
  BARRIER,
  READ_INDEX,
  FOUNDING,
  /** For the network itself, which pings peers and forwards messages round broken links. */
  LINK;

  /**
   * Whether a message may go round a broken link. A feed turns to a stand-in instead, and a clock
   * can be narrowed only over a short round trip.
   */
  public static boolean takesDetours(byte[] message) {
    return message.length > 0 && message[0] != ROUTE.ordinal() && message[0] != CLOCK.ordinal();
  }

  public WireWriter message() {
    return message(64);
  }

  public WireWriter message(int capacity) {
    return new WireWriter(capacity).int8(ordinal());
  }
}
