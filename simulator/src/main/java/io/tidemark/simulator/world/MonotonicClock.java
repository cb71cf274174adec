package io.tidemark.simulator.world;

/** A machine's monotonic clock. It runs a little fast or slow, and stops if the machine does. */
public final class MonotonicClock {
  private static final long MILLION = 1_000_000;

  private final World world;
  private long readingAtChange;
  private long changedAt;
  private long ratePpm;
  private boolean stopped;

  MonotonicClock(World world) {
    this.world = world;
    changedAt = world.now();
  }

  /** From now on it gains this many parts per million on true time. */
  public void setRate(long partsPerMillion) {
    settle();
    ratePpm = partsPerMillion;
  }

  public long ratePpm() {
    return ratePpm;
  }

  void setStopped(boolean stopped) {
    if (stopped != this.stopped) {
      settle();
      this.stopped = stopped;
    }
  }

  long read() {
    long elapsed = stopped ? 0 : world.now() - changedAt;
    return readingAtChange + elapsed + elapsed * ratePpm / MILLION;
  }

  /** About the true time that it takes to count so much, rounded up. */
  long trueDuration(long micros) {
    return ratePpm == 0 ? micros : micros + 1 - (long) (micros * (ratePpm / (1e6 + ratePpm)));
  }

  private void settle() {
    readingAtChange = read();
    changedAt = world.now();
  }
}
