package io.tidemark.host;

/** Another process now speaks for this node. This one must stop, and must not be started again. */
public final class ReplacedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public ReplacedException(String message) {
    super(message);
  }
}
