package io.tidemark.server.runtime;

/** A start has failed for a reason that may pass by itself, so it is worth trying again. */
public final class RetriableSetupException extends SetupException {
  public RetriableSetupException(String message) {
    super(message);
  }

  public RetriableSetupException(String message, Throwable cause) {
    super(message, cause);
  }
}
