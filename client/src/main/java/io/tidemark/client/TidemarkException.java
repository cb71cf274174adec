package io.tidemark.client;

/** A call that could not be done. The message says why, and what to do. */
public class TidemarkException extends RuntimeException {
  static final String CLOSED = "The client is closed.";

  TidemarkException(String message) {
    super(message);
  }
}
