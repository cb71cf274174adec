package io.tidemark.gateway;

import io.tidemark.binary.Frame;

/**
 * One end of a connection between a gateway and a node. Messages arrive whole, once and in order,
 * until it breaks. Everything is called on the loop of its own end, and never from within a call to
 * the link.
 */
public interface GatewayLink {
  /** Takes what comes from the other end. */
  interface Listener {
    /** The bytes are not used after it has returned. */
    void receive(byte[] bytes, int offset, int length);

    /** The connection could not be made, or has ended. Nothing follows. */
    void closed(String why);
  }

  /** No message from a gateway is longer. Receipts may be, up to {@link Frame#MAX_REPLY_BYTES}. */
  int MAX_MESSAGE_BYTES = Frame.MAX_REQUEST_BYTES + (1 << 20);

  /** Never blocks. A message that is sent while the connection is being made waits for that. */
  void send(byte[] message);

  /** Ends the connection, after what was sent. This end's listener hears nothing more. */
  void close();
}
