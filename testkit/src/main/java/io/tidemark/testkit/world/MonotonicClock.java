package io.tidemark.testkit.world;

/** A machine's monotonic clock. It runs a little fast or slow, and stops if the machine does. */
public final class MonotonicClock {
  private static final long MILLION = 1_000_000;

  private final World world;
  private long readingAtChangeMicros;
  private long changedAtMicros;
  private long ratePpm;
  private boolean stopped;
  private long slewPpm;
  private long slewLeftMicros;
  private boolean keepsDrift = true;

  MonotonicClock(World world) {
    this.world = world;
    changedAtMicros = world.nowMicros();
  }

  /** From now on it gains this many parts per million on true time. */
  public void setRate(long partsPerMillion) {
    settle();
    ratePpm = partsPerMillion;
  }

  /** On top of its rate it gains or loses this much at a steady pace, as a time daemon makes it. */
  public void slew(long partsPerMillion, long amountMicros) {
    settle();
    slewPpm = partsPerMillion;
    slewLeftMicros = amountMicros;
  }

  /** It gains this much at once, as a virtual machine's may. */
  public void leap(long micros) {
    readingAtChangeMicros += micros;
  }

  /** From now on its node is told that the time daemon may slew it at any pace. */
  public void allowAnySlew() {
    keepsDrift = false;
  }

  boolean keepsDrift() {
    return keepsDrift;
  }

  void setStopped(boolean stopped) {
    if (stopped != this.stopped) {
      settle();
      this.stopped = stopped;
    }
  }

  long read() {
    long elapsed = elapsedMicros();
    return readingAtChangeMicros
        + elapsed
        + (elapsed * ratePpm + Long.signum(slewPpm) * slewed()) / MILLION;
  }

  private long elapsedMicros() {
    return stopped ? 0 : world.nowMicros() - changedAtMicros;
  }

  /** In millionths of a microsecond, so that the clock is rounded once and never steps back. */
  private long slewed() {
    return Math.min(slewLeftMicros * MILLION, elapsedMicros() * Math.abs(slewPpm));
  }

  /** About the true time that it takes to count so much, rounded up. */
  long trueDurationMicros(long micros) {
    return ratePpm == 0 ? micros : micros + 1 - (long) (micros * (ratePpm / (1e6 + ratePpm)));
  }

  private void settle() {
    readingAtChangeMicros = read();
    slewLeftMicros -= slewed() / MILLION;
    changedAtMicros = world.nowMicros();
  }
}
