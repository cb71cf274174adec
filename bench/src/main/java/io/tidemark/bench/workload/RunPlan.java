package io.tidemark.bench.workload;

import io.tidemark.cluster.Settings;
import io.tidemark.time.Micros;

/**
 * A workload fixed in time. Everything that is sent follows from it.
 *
 * @param startMicros the true time at which the run begins
 * @param lingerMicros how long a producer gathers a batch. A tick is one such stretch
 * @param idSalt keeps the ids of runs against one standing cluster apart
 */
public record RunPlan(
    Workload workload, Settings settings, long startMicros, long lingerMicros, long idSalt) {
  /** How much longer retries and results get. */
  public static final long DRAIN_MICROS = 30 * Micros.SECOND;

  /** Long enough that hundreds of nodes don't get a message for every few events. */
  public static long usualLingerMicros(int nodes) {
    return Math.max(3, Math.min(8, nodes / 50)) * Micros.MILLI;
  }

  public boolean sendsDevices() {
    return settings.matchDevice() || workload.cards() != null;
  }

  public long measuredFromMicros() {
    return startMicros + workload.warmupMicros();
  }

  public long endMicros() {
    return startMicros + workload.lengthMicros();
  }

  public boolean measures(long timeMicros) {
    return timeMicros >= measuredFromMicros() && timeMicros < endMicros();
  }

  public double measuredSeconds() {
    return (endMicros() - measuredFromMicros()) / 1e6;
  }

  /** The drain starts when the last resend and the last fault are over. */
  public long deadlineMicros() {
    long lastResend = workload.shares().resend() > 0 ? workload.shares().resendDelay().most() : 0;
    long lastFault = workload.faults().stream().mapToLong(WorkloadFault::endMicros).max().orElse(0);
    return Math.max(endMicros() + lastResend, startMicros + lastFault) + DRAIN_MICROS;
  }

  public int ticks() {
    return tickOf(workload.lengthMicros() - 1) + 1;
  }

  /** The tick of a time that is counted from the start. */
  public int tickOf(long elapsedMicros) {
    return (int) (elapsedMicros / lingerMicros);
  }

  /** When a tick's batches are to be sent. */
  public long dueMicros(int tick) {
    return startMicros + (tick + 1) * lingerMicros;
  }

  /** Subscriptions start here. No event of this run should touch an earlier window. */
  public long firstWindow() {
    long age = workload.shares().late() > 0 ? workload.shares().lateAge().most() : 0;
    return settings.windowOf(
        startMicros
            - Math.min(age, settings.horizonMicros())
            - 2 * settings.maxUncertaintyMicros());
  }

  /** Whether a clock's bound may have been false, or its width unusual, near these times. */
  public boolean clockFaultNear(long fromMicros, long toMicros) {
    long margin = 2 * Micros.SECOND;
    for (WorkloadFault fault : workload.faults()) {
      if (fault.type().hurtsClock()
          && startMicros + fault.at() - margin <= toMicros
          && fromMicros <= startMicros + fault.endMicros() + margin) {
        return true;
      }
    }
    return false;
  }
}
