package io.tidemark.host;

import io.tidemark.wire.Slices;
import io.tidemark.wire.WireWriter;

/** Messages between nodes. Any may be lost, late, repeated or out of order, but none is altered. */
public interface Network {
  /** Takes the messages that arrive, each with its topic's byte first. */
  interface Receiver {
    void receive(int from, byte[] message);
  }

  int MAX_MESSAGE_BYTES = 128 << 20;

  /**
   * Sends on the node's loop, without blocking; to itself too, in a later turn. The message starts
   * with its {@link MessageTopic}, and nobody changes it afterwards.
   *
   * @param payloadBytes how much of it is events or results; the rest is counted as gossip
   */
  void send(int to, Slices message, int payloadBytes);

  default void send(int to, byte[] message, int payloadBytes) {
    send(to, Slices.of(message), payloadBytes);
  }

  /**
   * As {@link #send}, for a copy of what is past. It travels apart from live messages, at the rate
   * that those leave, so it may take long. Nothing keeps the order between the two kinds.
   */
  default void sendBulk(int to, Slices message, int payloadBytes) {
    send(to, message, payloadBytes);
  }

  default void sendBulk(int to, byte[] message) {
    sendBulk(to, Slices.of(message), message.length);
  }

  /** As {@link #backlogBytes}, which does not count bulk. */
  default long bulkBacklogBytes(int to) {
    return 0;
  }

  /**
   * Says that a final waits for what is sent to that node up to the end of this turn. The network
   * may then spend bytes so that a lost packet does not delay it. Nothing else about the messages
   * changes.
   */
  default void expedite(int to) {}

  /** For {@link Host#linkHealth}. Only the transport itself knows any. */
  default LinkHealth health() {
    return LinkHealth.UNKNOWN;
  }

  /** How much of what was sent to a node has not left yet; 0 if the network cannot tell. */
  default long backlogBytes(int to) {
    return 0;
  }

  /** How much longer a round trip to a node takes now, because it goes round a broken link. */
  default long detourMicros(int to) {
    return 0;
  }

  default void send(int to, WireWriter message) {
    send(to, message.toBytes(), 0);
  }
}
