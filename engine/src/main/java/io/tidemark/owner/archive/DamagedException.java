package io.tidemark.owner.archive;

import java.io.IOException;

/** Some stored windows can't be read: they are corrupt, in a gap, or removed. */
public final class DamagedException extends IOException {
  private static final long serialVersionUID = 1;

  private final long window;
  private final long untilMicros;

  DamagedException(long window, long untilMicros, String message) {
    super(message);
    this.untilMicros = untilMicros;
    this.window = window;
  }

  /** The window that was asked for. */
  public long window() {
    return window;
  }

  /** The end of the last window that is known to be affected. */
  public long untilMicros() {
    return untilMicros;
  }
}
