package io.tidemark.ingest;

import io.tidemark.host.SizeLimit;
import io.tidemark.host.Timing;
import io.tidemark.host.Tuning;
import io.tidemark.time.Loop;
import io.tidemark.time.Micros;
import java.util.Optional;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the rate at which a node can take events in. There is no limit until its events wait for
 * longer than {@link Timing#QUEUE_MICROS} somewhere. From then on the limit steers that wait
 * towards this target, at which the cluster is never idle and finals are still quick.
 *
 * <p>The best guess at what the cluster can take is what the node has taken lately. The limit is
 * below that while the wait is too long, and above it while it is too short, both in proportion.
 * News of a queue comes late, so a door that is only open or shut would let in a flood and then
 * starve. See journal/steering-by-the-wait.md.
 */
final class IngestThrottle {
  private static final Logger LOG = LoggerFactory.getLogger(IngestThrottle.class);

  /** What "lately" means. */
  private static final long MEMORY_MICROS = 2 * Timing.REFRESH_MICROS;

  private static final long CALM_MEMORY_MICROS = MEMORY_MICROS / 3;

  /** A deep cut or a lull says little of capacity, so it counts as this share of the usual rate. */
  private static final double LEAST_LEARNT = 0.75;

  /**
   * The limit aims to bring the wait to its target in this time. It would swing if that were not
   * well above the time in which an event reaches its owners, and news of them comes back.
   */
  private static final long CORRECTION_MICROS = 4 * Timing.ROUND_TRIP_MICROS;

  /** From when an event is taken until news of its wait has come back, about. */
  private static final long UNHEARD_MICROS = Timing.ROUND_TRIP_MICROS;

  /**
   * In a steep rise the usual rate is far below capacity, and the present one above it. The first
   * guess is this share of the present rate, but at most so many times the usual.
   */
  private static final double FIRST_GUESS = 0.7;

  private static final double MOST_FIRST_GUESS = 1.3;

  /** The least share of the usual rate that is taken, however long the wait. */
  private static final double LEAST_SHARE = 0.25;

  /** While nothing waits, the limit's lead over the usual rate doubles in this time. */
  private static final long DOUBLING_MICROS = 3 * Timing.REFRESH_MICROS;

  private static final long LOG_PERIOD_MICROS = Timing.GIVE_UP_MICROS;
  private static final double UNLIMITED = Double.POSITIVE_INFINITY;

  private final Loop loop;
  private final Supplier<Congestion> congestion;
  private final double floor;

  /** In bytes per microsecond, as are the floor and the other rates. */
  private double limit = UNLIMITED;

  private double usual;
  private double recent;
  private double allowance;
  private long allowedAtMicros;
  private long admittedBytes;
  private long steeredAtMicros;
  private long queuedAtMicros = Micros.BEGINNING;
  private long congestedAtMicros = Micros.BEGINNING;
  private long refusedAtMicros = Micros.BEGINNING;
  private long loggedAtMicros = Micros.BEGINNING;

  IngestThrottle(Loop loop, int nodes, Tuning tuning, Supplier<Congestion> congestion) {
    this.loop = loop;
    this.congestion = congestion;
    floor =
        (double) tuning.get(SizeLimit.MIN_INTAKE_BYTES_PER_SECOND)
            / Math.min(nodes, 16)
            / Micros.SECOND;
    steeredAtMicros = loop.nowMicros();
  }

  /** A batch of any size may go into debt, which later ones must wait out. */
  boolean admits(int bytes) {
    steer();
    if (limit != UNLIMITED) {
      long now = loop.nowMicros();
      allowance = Math.min(allowance + limit * (now - allowedAtMicros), mostAllowance());
      allowedAtMicros = now;
      if (allowance < 0) {
        noteRefusal(now);
        return false;
      }
      allowance -= bytes;
    }
    admittedBytes += bytes;
    return true;
  }

  /** A limit starts with all of it, so a brief queue under a steady load refuses nothing. */
  private double mostAllowance() {
    return limit * Timing.HEARTBEAT_MICROS;
  }

  private void noteRefusal(long nowMicros) {
    refusedAtMicros = nowMicros;
    if (nowMicros - loggedAtMicros > LOG_PERIOD_MICROS && congestion.get().waitMicros() > 0) {
      loggedAtMicros = nowMicros;
      LOG.warn(
          "{}. Events beyond about {} KB/s are refused as overloaded.",
          congestion.get().cause(),
          Math.round(usual * 1000));
    }
  }

  /** Sets the limit anew. Call it also for a batch that is refused without asking here. */
  void steer() {
    long now = loop.nowMicros();
    long elapsed = now - steeredAtMicros;
    if (elapsed < Timing.BATCH_MICROS) {
      return;
    }
    learn(elapsed, now - queuedAtMicros);
    steeredAtMicros = now;

    long waitMicros = congestion.get().waitMicros();
    queuedAtMicros = waitMicros >= Timing.QUEUE_MICROS / 2 ? now : queuedAtMicros;
    congestedAtMicros = waitMicros > Timing.QUEUE_MICROS ? now : congestedAtMicros;
    long calmMicros = now - queuedAtMicros;
    if (limit == UNLIMITED) {
      if (waitMicros > Timing.QUEUE_MICROS && usual > floor) {
        limit = limitFor(waitMicros, calmMicros);
        // The news is old. What a steep rise has let in since is still to join the queue.
        allowance =
            mostAllowance()
                - Math.min(
                    Math.max(0, recent - usual) * UNHEARD_MICROS, limit * Timing.REFRESH_MICROS);
        allowedAtMicros = now;
        usual = Math.max(usual, Math.min(FIRST_GUESS * recent, MOST_FIRST_GUESS * usual));
      }
    } else if (now - Math.max(congestedAtMicros, refusedAtMicros) > MEMORY_MICROS) {
      limit = UNLIMITED;
    } else {
      limit = limitFor(waitMicros, calmMicros);
    }
  }

  private void learn(long elapsedMicros, long calmMicros) {
    double bytes = admittedBytes;
    long memoryMicros = MEMORY_MICROS;
    if (limit != UNLIMITED) {
      bytes = Math.max(bytes, LEAST_LEARNT * usual * Math.min(elapsedMicros, MEMORY_MICROS));
      // News of a queue would have come by now, so the cluster bears what was taken.
      memoryMicros = calmMicros > Timing.ROUND_TRIP_MICROS ? CALM_MEMORY_MICROS : MEMORY_MICROS;
    }
    usual += (bytes - usual * elapsedMicros) / (elapsedMicros + memoryMicros);
    recent += (admittedBytes - recent * elapsedMicros) / (elapsedMicros + Timing.QUEUE_MICROS);
    admittedBytes = 0;
  }

  private double limitFor(long waitMicros, long calmMicros) {
    double share = 1 + (double) (Timing.QUEUE_MICROS - waitMicros) / CORRECTION_MICROS;
    double probe = 1 + Math.pow((double) calmMicros / DOUBLING_MICROS, 2);
    return Math.max(floor, Math.max(floor, usual) * Math.max(LEAST_SHARE, share) * probe);
  }

  /** What is short, while this node refuses events because of it. */
  Optional<String> overload() {
    return Optional.of(congestion.get())
        .filter(now -> now.waitMicros() > 0)
        .filter(now -> refusedAtMicros > loop.nowMicros() - Timing.EXPIRY_MICROS)
        .map(Congestion::cause);
  }
}
