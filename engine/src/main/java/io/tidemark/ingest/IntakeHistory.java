package io.tidemark.ingest;

import io.tidemark.host.Timing;

/** How many bytes had been taken by each moment of the last seconds. */
final class IntakeHistory {
  private static final long STEP_MICROS = Timing.TICK_MICROS;
  private static final int STEPS = 64;

  /** A ring, with the total at the start of each step. */
  private final double[] totals = new double[STEPS];

  private final long startMicros;
  private long notedAtMicros;
  private double totalBytes;

  IntakeHistory(long nowMicros) {
    startMicros = nowMicros;
  }

  /** So much was taken since the last call, evenly as far as is known. */
  void add(long bytes, long nowMicros) {
    long now = nowMicros - startMicros;
    long last = now / STEP_MICROS;
    for (long step = Math.max(notedAtMicros / STEP_MICROS, last - STEPS) + 1;
        step <= last;
        step++) {
      totals[(int) (step % STEPS)] =
          totalBytes
              + (double) bytes * (step * STEP_MICROS - notedAtMicros) / (now - notedAtMicros);
    }
    totalBytes += bytes;
    notedAtMicros = now;
  }

  double totalBytes() {
    return totalBytes;
  }

  /** The total so long before the last call, which is at least a step. Older times count as 3 s. */
  double totalBytesBefore(long ageMicros) {
    long time = Math.max(0, notedAtMicros - Math.min(ageMicros, (STEPS - 2) * STEP_MICROS));
    long step = time / STEP_MICROS;
    double before = totals[(int) (step % STEPS)];
    double after = totals[(int) ((step + 1) % STEPS)];
    return before + (after - before) * (time % STEP_MICROS) / STEP_MICROS;
  }
}
