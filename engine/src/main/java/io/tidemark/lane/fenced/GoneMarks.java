package io.tidemark.lane.fenced;

import io.tidemark.cluster.Layout;
import io.tidemark.cluster.MemberState;
import io.tidemark.host.Host;
import io.tidemark.host.Timing;
import java.util.function.IntPredicate;

/**
 * Acts on an operator's word that some nodes' disks are lost. No start waits for those nodes any
 * more, but they keep their seats until they are swapped.
 */
final class GoneMarks {
  /** A node that answers within this time is running, whatever has become of its earlier disk. */
  private static final long RUNNING_MICROS = Timing.REFRESH_MICROS;

  private final Host host;
  private final LaneHolders holders;

  /** Or when this process opened the lane, since it has heard no voter before that either. */
  private long votersChangedAtMicros;

  GoneMarks(Host host, LaneHolders holders) {
    this.host = host;
    this.holders = holders;
    noteNewVoters();
  }

  /** Marks those of the lane's voters that are silent. */
  void declare(IntPredicate isGone) {
    if (holders.isVoter() && host.loop().nowMicros() - votersChangedAtMicros >= RUNNING_MICROS) {
      mark(isGone);
    }
  }

  /**
   * No removal waits for a joining node's lane, so it may be left with a voter that will never
   * report. Without this mark it would get no leader, and only a leader can swap that voter.
   */
  void markRemovedVoters() {
    Layout layout = host.layout();
    if (holders.isVoter() && layout.state(holders.lane) == MemberState.JOINING) {
      mark(node -> node < layout.cluster().size() && !layout.isMember(node));
    }
  }

  /**
   * A named node may have come back empty and been made a voter. Until it has had time to report,
   * its silence here says nothing, and the operator's word must not silence its new process.
   */
  void noteNewVoters() {
    votersChangedAtMicros = host.loop().nowMicros();
  }

  private void mark(IntPredicate isGone) {
    for (int node : holders.configuration().voters()) {
      if (isGone.test(node) && !isRunning(node)) {
        LaneMembership membership = holders.replica.membership();
        holders.adopt(membership.with(node, membership.incarnationOf(node).gone()));
      }
    }
  }

  /** News of a new process may come before its own messages, and the word is not about it. */
  private boolean isRunning(int node) {
    return node == holders.self
        || holders.peer(node).sinceHeardMicros() < RUNNING_MICROS
        || holders.peer(node).sinceStartKnownMicros() < RUNNING_MICROS;
  }
}
