package io.tidemark.host;

import io.tidemark.time.Stamp;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Stands in for clock hardware: true time plus an error that can be made to lie. Thread-safe. */
public final class SimulatedClock implements ClockSource {
  private final LongSupplier trueTime;
  private final long startMicros;
  private final long offset;
  private final long bound;
  private final long driftPpm;
  private final long maxOffset;

  private long jumpMicros;
  private long faultyPpm;
  private long faultySinceMicros;
  private @Nullable Long frozenAtMicros;
  private long declaredBoundMicros;

  /**
   * @param startMicros the true time at which its error is {@code offset}
   * @param bound the half-width that it declares
   * @param driftPpm honest drift, which stops at {@code bound} or {@code maxOffset}
   */
  public SimulatedClock(
      LongSupplier trueTime,
      long startMicros,
      long offset,
      long bound,
      long driftPpm,
      long maxOffset) {
    this.trueTime = trueTime;
    this.startMicros = startMicros;
    this.offset = offset;
    this.bound = bound;
    this.driftPpm = driftPpm;
    this.maxOffset = Math.max(Math.abs(offset), Math.min(bound, maxOffset));
    this.declaredBoundMicros = bound;
  }

  @Override
  public synchronized Stamp read() {
    long reading = readingMicros(trueTime.getAsLong());
    return new Stamp(reading - declaredBoundMicros, reading + declaredBoundMicros);
  }

  public synchronized void jump(long micros) {
    jumpMicros += micros;
    if (frozenAtMicros != null) {
      frozenAtMicros += micros;
    }
  }

  /** Gains this much from now on, without limit. */
  public synchronized void drift(long partsPerMillion) {
    long now = trueTime.getAsLong();
    jumpMicros += gain(now - faultySinceMicros, faultyPpm);
    faultyPpm = partsPerMillion;
    faultySinceMicros = now;
  }

  public synchronized void freeze() {
    frozenAtMicros = readingMicros(trueTime.getAsLong());
  }

  public synchronized void widen(long halfWidthMicros) {
    declaredBoundMicros = halfWidthMicros;
  }

  public synchronized void reset() {
    jumpMicros = 0;
    faultyPpm = 0;
    frozenAtMicros = null;
    declaredBoundMicros = bound;
  }

  private long readingMicros(long nowMicros) {
    if (frozenAtMicros != null) {
      return frozenAtMicros;
    }
    long honestError =
        Math.max(-maxOffset, Math.min(maxOffset, offset + gain(nowMicros - startMicros, driftPpm)));
    return nowMicros + honestError + jumpMicros + gain(nowMicros - faultySinceMicros, faultyPpm);
  }

  private static long gain(long elapsedMicros, long partsPerMillion) {
    return (long) (elapsedMicros * (partsPerMillion / 1e6));
  }
}
