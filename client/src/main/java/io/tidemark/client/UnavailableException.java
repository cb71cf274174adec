package io.tidemark.client;

/** No node that the client reaches can tell just now. The same call may succeed later. */
public final class UnavailableException extends TidemarkException {
  UnavailableException(String message) {
    super(message);
  }
}
