package io.tidemark.owner.archive;

import io.tidemark.time.Micros;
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

  /** Of a {@link ScratchFile}, which may have anything that its shard needs. */
  public static DamagedException inScratch(String what, String reason, boolean mayPass) {
    return new DamagedException(
        Micros.NEVER,
        Micros.NEVER,
        "What was spilled to %s can't be read: %s.".formatted(what, reason),
        mayPass);
  }

  private DamagedException(long window, long untilMicros, String message, boolean mayPass) {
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
