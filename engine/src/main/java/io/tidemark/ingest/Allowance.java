package io.tidemark.ingest;

import io.tidemark.host.Timing;
import io.tidemark.time.Micros;

/**
 * A token bucket of bytes. A batch of any size may go into debt, which later ones must wait out.
 */
final class Allowance {
  private double bytes;
  private long filledAtMicros = Micros.BEGINNING;

  /** The most that it holds at a rate. So a brief queue under a steady load refuses nothing. */
  static double mostBytes(double bytesPerMicro) {
    return bytesPerMicro * Timing.HEARTBEAT_MICROS;
  }

  void reset(double newBytes, long nowMicros) {
    bytes = newBytes;
    filledAtMicros = nowMicros;
  }

  boolean isOpen(double bytesPerMicro, long nowMicros) {
    reset(
        Math.min(bytes + bytesPerMicro * (nowMicros - filledAtMicros), mostBytes(bytesPerMicro)),
        nowMicros);
    return bytes >= 0;
  }

  void spend(long spentBytes) {
    bytes -= spentBytes;
  }
}
