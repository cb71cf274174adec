package io.tidemark.ingest;

import io.tidemark.host.SizeLimit;
import io.tidemark.host.Timing;
import io.tidemark.host.Tuning;
import io.tidemark.time.Loop;
import io.tidemark.time.Micros;

/**
 * Finds the rate at which a lane can take events in, all or those of one partition. There is no
 * limit until its events wait for too long somewhere. From then on the limit steers that wait
 * towards {@link Timing#QUEUE_MICROS}, at which the cluster is never idle and finals are quick.
 *
 * <p>News of a wait comes late, but it says which of the events that were taken have been worked
 * through. So the throttle knows how fast they drain, and how many are still on their way. It keeps
 * those to a window, as TCP does. See journal/steering-by-a-window.md.
 */
final class IngestThrottle {
  /** What "lately" means. */
  private static final long MEMORY_MICROS = 2 * Timing.REFRESH_MICROS;

  private static final long DRAIN_MEMORY_MICROS = MEMORY_MICROS * 4 / 5;

  /** While nothing waits, more could drain, and the limit must find that soon. */
  private static final long CALM_DRAIN_MEMORY_MICROS = MEMORY_MICROS / 3;

  /** A wait that jumps makes it look as if nothing drained. This share of the usual rate does. */
  private static final double LEAST_DRAIN = 0.6;

  /** From when an event is taken until news of its wait has come back, without that wait. */
  private static final long UNHEARD_MICROS = Timing.ROUND_TRIP_MICROS + Timing.HEARTBEAT_MICROS;

  /**
   * The limit aims to fill the window, or to get back within it, in this time. A shorter one would
   * refuse much for each brief wait, and swing.
   */
  private static final long CORRECTION_MICROS = 3 * Timing.ROUND_TRIP_MICROS;

  /**
   * While nothing waits, the window has room for so many batches more. That shrinks as the wait
   * grows. It means most to the lanes that take least, so none is starved by the others.
   */
  private static final int SPARE_BATCHES = 2;

  /** Intake that is so many times what it was some seconds ago explains a queue. */
  private static final double SURGE = 1.5;

  /** In a surge, a limit starts at this wait. */
  private static final long SURGE_WAIT_MICROS = Timing.QUEUE_MICROS * 3 / 4;

  /** Less than so many times the floor is no surge, however little there was before. */
  private static final double LEAST_SURGE = 8;

  /** Nor are a few batches that happen to come together. */
  private static final int LEAST_SURGE_BATCHES = 6;

  /** Any other queue, as after a pause or a failure, may be gone before refusing could help. */
  private static final long PATIENCE_MICROS = Timing.RETRY_MICROS;

  /** On busy machines the latest lane is often nearly this late, at loads that they can bear. */
  private static final long BORNE_MICROS = 2 * Timing.QUEUE_MICROS;

  private static final double UNLIMITED = Double.POSITIVE_INFINITY;

  /** When a wait that is too long starts a limit. One that lasts always does. */
  enum Onset {
    IF_IT_LASTS,
    IN_A_SURGE,
    AT_ONCE
  }

  private final Loop loop;
  private final double floor;
  private final IntakeHistory taken;
  private final Allowance allowance = new Allowance();

  /** In bytes per microsecond, as are the floor and the other rates. */
  private double limit = UNLIMITED;

  private double usual;
  private double recent;
  private double beforeSurge;
  private double drain;

  /** How much of all that was taken has been worked through, as far as is known. */
  private double workedBytes;

  private long admittedBytes;
  private long batchBytes;

  /** The wait of a moment ago. */
  private long earlierMicros;

  private long shortAtMicros;
  private long steeredAtMicros;
  private long queuedAtMicros = Micros.BEGINNING;
  private long congestedAtMicros = Micros.BEGINNING;
  private long refusedAtMicros = Micros.BEGINNING;

  IngestThrottle(Loop loop, double floor) {
    this.loop = loop;
    this.floor = floor;
    taken = new IntakeHistory(loop.nowMicros());
    steeredAtMicros = shortAtMicros = loop.nowMicros();
  }

  /** The rate that a node of such a cluster takes however long the wait. */
  static double floor(int nodes, Tuning tuning) {
    return (double) tuning.get(SizeLimit.MIN_INTAKE_BYTES_PER_SECOND)
        / Math.min(nodes, 16)
        / Micros.SECOND;
  }

  /** Whether it takes a batch now. */
  boolean isOpen() {
    return !isLimiting() || allowance.isOpen(limit, loop.nowMicros());
  }

  /** So much was taken. */
  void charge(long bytes) {
    allowance.spend(bytes);
    admittedBytes += bytes;
    batchBytes = bytes;
  }

  /** It is called for each event, and so does not read the clock. */
  void noteRefusal() {
    refusedAtMicros = steeredAtMicros;
  }

  /** Ends the limit, since another has taken over. */
  void lift() {
    limit = UNLIMITED;
  }

  boolean isLimiting() {
    return limit != UNLIMITED;
  }

  boolean isRefusing() {
    return refusedAtMicros > loop.nowMicros() - MEMORY_MICROS;
  }

  double limit() {
    return limit;
  }

  /** What was taken in the last seconds. */
  double usual() {
    return usual;
  }

  /** What was taken in the last moments. */
  double recent() {
    return recent;
  }

  /** Sets the limit anew, given how long the events wait. */
  void steer(long heardMicros, Onset onset) {
    long now = loop.nowMicros();
    long elapsed = now - steeredAtMicros;
    steeredAtMicros = now;
    learn(elapsed, heardMicros);

    earlierMicros += (heardMicros - earlierMicros) * elapsed / (elapsed + UNHEARD_MICROS);
    boolean isSurge = isSurge();
    // News is old when it comes, so a wait that grows with the load counts as what it is by now.
    long waitMicros = heardMicros + (isSurge ? Math.max(0, heardMicros - earlierMicros) : 0);
    shortAtMicros = waitMicros >= BORNE_MICROS ? shortAtMicros : now;
    congestedAtMicros = waitMicros > Timing.QUEUE_MICROS ? now : congestedAtMicros;
    if (limit == UNLIMITED) {
      boolean lasts = now - shortAtMicros > PATIENCE_MICROS && heardMicros >= earlierMicros;
      if (waitMicros > SURGE_WAIT_MICROS
          && usual > floor
          && (lasts || onset == Onset.AT_ONCE || (onset == Onset.IN_A_SURGE && isSurge))) {
        limit = limitFor(heardMicros);
        congestedAtMicros = now;
        allowance.reset(Allowance.mostBytes(limit), now);
      }
    } else if (now - Math.max(congestedAtMicros, refusedAtMicros) > MEMORY_MICROS) {
      limit = UNLIMITED;
    } else {
      limit = limitFor(heardMicros);
    }
  }

  /** Large batches come seldom, so a rise in those shows only over a whole second. */
  private boolean isSurge() {
    double lastSecondBytes = taken.totalBytes() - taken.totalBytesBefore(Timing.REFRESH_MICROS);
    double excessBytes =
        Math.max(
            (recent - beforeSurge) * Timing.QUEUE_MICROS,
            lastSecondBytes - SURGE * beforeSurge * Timing.REFRESH_MICROS);
    return recent > Math.max(SURGE * beforeSurge, LEAST_SURGE * floor)
        && excessBytes > LEAST_SURGE_BATCHES * batchBytes;
  }

  private void learn(long elapsedMicros, long heardMicros) {
    taken.add(admittedBytes, steeredAtMicros);
    usual = mean(usual, admittedBytes, elapsedMicros, MEMORY_MICROS);
    recent = mean(recent, admittedBytes, elapsedMicros, Timing.QUEUE_MICROS);
    beforeSurge = mean(beforeSurge, admittedBytes, elapsedMicros, 2 * MEMORY_MICROS);
    admittedBytes = 0;

    double beforeBytes = workedBytes;
    workedBytes = taken.totalBytesBefore(UNHEARD_MICROS + heardMicros);
    queuedAtMicros = heardMicros > 0 ? steeredAtMicros : queuedAtMicros;
    boolean isCalm = steeredAtMicros - queuedAtMicros > UNHEARD_MICROS;
    long memoryMicros = isLimiting() && isCalm ? CALM_DRAIN_MEMORY_MICROS : DRAIN_MEMORY_MICROS;
    drain = mean(drain, workedBytes - beforeBytes, elapsedMicros, memoryMicros);
    drain = Math.max(drain, LEAST_DRAIN * usual);
  }

  private static double mean(double rate, double bytes, long elapsedMicros, long memoryMicros) {
    return rate + (bytes - rate * elapsedMicros) / (elapsedMicros + memoryMicros);
  }

  private double limitFor(long heardMicros) {
    double rate = Math.max(floor, drain);
    double calm = Math.max(0, 1 - (double) heardMicros / BORNE_MICROS);
    double windowBytes =
        rate * (UNHEARD_MICROS + Timing.QUEUE_MICROS) + calm * SPARE_BATCHES * batchBytes;
    double unworkedBytes = taken.totalBytes() - workedBytes;
    return Math.max(floor, rate + (windowBytes - unworkedBytes) / CORRECTION_MICROS);
  }
}
