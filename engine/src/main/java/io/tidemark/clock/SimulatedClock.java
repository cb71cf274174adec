package io.tidemark.clock;

import io.tidemark.host.ClockSource;
import io.tidemark.time.Stamp;
import java.util.function.LongSupplier;

/** Stands in for clock hardware: true time plus an error that can be made to lie. Thread-safe. */
public final class SimulatedClock implements ClockSource {
  private final LongSupplier trueTime;
  private final long start;
  private final long offset;
  private final long bound;
  private final long driftPpm;
  private final long maxOffset;

  private long jump;
  private long faultyPpm;
  private long faultySince;
  private Long frozenAt;
  private long declaredBound;

  /**
   * @param start the true time at which its error is {@code offset}
   * @param bound the half-width that it declares
   * @param driftPpm honest drift, which stops at {@code bound} or {@code maxOffset}
   */
  public SimulatedClock(
      LongSupplier trueTime, long start, long offset, long bound, long driftPpm, long maxOffset) {
    this.trueTime = trueTime;
    this.start = start;
    this.offset = offset;
    this.bound = bound;
    this.driftPpm = driftPpm;
    this.maxOffset = Math.max(Math.abs(offset), Math.min(bound, maxOffset));
    this.declaredBound = bound;
  }

  @Override
  public synchronized Stamp read() {
    long reading = reading(trueTime.getAsLong());
    return new Stamp(reading - declaredBound, reading + declaredBound);
  }

  public synchronized void jump(long micros) {
    jump += micros;
    if (frozenAt != null) {
      frozenAt += micros;
    }
  }

  /** Gains this much from now on, without limit. */
  public synchronized void drift(long partsPerMillion) {
    long now = trueTime.getAsLong();
    jump += gain(now - faultySince, faultyPpm);
    faultyPpm = partsPerMillion;
    faultySince = now;
  }

  public synchronized void freeze() {
    frozenAt = reading(trueTime.getAsLong());
  }

  public synchronized void widen(long halfWidth) {
    declaredBound = halfWidth;
  }

  public synchronized void reset() {
    jump = 0;
    faultyPpm = 0;
    frozenAt = null;
    declaredBound = bound;
  }

  private long reading(long now) {
    if (frozenAt != null) {
      return frozenAt;
    }
    long honestError =
        Math.max(-maxOffset, Math.min(maxOffset, offset + gain(now - start, driftPpm)));
    return now + honestError + jump + gain(now - faultySince, faultyPpm);
  }

  private static long gain(long elapsed, long partsPerMillion) {
    return (long) (elapsed * (partsPerMillion / 1e6));
  }
}
