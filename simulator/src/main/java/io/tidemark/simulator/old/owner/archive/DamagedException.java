package io.tidemark.simulator.old.owner.archive;

import java.io.IOException;

/** Some stored windows can't be read: they are corrupt, in a gap, or removed. */
public final class DamagedException extends IOException {
  private static final long serialVersionUID = 1;

  private final long window;
  private final long untilMicros;
  private final boolean mayPass;

  DamagedException(long window, long untilMicros, String message) {
    this(window, untilMicros, message, false);
  }

  DamagedException(long window, long untilMicros, String message, boolean mayPass) {
    super(message);
    this.mayPass = mayPass;
    this.untilMicros = untilMicros;
    this.window = window;
  }

  /** Whether nothing was found wrong, and only a read of spilled ids failed that could not wait. */
  public boolean mayPass() {
    return mayPass;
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
