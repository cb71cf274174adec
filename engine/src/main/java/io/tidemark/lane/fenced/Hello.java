package io.tidemark.lane.fenced;

import io.tidemark.host.Host;
import io.tidemark.wire.Reader;

/**
 * Swaps what two nodes know of a lane's membership. It needs no session, and any node answers it.
 *
 * @param nonce of the process that asks, which the reply repeats; 0 in a reply that nobody asked
 *     for
 */
record Hello(long nonce, LaneMembership membership) {
  static Hello read(Reader in) {
    return new Hello(in.int64(), LaneMembership.read(in));
  }

  byte[] toBytes(Address address) {
    return membership.writeTo(address.message(96).int64(nonce)).toBytes();
  }

  /** Sends this as the reply to a message, both directly and by the way that the message came. */
  void replyTo(Address asked, int hop, Host host) {
    byte[] message =
        toBytes(new Address(asked.lane(), host.self(), asked.sender(), Address.Kind.HELLO_REPLY));
    host.network().send(asked.sender(), message, 0);
    if (hop != asked.sender()) {
      host.network().send(hop, message, 0);
    }
  }
}
