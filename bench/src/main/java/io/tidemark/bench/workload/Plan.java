package io.tidemark.bench.workload;

import io.tidemark.cluster.Settings;
import io.tidemark.time.Micros;

/**
 * A workload fixed in time. Everything that is sent follows from it.
 *
 * @param start the true time at which the run begins
 * @param linger how long a producer gathers a batch. A tick is one such stretch
 * @param idSalt keeps the ids of runs against one standing cluster apart
 */
public record Plan(Workload workload, Settings settings, long start, long linger, long idSalt) {
  /** How much longer retries and results get. */
  public static final long DRAIN = 30 * Micros.SECOND;

  /** Long enough that hundreds of nodes don't get a message for every few events. */
  public static long usualLinger(int nodes) {
    return Math.max(3, Math.min(8, nodes / 50)) * Micros.MILLI;
  }

  public long measuredFrom() {
    return start + workload.warmup();
  }

  public long end() {
    return start + workload.length();
  }

  public boolean measures(long time) {
    return time >= measuredFrom() && time < end();
  }

  public double measuredSeconds() {
    return (end() - measuredFrom()) / 1e6;
  }

  /** The drain starts when the last resend and the last fault are over. */
  public long deadline() {
    long lastResend = workload.shares().resend() > 0 ? workload.shares().resendDelay().most() : 0;
    long lastFault = workload.faults().stream().mapToLong(Fault::end).max().orElse(0);
    return Math.max(end() + lastResend, start + lastFault) + DRAIN;
  }

  public int ticks() {
    return tickOf(workload.length() - 1) + 1;
  }

  /** The tick of a time that is counted from the start. */
  public int tickOf(long elapsed) {
    return (int) (elapsed / linger);
  }

  /** When a tick's batches are to be sent. */
  public long due(int tick) {
    return start + (tick + 1) * linger;
  }

  /** Subscriptions start here. No event of this run should touch an earlier window. */
  public long firstWindow() {
    long age = workload.shares().late() > 0 ? workload.shares().lateAge().most() : 0;
    return settings.windowOf(
        start - Math.min(age, settings.horizon()) - 2 * settings.maxUncertainty());
  }

  /** Whether a clock's bound may have been false, or its width unusual, near these times. */
  public boolean clockFaultNear(long from, long to) {
    long margin = 2 * Micros.SECOND;
    for (Fault fault : workload.faults()) {
      if (fault.type().hurtsClock()
          && start + fault.at() - margin <= to
          && from <= start + fault.end() + margin) {
        return true;
      }
    }
    return false;
  }
}
