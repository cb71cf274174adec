package io.tidemark.host;

/** A data folder that must not be used as it is. The message is for the operator, as it stands. */
public final class UnusableFolderException extends RuntimeException {
  public UnusableFolderException(String message) {
    super(message);
  }
}
