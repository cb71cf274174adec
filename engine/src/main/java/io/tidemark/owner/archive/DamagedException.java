package io.tidemark.owner.archive;

import java.io.IOException;

/** A part of an archive is torn, corrupt or missing. */
public final class DamagedException extends IOException {
  private final long window;

  DamagedException(long window, String message) {
    super(message);
    this.window = window;
  }

  /** The first window that is known to be affected. */
  public long window() {
    return window;
  }
}
