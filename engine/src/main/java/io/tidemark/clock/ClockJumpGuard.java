package io.tidemark.clock;

import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;

/**
 * Decides whether to believe the time that most clocks agree on.
 *
 * <p>It keeps a <i>steady time</i>: monotonic time plus an offset that follows the clocks no faster
 * than a crystal can drift. Honest drift therefore never builds up, but jumps do, however small
 * each is. The clocks are believed while they are within a limit of the steady time.
 *
 * <p>They are also believed if they are within that limit of any peer's steady time, which this
 * node then takes over. That one rule serves a node that starts, a machine whose monotonic clock
 * stood still in a pause, and the spread of an operator's {@link #accept} from one node to all.
 */
final class ClockJumpGuard {
  /** A shorter horizon could not be told from the error of a sample. */
  private static final long MIN_LIMIT_MICROS = 2 * Micros.SECOND;

  private final long limitMicros;

  /** Steady time less monotonic time. */
  private long offset;

  /** When the clocks were last believed, by the monotonic clock. */
  private long believedAtMicros;

  private boolean started;
  private long jumpMicros;
  private long largestJumpMicros;

  ClockJumpGuard(long horizonMicros) {
    limitMicros = Math.max(horizonMicros, MIN_LIMIT_MICROS);
  }

  boolean isStarted() {
    return started;
  }

  Stamp steadyTime(long nowMicros) {
    long slack = slackMicros(nowMicros);
    return new Stamp(nowMicros + offset - slack, nowMicros + offset + slack);
  }

  /** How far ahead of the steady time the clocks are while they are not believed, and else 0. */
  long jumpMicros() {
    return jumpMicros;
  }

  /** Whether {@link #judge} would believe these clocks without the word of a peer. */
  boolean isNear(OffsetBounds clocks) {
    return started
        && clocks.distanceTo(offset) <= limitMicros + slackMicros(clocks.takenAtMicros());
  }

  /** Clocks may return after weeks of drift, but waiting alone must never excuse a jump. */
  private long slackMicros(long nowMicros) {
    long drift = OffsetBounds.driftOver(nowMicros - believedAtMicros);
    return jumpMicros == 0
        ? drift
        : Math.min(drift, Math.max(0, largestJumpMicros / 2 - limitMicros));
  }

  /**
   * Returns whether to believe what most clocks say now.
   *
   * @param peers the steady times of the peers that have one
   * @param heardEnough whether a node that is starting has waited long enough for running peers
   */
  boolean judge(OffsetBounds clocks, Collection<OffsetBounds> peers, boolean heardEnough) {
    if (isNear(clocks)) {
      long step = slackMicros(clocks.takenAtMicros());
      return believe(
          clocks, offset + Math.max(-step, Math.min(step, clocks.middleMicros() - offset)));
    }
    for (OffsetBounds peer : peers) {
      // A running node takes the less favourable edge, or two nodes could inch each other along.
      long theirs =
          started
              ? peer.edgeFarthestFrom(clocks.middleMicros())
              : peer.nearestTo(clocks.middleMicros());
      if (clocks.distanceTo(theirs) <= limitMicros) {
        return believe(clocks, theirs);
      }
    }
    if (!started) {
      if (!heardEnough) {
        return false;
      }
      if (peers.isEmpty()) {
        return believe(clocks, clocks.middleMicros());
      }
      OffsetBounds surest =
          Collections.min(peers, Comparator.comparingLong(OffsetBounds::widthMicros));
      believe(clocks, surest.middleMicros());
      believedAtMicros -= OffsetBounds.timeToDriftMicros(surest.widthMicros() / 2);
    }
    jumpMicros = clocks.middleMicros() - offset;
    largestJumpMicros = Math.max(largestJumpMicros, Math.abs(jumpMicros));
    return false;
  }

  /** Takes the operator's word that these clocks are right. */
  void accept(OffsetBounds clocks) {
    believe(clocks, clocks.middleMicros());
  }

  private boolean believe(OffsetBounds clocks, long newOffset) {
    started = true;
    offset = newOffset;
    believedAtMicros = clocks.takenAtMicros();
    jumpMicros = 0;
    largestJumpMicros = 0;
    return true;
  }
}
