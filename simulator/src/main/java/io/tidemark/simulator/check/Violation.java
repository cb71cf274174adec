package io.tidemark.simulator.check;

import org.jspecify.annotations.Nullable;

/** A broken promise. As an error, it passes through the node whose callback came upon it. */
public final class Violation extends AssertionError {
  public Violation(Promise promise, String detail, @Nullable Throwable cause) {
    super(promise + ": " + detail, cause);
  }
}
