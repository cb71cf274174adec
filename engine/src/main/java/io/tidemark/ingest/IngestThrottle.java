package io.tidemark.ingest;

import io.tidemark.host.SizeLimit;
import io.tidemark.host.Timing;
import io.tidemark.host.Tuning;
import io.tidemark.time.Loop;
import io.tidemark.time.Micros;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the rate at which a node can take events in. There is no limit until the cluster is
 * congested. Then the best guess at what it can take is what it has taken lately: the limit is
 * below that while queues drain, and further and further above it while all is calm. News of
 * congestion comes late, so a door that is only open or shut would let in a flood and then starve.
 */
final class IngestThrottle {
  private static final Logger LOG = LoggerFactory.getLogger(IngestThrottle.class);

  /** Two ticks in a row this late are a busy loop. One may be a pause. */
  private static final long LATE_MICROS = 3 * Timing.BATCH_MICROS;

  /** What "lately" means. */
  private static final long MEMORY_MICROS = 2 * Timing.REFRESH_MICROS;

  private static final double WHILE_DRAINING = 0.7;
  private static final double WHILE_CALM = 1.05;

  /**
   * After this much calm the limit is twice the usual rate, and it is lifted if nobody meets it.
   */
  private static final long LONG_CALM_MICROS = 3 * MEMORY_MICROS;

  private static final double UNLIMITED = Double.POSITIVE_INFINITY;

  private final Loop loop;
  private final Supplier<@Nullable String> congestion;
  private final double floor;

  /** In bytes per microsecond, as are the floor and the usual rate. */
  private double limit = UNLIMITED;

  private double usual;
  private double allowance;
  private long allowedAtMicros;
  private long admittedBytes;
  private long tickedAtMicros;
  private long congestedAtMicros = Micros.BEGINNING;
  private long refusedAtMicros = Micros.BEGINNING;
  private long loggedAtMicros = Micros.BEGINNING;
  private boolean wasLate;

  /** {@code congestion} gives what is congested beyond this loop, in words, or null. */
  IngestThrottle(Loop loop, int nodes, Tuning tuning, Supplier<@Nullable String> congestion) {
    this.loop = loop;
    this.congestion = congestion;
    floor =
        (double) tuning.get(SizeLimit.MIN_INTAKE_BYTES_PER_SECOND)
            / Math.min(nodes, 16)
            / Micros.SECOND;
    tickedAtMicros = loop.nowMicros();
    allowedAtMicros = tickedAtMicros;
    loop.every(Timing.HEARTBEAT_MICROS, this::tick);
  }

  /** A batch of any size may go into debt, which later ones must wait out. */
  boolean admits(int bytes) {
    if (limit != UNLIMITED) {
      long now = loop.nowMicros();
      allowance =
          Math.min(allowance + limit * (now - allowedAtMicros), limit * Timing.HEARTBEAT_MICROS);
      allowedAtMicros = now;
      if (allowance < 0) {
        refusedAtMicros = now;
        return false;
      }
      allowance -= bytes;
    }
    admittedBytes += bytes;
    return true;
  }

  private void tick() {
    long now = loop.nowMicros();
    long elapsed = Math.max(1, now - tickedAtMicros);
    boolean late = elapsed > Timing.HEARTBEAT_MICROS + LATE_MICROS;
    double rate = (double) admittedBytes / elapsed;
    // Under a limit, a lull says nothing of what the cluster could take.
    double sample = limit == UNLIMITED ? rate : Math.max(rate, Math.min(limit, usual));
    usual += (sample - usual) * elapsed / (elapsed + MEMORY_MICROS);
    String cause = late && wasLate ? "This node is short of processor time" : congestion.get();
    if (usual > floor && cause != null) {
      if (now - loggedAtMicros > LONG_CALM_MICROS) {
        LOG.warn(
            "{}. Events beyond about {} KB/s are refused as overloaded.",
            cause,
            Math.round(usual * 1000));
        loggedAtMicros = now;
      }
      congestedAtMicros = now;
      limit = Math.max(floor, WHILE_DRAINING * usual);
    } else if (now - congestedAtMicros > LONG_CALM_MICROS
        && now - refusedAtMicros > Timing.REFRESH_MICROS) {
      limit = UNLIMITED;
      allowance = 0;
    } else {
      limit =
          usual * (WHILE_CALM + Math.pow((double) (now - congestedAtMicros) / LONG_CALM_MICROS, 2));
    }
    admittedBytes = 0;
    tickedAtMicros = now;
    wasLate = late;
  }
}
