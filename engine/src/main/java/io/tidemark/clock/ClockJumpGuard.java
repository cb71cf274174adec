package io.tidemark.clock;

import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.OptionalLong;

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
 *
 * <p>Any one node's monotonic clock may be wrong, so it takes two to keep a starting node from
 * believing the clocks: two running peers, or one that has heard another see the jump too.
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
  private boolean peerSawJump;

  /** What it reports while it believes the clocks. */
  private ClockReport.Jump believed = ClockReport.Jump.NONE;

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

  ClockReport.Jump jump() {
    if (jumpMicros == 0) {
      return believed;
    }
    return peerSawJump ? ClockReport.Jump.SEEN_BY_TWO : ClockReport.Jump.SEEN_ALONE;
  }

  /** A peer's word counts only while this node sees the same kind of jump. */
  void notePeerSees(ClockReport.Jump theirs) {
    if (theirs == ClockReport.Jump.SEEN_ALONE || theirs == ClockReport.Jump.SEEN_BY_TWO) {
      peerSawJump = jumpMicros != 0;
    } else if (theirs != ClockReport.Jump.NONE && believed != ClockReport.Jump.NONE) {
      believed = ClockReport.Jump.BELIEVED_BY_TWO;
    }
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
   * @param jumps what they tell of jumps
   * @param heardAll whether every voting group has answered
   * @param waitedEnough whether a node that is starting has waited long enough for running peers
   */
  boolean judge(
      OffsetBounds clocks,
      Collection<OffsetBounds> peers,
      Collection<ClockReport.Jump> jumps,
      boolean heardAll,
      boolean waitedEnough) {
    if (isNear(clocks)) {
      long step = slackMicros(clocks.takenAtMicros());
      return believe(
          clocks, offset + Math.max(-step, Math.min(step, clocks.middleMicros() - offset)));
    }
    OptionalLong theirs = nearestSteadyTime(clocks, peers);
    boolean seenByTwo = jumps.contains(ClockReport.Jump.SEEN_BY_TWO);
    boolean believedByTwo = jumps.contains(ClockReport.Jump.BELIEVED_BY_TWO);
    boolean twoRemember = peers.size() > 1 || (seenByTwo && !peers.isEmpty());
    // A lone peer may be the one that is wrong, so its word leaves half the limit for real jumps.
    long reachMicros = started || twoRemember || believedByTwo ? limitMicros : limitMicros / 2;
    if (theirs.isPresent() && clocks.distanceTo(theirs.getAsLong()) <= reachMicros) {
      believe(clocks, theirs.getAsLong());
      jumps.forEach(this::notePeerSees);
      return true;
    }
    if (!started) {
      if (!twoRemember) {
        // With one peer against the clocks, it gives a second all the time that there is.
        return (waitedEnough || (heardAll && peers.isEmpty()))
            && believe(clocks, clocks.middleMicros());
      }
      if (!heardAll && !waitedEnough) {
        return false;
      }
      OffsetBounds surest =
          Collections.min(peers, Comparator.comparingLong(OffsetBounds::widthMicros));
      believe(clocks, surest.middleMicros());
      believedAtMicros -= OffsetBounds.timeToDriftMicros(surest.widthMicros() / 2);
      peerSawJump = true;
    }
    jumpMicros = clocks.middleMicros() - offset;
    largestJumpMicros = Math.max(largestJumpMicros, Math.abs(jumpMicros));
    return false;
  }

  /** A running node takes the less favourable edge, or two nodes could inch each other along. */
  private OptionalLong nearestSteadyTime(OffsetBounds clocks, Collection<OffsetBounds> peers) {
    long middle = clocks.middleMicros();
    return peers.stream()
        .mapToLong(peer -> started ? peer.edgeFarthestFrom(middle) : peer.nearestTo(middle))
        .reduce((one, other) -> clocks.distanceTo(other) < clocks.distanceTo(one) ? other : one);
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
    peerSawJump = false;
    if (Math.abs(clocks.middleMicros() - offset) <= limitMicros / 2) {
      believed = ClockReport.Jump.NONE;
    } else if (believed == ClockReport.Jump.NONE) {
      believed = ClockReport.Jump.BELIEVED_ALONE;
    }
    return true;
  }
}
