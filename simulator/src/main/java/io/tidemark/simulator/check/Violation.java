package io.tidemark.simulator.check;

/** A broken promise. As an error, it passes through the node whose callback came upon it. */
public final class Violation extends AssertionError {
  public Violation(Promise promise, String detail, Throwable cause) {
    super(promise + ": " + detail, cause);
  }
}
