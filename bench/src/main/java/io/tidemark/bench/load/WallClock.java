package io.tidemark.bench.load;

import io.tidemark.time.Micros;
import java.time.Instant;
import java.util.concurrent.locks.LockSupport;

/** The machine's true clock, in microseconds. Simulated clocks start from the same one. */
public final class WallClock {
  private WallClock() {}

  public static long nowMicros() {
    Instant now = Instant.now();
    return now.getEpochSecond() * Micros.SECOND + now.getNano() / 1000;
  }

  public static void sleepUntil(long timeMicros) throws InterruptedException {
    for (long left = timeMicros - nowMicros(); left > 0; left = timeMicros - nowMicros()) {
      LockSupport.parkNanos(left * 1000);
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
    }
  }
}
