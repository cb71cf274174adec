package io.tidemark.lane.store;

import java.io.IOException;

/** Damage that a running node can't repair. It halts, and its next start cuts the log off there. */
public final class BeyondRepairException extends IOException {
  private static final long serialVersionUID = 1;

  BeyondRepairException(String message) {
    super(message);
  }
}
