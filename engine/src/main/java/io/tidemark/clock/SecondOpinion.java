package io.tidemark.clock;

import io.tidemark.host.Timing;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The latest time that any peer vouches for. Between two agreements of most clocks a node carries
 * the time forward by itself, and this keeps a fault of its own clocks from moving frontiers.
 */
final class SecondOpinion {
  /** A peer's time was at most {@code latestMicros} when this node's clocks read so. */
  private record Answer(long latestMicros, long atMicros, long gapsMicros, @Nullable Stamp wall) {}

  /** A running node looks at the time more often than this. A longer gap is a pause or a leap. */
  private static final long LONGEST_STEP_MICROS = 2 * Timing.HEARTBEAT_MICROS + Timing.TICK_MICROS;

  private final Map<Integer, Answer> byPeer = new HashMap<>();
  private long awakeAtMicros;
  private long lastGapEndMicros = Micros.BEGINNING;

  /** The sum of all gaps, beyond the longest step. */
  private long gapsMicros;

  SecondOpinion(long nowMicros) {
    awakeAtMicros = nowMicros;
  }

  /** A leap of both clocks looks like a pause, so only peers can say that such time has passed. */
  void noteAwake(long nowMicros) {
    long gap = nowMicros - awakeAtMicros - LONGEST_STEP_MICROS;
    if (gap > 0) {
      gapsMicros += gap;
      lastGapEndMicros = nowMicros;
    }
    awakeAtMicros = nowMicros;
  }

  boolean sawGapSince(long sinceMicros, long nowMicros) {
    noteAwake(nowMicros);
    return lastGapEndMicros >= sinceMicros;
  }

  /** Takes an answer, however slow. A peer vouches with whichever of its clocks is further on. */
  void take(int peer, ClockReport report, long askedAtMicros, long nowMicros, @Nullable Stamp own) {
    noteAwake(nowMicros);
    long latest = Math.max(latestOf(report.reading()), latestOf(report.believed()));
    byPeer.values().removeIf(old -> isExpired(old, nowMicros) && latest != Micros.BEGINNING);
    if (latest != Micros.BEGINNING) {
      long journeyMicros = Math.min(nowMicros - askedAtMicros, Timing.ROUND_TRIP_MICROS);
      byPeer.put(peer, new Answer(latest + journeyMicros, nowMicros, gapsMicros, own));
    }
  }

  /**
   * An answer is carried forward by the slower of this node's two clocks, without the gaps, and
   * only until it has expired. {@link Micros#BEGINNING} if there has been none.
   */
  long latestMicros(long nowMicros, @Nullable Stamp own) {
    noteAwake(nowMicros);
    long latest = Micros.BEGINNING;
    for (Answer answer : byPeer.values()) {
      long awake = nowMicros - answer.atMicros() - (gapsMicros - answer.gapsMicros());
      long elapsed = isExpired(answer, nowMicros) ? 0 : awake;
      if (own != null && answer.wall() != null) {
        elapsed = Math.min(elapsed, Math.max(0, own.latest() - answer.wall().earliest()));
      }
      latest = Math.max(latest, answer.latestMicros() + elapsed);
    }
    return latest;
  }

  private static boolean isExpired(Answer answer, long nowMicros) {
    return nowMicros - answer.atMicros() > Timing.EXPIRY_MICROS;
  }

  private static long latestOf(@Nullable Stamp time) {
    return time == null ? Micros.BEGINNING : time.latest();
  }
}
