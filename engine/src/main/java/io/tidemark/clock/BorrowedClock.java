package io.tidemark.clock;

import io.tidemark.host.ClockSource;
import io.tidemark.host.Timing;
import io.tidemark.time.Loop;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * A node's clock as a gateway knows it: the node's readings, each widened by its round trip and
 * carried forward by the gateway's stopwatch.
 *
 * <p>The gateway's wall clock is only a second stopwatch here, so its offset does no harm. If
 * either stopwatch jumps or stands still, the interval grows, and then there is none until the next
 * reading.
 */
public final class BorrowedClock {
  /** Older readings have drifted by more than a round trip within a region. */
  private static final long LIFE_MICROS = Timing.REFRESH_MICROS;

  /** An interval that has grown by more than this shows that the stopwatches disagree. */
  private static final long MOST_GROWTH_MICROS = 3 * Micros.MILLI;

  /**
   * One moment on the gateway.
   *
   * @param own what its own clock claimed
   */
  public record Moment(Stamp own, ClockInstant at) {
    /** Null if the machine lacks one of the two stopwatches. */
    public static @Nullable Moment now(Loop loop, ClockSource clock) {
      long before = loop.nowMicros();
      Stamp own = clock.read();
      long after = loop.nowMicros();
      return own == null || !clock.keepsDrift()
          ? null
          : new Moment(own, new ClockInstant(before, own.midpoint(), after));
    }
  }

  private final Deque<TimeBounds> samples = new ArrayDeque<>();

  /** The best lower and upper edge of the samples, or null if there is none. */
  private @Nullable TimeBounds best;

  private long sampledAtMicros;

  /** Takes a reading that the node made between two moments. */
  public void take(Stamp reading, Moment asked, Moment answered) {
    ClockInstant now = answered.at();
    var sample = new TimeBounds(reading.earliest(), now, reading.latest(), asked.at());
    if (!isCarriedTo(sample, now)) {
      forget();
      return;
    }
    samples.removeIf(
        old ->
            old.ageMicros(now) > LIFE_MICROS
                || !isCarriedTo(old, now)
                || old.contradicts(sample, now));
    long earliest = sample.earliest(now);
    long latest = sample.latest(now);
    for (TimeBounds old : samples) {
      earliest = Math.max(earliest, old.earliest(now));
      latest = Math.min(latest, old.latest(now));
    }
    samples.add(sample);
    best = new TimeBounds(earliest, now, latest, now);
    sampledAtMicros = now.beforeMicros();
  }

  /** Once one stopwatch has failed since a sample, nothing would show that the other fails too. */
  private static boolean isCarriedTo(TimeBounds sample, ClockInstant now) {
    return now.disagreementMicrosSince(sample.latestAt()) <= MOST_GROWTH_MICROS;
  }

  /** Drops all readings, as when the node no longer trusts its clock. */
  public void forget() {
    samples.clear();
    best = null;
  }

  /** An interval that holds the true time of that moment if the node's did, or null. */
  public @Nullable Stamp at(@Nullable Moment moment) {
    if (best == null
        || moment == null
        || moment.at().afterMicros() - sampledAtMicros > LIFE_MICROS) {
      return null;
    }
    if (!isCarriedTo(best, moment.at())) {
      forget();
      return null;
    }
    long earliest = best.earliest(moment.at());
    long latest = best.latest(moment.at());
    long growthMicros = latest - earliest - (best.latest() - best.earliest());
    return earliest <= latest && growthMicros <= MOST_GROWTH_MICROS
        ? new Stamp(earliest, latest)
        : null;
  }
}
