package io.tidemark.server.runtime;

/** Ends a node that can no longer keep its promises. Any thread may call it. */
public interface HaltHandler {
  void halt(String reason, Throwable cause);
}
