package io.tidemark.ingest;

import io.tidemark.host.Size;
import io.tidemark.host.Tuning;
import io.tidemark.time.Loop;
import io.tidemark.time.Micros;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the rate at which a node can take events in. There is no limit until the cluster is
 * congested. Then the best guess at what it can take is what it has taken lately: the limit is
 * below that while queues drain, and further and further above it while all is calm. News of
 * congestion comes late, so a door that is only open or shut would let in a flood and then starve.
 */
final class Throttle {
  private static final Logger LOG = LoggerFactory.getLogger(Throttle.class);
  private static final long PERIOD = 100 * Micros.MILLI;

  /** Two ticks in a row this late are a busy loop. One may be a pause. */
  private static final long LATE = 60 * Micros.MILLI;

  /** What "lately" means. */
  private static final long MEMORY = 2 * Micros.SECOND;

  private static final double WHILE_DRAINING = 0.7;
  private static final double WHILE_CALM = 1.05;

  /**
   * After this much calm the limit is twice the usual rate, and it is lifted if nobody meets it.
   */
  private static final long LONG_CALM = 6 * Micros.SECOND;

  private static final double UNLIMITED = Double.POSITIVE_INFINITY;

  private final Loop loop;
  private final Supplier<String> congestion;
  private final double floor;

  /** In bytes per microsecond, as are the floor and the usual rate. */
  private double limit = UNLIMITED;

  private double usual;
  private double allowance;
  private long allowedAt;
  private long admittedBytes;
  private long tickedAt;
  private long congestedAt = Micros.BEGINNING;
  private long refusedAt = Micros.BEGINNING;
  private long loggedAt = Micros.BEGINNING;
  private boolean wasLate;

  /** {@code congestion} gives what is congested beyond this loop, in words, or null. */
  Throttle(Loop loop, int nodes, Tuning tuning, Supplier<String> congestion) {
    this.loop = loop;
    this.congestion = congestion;
    floor =
        (double) tuning.get(Size.LEAST_INTAKE_BYTES_PER_SECOND)
            / Math.min(nodes, 16)
            / Micros.SECOND;
    tickedAt = loop.now();
    allowedAt = tickedAt;
    loop.every(PERIOD, this::tick);
  }

  /** A batch of any size may go into debt, which later ones must wait out. */
  boolean admits(int bytes) {
    if (limit != UNLIMITED) {
      long now = loop.now();
      allowance = Math.min(allowance + limit * (now - allowedAt), limit * PERIOD);
      allowedAt = now;
      if (allowance < 0) {
        refusedAt = now;
        return false;
      }
      allowance -= bytes;
    }
    admittedBytes += bytes;
    return true;
  }

  private void tick() {
    long now = loop.now();
    long elapsed = Math.max(1, now - tickedAt);
    boolean late = elapsed > PERIOD + LATE;
    double rate = (double) admittedBytes / elapsed;
    // Under a limit, a lull says nothing of what the cluster could take.
    double sample = limit == UNLIMITED ? rate : Math.max(rate, Math.min(limit, usual));
    usual += (sample - usual) * elapsed / (elapsed + MEMORY);
    String cause = late && wasLate ? "This node is short of processor time" : congestion.get();
    if (usual > floor && cause != null) {
      if (now - loggedAt > LONG_CALM) {
        LOG.warn(
            "{}. Events beyond about {} KB/s are refused as overloaded.",
            cause,
            Math.round(usual * 1000));
        loggedAt = now;
      }
      congestedAt = now;
      limit = Math.max(floor, WHILE_DRAINING * usual);
    } else if (now - congestedAt > LONG_CALM && now - refusedAt > Micros.SECOND) {
      limit = UNLIMITED;
      allowance = 0;
    } else {
      limit = usual * (WHILE_CALM + Math.pow((double) (now - congestedAt) / LONG_CALM, 2));
    }
    admittedBytes = 0;
    tickedAt = now;
    wasLate = late;
  }
}
