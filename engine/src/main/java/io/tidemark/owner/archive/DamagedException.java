package io.tidemark.owner.archive;

import java.io.IOException;

/** A part of an archive is torn, corrupt or missing. */
public final class DamagedException extends IOException {
  private final long window;
  private final long untilMicros;

  DamagedException(long window, long untilMicros, String message) {
    super(message);
    this.untilMicros = untilMicros;
    this.window = window;
  }

  /** The first window that is known to be affected. */
  public long window() {
    return window;
  }

  /** The end of the last window that is known to be affected. */
  public long untilMicros() {
    return untilMicros;
  }
}
