package io.tidemark.host;

import io.tidemark.wire.WireWriter;

/** Messages between nodes. Any may be lost, late, repeated or out of order, but none is altered. */
public interface Network {
  int MAX_MESSAGE_BYTES = 128 << 20;

  /**
   * Sends on the node's loop, without blocking; to itself too, in a later turn. The message starts
   * with its {@link MessageTopic}, and nobody changes it afterwards.
   *
   * @param payloadBytes how much of it is events or results; the rest is counted as gossip
   */
  void send(int to, byte[] message, int payloadBytes);

  /** How much of what was sent to a node has not left yet; 0 if the network cannot tell. */
  default long backlogBytes(int to) {
    return 0;
  }

  default void send(int to, WireWriter message) {
    send(to, message.toBytes(), 0);
  }
}
