package io.tidemark.server.http.ingest;

import io.tidemark.time.Micros;
import java.util.function.LongSupplier;

/**
 * Bounds the work that goes into JSON which is then refused as overloaded. Receipts need the body
 * parsed, and that takes the processor from the events that could be saved. Thread-safe.
 */
final class RefusalBudget {
  static final long BYTES_PER_SECOND = 2 << 20;
  private static final long BURST_MICROS = Micros.SECOND;

  /** Less than the node's throttle can save up for, so no room goes unused meanwhile. */
  static final long MAX_SHUT_MICROS = 60 * Micros.MILLI;

  private final LongSupplier micros;
  private long spentUntilMicros;

  RefusalBudget(LongSupplier micros) {
    this.micros = micros;
    spentUntilMicros = micros.getAsLong() - BURST_MICROS;
  }

  /** While it is, whole calls are refused unread. */
  synchronized boolean isSpent() {
    return micros.getAsLong() < spentUntilMicros;
  }

  synchronized void spend(int refusedBytes) {
    long now = micros.getAsLong();
    long cost = refusedBytes * Micros.SECOND / BYTES_PER_SECOND;
    spentUntilMicros =
        Math.min(Math.max(spentUntilMicros, now - BURST_MICROS) + cost, now + MAX_SHUT_MICROS);
  }
}
