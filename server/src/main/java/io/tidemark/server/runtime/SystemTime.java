package io.tidemark.server.runtime;

import io.tidemark.host.ClockSource;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.time.Instant;

/** The operating system's idea of the time. */
public final class SystemTime {
  private SystemTime() {}

  public static long micros() {
    Instant now = Instant.now();
    return now.getEpochSecond() * Micros.SECOND + now.getNano() / 1_000;
  }

  /** A clock that takes the operator's word for its error. */
  public static ClockSource within(long boundMicros) {
    return () -> {
      long now = micros();
      return new Stamp(now - boundMicros, now + boundMicros);
    };
  }
}
