package io.tidemark.lane.fenced;

import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/**
 * Works out how long each holder's part in an entry can wait, with no receipt the later for it.
 * Safety does not depend on anything here.
 *
 * <p>A receipt waits for the follower that completes the majority, which is in another region. The
 * leader's own disk and any nearer follower have until then, so they can take several entries in
 * one write. Followers beyond it are not needed at all. The times are measured, since a cluster may
 * be far smaller than its regions declare.
 */
final class SpareTime {
  /** They make a majority of five with the leader. Of three, either makes up for the other. */
  private static final int PROMPT_FOLLOWERS = 2;

  /** Kept for a sync that takes longer than usual. */
  private static final long MARGIN_MICROS = 4 * Micros.MILLI;

  private final LaneReplica replica;
  private long commitMicros;

  SpareTime(LaneReplica replica) {
    this.replica = replica;
  }

  /** Tells each replicator what it has to spare, which is nothing unless {@code mayWait}. */
  void share(
      boolean mayWait,
      LaneConfiguration configuration,
      Collection<FollowerReplicator> replicators) {
    List<FollowerReplicator> nearestFirst = new ArrayList<>(replicators);
    nearestFirst.sort(Comparator.comparingLong(replicator -> replicator.peer.roundTripMicros()));
    List<FollowerReplicator> punctual = new ArrayList<>(nearestFirst);
    punctual.removeIf(
        one -> !mayWait || !configuration.hasVoter(one.peer.node) || !one.isPunctual());
    int needed = configuration.holders().size() / 2;
    commitMicros =
        needed == 0 || punctual.size() < needed ? 0 : punctual.get(needed - 1).answerMicros();
    int ahead = 0;
    for (FollowerReplicator replicator : nearestFirst) {
      replicator.setSpareTime(
          ahead >= PROMPT_FOLLOWERS ? Micros.NEVER : spareMicros(replicator.answerMicros()));
      ahead += punctual.contains(replicator) ? 1 : 0;
    }
  }

  /** How long the leader's own write of such an entry may be put off. */
  long ownSyncWithinMicros(EntryUrgency urgency) {
    long micros = urgency.quiet() ? spareMicros(replica.syncTimeMicros()) : 0;
    return urgency.feedsWait() ? Math.min(micros, AppendEntries.MAX_SYNC_WAIT_MICROS / 2) : micros;
  }

  /** A write may have to wait for another that has just begun, so its time counts twice. */
  private long spareMicros(long takesMicros) {
    return Math.max(
        0, commitMicros - takesMicros - Math.max(MARGIN_MICROS, replica.syncTimeMicros()));
  }
}
