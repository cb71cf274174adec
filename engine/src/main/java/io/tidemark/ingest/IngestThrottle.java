package io.tidemark.ingest;

import io.tidemark.host.SizeLimit;
import io.tidemark.host.Timing;
import io.tidemark.host.Tuning;
import io.tidemark.time.Loop;
import io.tidemark.time.Micros;

/**
 * Finds the rate at which a lane can take events in, all or those of one partition. There is no
 * limit until a surge makes its events wait for longer than a target, or the owners fail to make up
 * a longer wait. From then on the limit steers that wait towards the target, at which the cluster
 * is never idle and finals are still quick.
 *
 * <p>The best guess at what the cluster can take is what the node has taken lately. The limit is
 * below that while the wait is too long, and above it while it is too short, both in proportion.
 * News of a queue comes late, so a door that is only open or shut would let in a flood and then
 * starve. See journal/steering-by-the-wait.md and journal/refusing-only-the-excess.md.
 */
final class IngestThrottle {
  /** What "lately" means. */
  private static final long MEMORY_MICROS = 2 * Timing.REFRESH_MICROS;

  /** A deep cut or a lull says little of capacity, so it counts as this share of the usual rate. */
  private static final double LEAST_LEARNT = 0.75;

  /**
   * The limit aims to bring the wait to its target in this time. It would swing if that were not
   * well above the time in which an event reaches its owners, and news of them comes back.
   */
  private static final long CORRECTION_MICROS = 4 * Timing.ROUND_TRIP_MICROS;

  /** From when an event is taken until news of its wait has come back, about. */
  private static final long UNHEARD_MICROS = Timing.ROUND_TRIP_MICROS;

  /** The first news of a queue is older still, since it has waited in the links that filled. */
  private static final long FIRST_UNHEARD_MICROS = 3 * UNHEARD_MICROS;

  /**
   * In a steep rise the usual rate is far below capacity, and the present one above it. The first
   * guess is this share of the present rate, but at most so many times the usual.
   */
  private static final double FIRST_GUESS = 0.7;

  private static final double MOST_FIRST_GUESS = 1.3;

  /** The least share of the usual rate that is taken, until the wait is two seconds. */
  private static final double LEAST_SHARE = 0.25;

  /** While nothing waits, the limit's lead over the usual rate doubles in this time. */
  private static final long DOUBLING_MICROS = 3 * Timing.REFRESH_MICROS;

  /** Intake that is so many times the usual explains a queue. */
  private static final double SURGE = 1.5;

  /** Less than so many times the floor is no surge, however little there was before. */
  private static final double LEAST_SURGE = 8;

  /** Nor are a few batches that happen to come together. */
  private static final int LEAST_SURGE_BATCHES = 6;

  /** Any other queue, as after a pause or a failure, may be gone before refusing could help. */
  private static final long PATIENCE_MICROS = Timing.RETRY_MICROS;

  /** On busy machines the latest lane is often nearly this late, at loads that they can bear. */
  private static final long BORNE_MICROS = 2 * Timing.QUEUE_MICROS;

  /**
   * A pause or a takeover leaves a wait that the owners then make up. So at first it may be this
   * much longer than what is borne, and that allowance is gone after {@link #MAKE_UP_MICROS}.
   */
  private static final long HICCUP_MICROS = Timing.RETRY_MICROS;

  private static final long MAKE_UP_MICROS = 2 * Timing.FAILOVER_MICROS;

  /** Such a wait has begun to fall after this time. One that has not is no hiccup. */
  private static final long UNRELIEVED_MICROS = Timing.SILENCE_MICROS;

  /** Machines that stop for moments are idle in between, unless about this much work waits. */
  private static final long TARGET_MICROS = Timing.QUEUE_MICROS * 3 / 2;

  private static final double UNLIMITED = Double.POSITIVE_INFINITY;

  /** When a wait that is too long starts a limit. One that lasts always does. */
  enum Onset {
    IF_IT_LASTS,
    IN_A_SURGE,
    AT_ONCE
  }

  private final Loop loop;
  private final double floor;
  private final Allowance allowance = new Allowance();

  /** In bytes per microsecond, as are the floor and the other rates. */
  private double limit = UNLIMITED;

  private double usual;
  private double recent;

  /** The same as {@code recent}, without the events that only came late. */
  private double recentOnTime;

  /** How much less than usual has lately come. Producers send it when they can. */
  private double missedBytes;

  /** How much more than usual has lately come on time. It shows a surge in few, large batches. */
  private double surplusBytes;

  private long admittedBytes;
  private long batchBytes;

  /** The wait of a moment ago. */
  private long earlierMicros;

  private long shortAtMicros;
  private long fellAtMicros;
  private long steeredAtMicros;
  private long drainedAtMicros = Micros.BEGINNING;
  private long queuedAtMicros = Micros.BEGINNING;
  private long congestedAtMicros = Micros.BEGINNING;
  private long refusedAtMicros = Micros.BEGINNING;

  IngestThrottle(Loop loop, double floor) {
    this.loop = loop;
    this.floor = floor;
    steeredAtMicros = shortAtMicros = fellAtMicros = loop.nowMicros();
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
    learn(elapsed, heardMicros > 2 * Timing.QUEUE_MICROS && heardMicros >= earlierMicros);
    steeredAtMicros = now;

    earlierMicros += (heardMicros - earlierMicros) * elapsed / (elapsed + UNHEARD_MICROS);
    boolean isSurge = isSurge();
    // News is old when it comes, so a wait that moves with the load counts as what it is by now.
    long trendMicros = isSurge || isLimiting() ? heardMicros - earlierMicros : 0;
    long waitMicros = heardMicros + Math.max(0, trendMicros);
    shortAtMicros = waitMicros >= BORNE_MICROS ? shortAtMicros : now;
    fellAtMicros = heardMicros < earlierMicros ? now : Math.max(fellAtMicros, shortAtMicros);
    drainedAtMicros = waitMicros < Timing.QUEUE_MICROS / 2 ? now : drainedAtMicros;
    // A wait that keeps ending by itself is no queue, and does not slow the search for more.
    queuedAtMicros = now - drainedAtMicros > Timing.QUEUE_MICROS ? now : queuedAtMicros;
    congestedAtMicros = waitMicros > TARGET_MICROS ? now : congestedAtMicros;
    if (limit == UNLIMITED) {
      boolean stands = now - fellAtMicros > UNRELIEVED_MICROS;
      boolean lasts = stands || isNotMadeUp(heardMicros, now - shortAtMicros);
      if (waitMicros > TARGET_MICROS
          && usual > floor
          && (lasts || onset == Onset.AT_ONCE || (onset == Onset.IN_A_SURGE && isSurge))) {
        queuedAtMicros = now;
        limit = limitFor(heardMicros, trendMicros, 0);
        // The news is old. What a steep rise has let in since is still to join the queue.
        double debt =
            Math.min(
                Math.max(0, recentOnTime - usual) * FIRST_UNHEARD_MICROS,
                limit * Timing.RETRY_MICROS);
        allowance.reset((stands ? 0 : Allowance.mostBytes(limit)) - debt, now);
        usual = Math.max(usual, Math.min(FIRST_GUESS * recent, MOST_FIRST_GUESS * usual));
      }
    } else if (now - Math.max(congestedAtMicros, refusedAtMicros) > MEMORY_MICROS) {
      limit = UNLIMITED;
    } else {
      limit = limitFor(heardMicros, trendMicros, now - queuedAtMicros);
    }
  }

  private boolean isNotMadeUp(long waitMicros, long longForMicros) {
    long leftMicros = Math.max(0, MAKE_UP_MICROS - longForMicros);
    return longForMicros > PATIENCE_MICROS
        && waitMicros >= earlierMicros
        && waitMicros >= BORNE_MICROS + HICCUP_MICROS * leftMicros / MAKE_UP_MICROS;
  }

  /** Whether so much more than usual comes that this explains a queue. */
  boolean isSurge() {
    return recentOnTime > Math.max(SURGE * usual, LEAST_SURGE * floor)
        && Math.max((recentOnTime - usual) * Timing.QUEUE_MICROS, surplusBytes / 2)
            > LEAST_SURGE_BATCHES * batchBytes;
  }

  private void learn(long elapsedMicros, boolean isGrowing) {
    double bytes = admittedBytes;
    if (limit != UNLIMITED) {
      // A queue that grows all the same shows that even less drains.
      double least = isGrowing ? 0 : LEAST_LEARNT;
      bytes += Math.max(0, least * usual - recent) * Math.min(elapsedMicros, MEMORY_MICROS);
    }
    double excess = admittedBytes - usual * elapsedMicros;
    double onTime = admittedBytes - Math.max(0, Math.min(excess, missedBytes));
    missedBytes =
        Math.max(0, missedBytes - excess) * MEMORY_MICROS / (elapsedMicros + MEMORY_MICROS);
    surplusBytes =
        (surplusBytes + onTime - usual * elapsedMicros)
            * MEMORY_MICROS
            / (elapsedMicros + MEMORY_MICROS);
    recentOnTime += (onTime - recentOnTime * elapsedMicros) / (elapsedMicros + Timing.QUEUE_MICROS);
    usual += (bytes - usual * elapsedMicros) / (elapsedMicros + MEMORY_MICROS);
    recent += (admittedBytes - recent * elapsedMicros) / (elapsedMicros + Timing.QUEUE_MICROS);
    admittedBytes = 0;
  }

  /** A fall counts as much as a rise, or a wait that only comes and goes would seem longer. */
  private double limitFor(long waitMicros, long trendMicros, long calmMicros) {
    long roomMicros = Math.min(Timing.QUEUE_MICROS, TARGET_MICROS - waitMicros) - trendMicros;
    double share = 1 + (double) roomMicros / CORRECTION_MICROS;
    double least = waitMicros < 2 * Timing.REFRESH_MICROS ? LEAST_SHARE : 0;
    double probe = 1 + Math.pow((double) calmMicros / DOUBLING_MICROS, 2);
    return Math.max(floor, Math.max(floor, usual) * Math.max(least, share) * probe);
  }
}
