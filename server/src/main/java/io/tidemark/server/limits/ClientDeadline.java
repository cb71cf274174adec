package io.tidemark.server.limits;

import java.util.Locale;

/** What a node is waiting for a client to do, and how long the client may take. */
public enum ClientDeadline {
  /** The node has the next move. */
  NOTHING(0, ""),
  FIRST_REQUEST(10, "finish its TLS handshake and its first headers or hello"),
  HEADERS(10, "finish its headers"),
  BODY(30, "send the next 64 KiB of its request"),
  REPLY(60, "read its reply"),
  NEXT_REQUEST(300, "send another request"),
  /** A binary connection may be idle for as long as nobody needs its place. */
  NEXT_FRAME(0, "");

  /** 0 if there is no deadline. */
  final int seconds;

  final String task;

  ClientDeadline(int seconds, String task) {
    this.seconds = seconds;
    this.task = task;
  }

  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }

  public boolean hasDeadline() {
    return seconds > 0;
  }

  boolean isBetweenRequests() {
    return this == NEXT_REQUEST || this == NEXT_FRAME;
  }
}
