package io.tidemark.gateway;

import io.tidemark.wire.WireWriter;

/**
 * The first byte of a message between a gateway and a node. The order is part of the format. A
 * reading is as {@code ClockReadingCodec} writes it.
 */
enum GatewayMessage {
  /** To the node, first: the name of the gateway's region. */
  HELLO,
  /** To the node: nothing more. Each gets a {@link #PONG}, in order. */
  PING,
  /** To the gateway: the node's narrowed reading, and why it takes no events, if so. */
  PONG,
  /** To a gateway that is a witness: nothing more. The next waits for the answer. */
  CLOCK_QUESTION,
  /** To the node: the gateway's own reading. */
  CLOCK_ANSWER,
  /**
   * To the node: a list of batches, and then the gateway's frontier if the node is to wait for it
   * at the next slot. A batch is its number, its credential unless that is the last one's, its
   * stamp as a reading, and its events.
   */
  BATCHES,
  /** To the gateway, until the message ends: a batch's number, its {@link Outcome}, and details. */
  RECEIPTS;

  /** What became of a batch. The order is part of the format. */
  enum Outcome {
    /** Receipts follow. The node has used the gateway's stamp. */
    STAMP_KEPT,
    /** Receipts follow. The node has used its own stamp, or none. */
    STAMP_REPLACED,
    /** An error's code and its text follow. */
    REJECTED
  }

  WireWriter begin(int capacity) {
    return new WireWriter(capacity).varint(ordinal());
  }

  WireWriter begin() {
    return begin(64);
  }
}
