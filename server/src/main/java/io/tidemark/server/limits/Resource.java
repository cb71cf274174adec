package io.tidemark.server.limits;

import java.util.Locale;

/** What clients can make a process hold. {@link ClientLimits} bounds each of these. */
public enum Resource {
  UNAUTHENTICATED_CONNECTIONS("connections that have not shown a token"),
  PEER_HANDSHAKES("connections to the peer port that have not proved to be a node's"),
  CONNECTIONS("connections"),
  REQUEST_BYTES("bytes of memory for requests"),
  REPLY_BYTES("bytes of memory for unread replies"),
  STREAMS("streams"),
  QUERIES("open queries");

  static final int COUNT = values().length;

  /** What follows a number in a sentence. */
  final String plural;

  Resource(String plural) {
    this.plural = plural;
  }

  /** Its name in metrics and in system properties. */
  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }

  boolean isMemory() {
    return this == REQUEST_BYTES || this == REPLY_BYTES;
  }

  boolean isSocket() {
    return this == UNAUTHENTICATED_CONNECTIONS || this == PEER_HANDSHAKES || this == CONNECTIONS;
  }
}
