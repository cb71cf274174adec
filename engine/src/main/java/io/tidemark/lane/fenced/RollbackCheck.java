package io.tidemark.lane.fenced;

import io.tidemark.host.Timing;
import io.tidemark.lane.CommitPoint;
import io.tidemark.lane.Lane;
import io.tidemark.lane.store.LaneLog;
import io.tidemark.time.Micros;
import java.util.Optional;

/**
 * Holds a lane's committed entries against what others have seen of them. If most of its disks go
 * back together, the holders alone can't tell that from a lane that got no further.
 */
final class RollbackCheck {
  private final FencedLane lane;
  private final LaneLog log;

  /** The furthest entry that this node has been told was committed. */
  private Optional<CommitPoint> furthest = Optional.empty();

  /** The clock's stamp when it was first told of that one. */
  private long toldAtMicros;

  RollbackCheck(FencedLane lane) {
    this.lane = lane;
    log = lane.replica.log;
  }

  /** Takes an entry that some node knows to have been committed. */
  void note(CommitPoint entry) {
    if (isSinceLastLoss(entry)
        && furthest
            .filter(known -> isSinceLastLoss(known) && endAt(known).covers(endAt(entry)))
            .isEmpty()) {
      furthest = Optional.of(entry);
      toldAtMicros = lane.shared.clock().stamp();
    }
  }

  /** A committed entry that the whole log lacks. That alone only shows that this copy lags. */
  Optional<CommitPoint> lacking() {
    return furthest.filter(entry -> isSinceLastLoss(entry) && lacks(entry));
  }

  /**
   * For a node that has been elected, and lacks a committed entry. The votes may be old, and the
   * entry committed by a later leader, even if it is of an earlier term. But if a quorum still
   * backs this log after the entry was known here, there was no later leader, and the entry is
   * lost.
   */
  void stopIfStillElected(HolderReport own) {
    if (lane.holders.elect(own, peer -> peer.hasReportedSince(toldAtMicros))) {
      int generation = lane.holders.configuration().generation();
      stop(generation, Math.max(1, log.committed()), log.frontierAt(log.committed()));
    }
  }

  private boolean lacks(CommitPoint entry) {
    long term = lane.termAt(entry.number());
    return entry.number() > log.last() || (term != Lane.NO_TERM && term != entry.term());
  }

  private boolean isSinceLastLoss(CommitPoint entry) {
    return entry.losses() == lane.loss().count();
  }

  private static LogPosition endAt(CommitPoint entry) {
    return new LogPosition(entry.term(), entry.number());
  }

  /** As {@link Lane#rulesOut}. */
  boolean rulesOut(CommitPoint entry) {
    if (!isSinceLastLoss(entry)) {
      return false;
    }
    long committed = log.committed();
    long term = lane.termAt(Math.min(committed, entry.number()));
    return committed > entry.number()
        ? term != Lane.NO_TERM && term != entry.term()
        : term > entry.term() || log.frontierAt(committed) > entry.frontierMicros();
  }

  /**
   * The term that this copy has in that entry's place is not the entry's, or is used a second time.
   * So the lane has gone another way no later than where that term, or any above the entry's,
   * begins.
   */
  void stopForLackOf(CommitPoint entry) {
    long place = Math.min(log.committed(), entry.number());
    long kept = lastEntryBelow(Math.min(lane.termAt(place), entry.term() + 1), place);
    // A lane's first entry has no events, and none at all would mean that its whole past is lost.
    stopAfter(lane.termAt(kept) == Lane.NO_TERM ? 1 : Math.max(1, kept));
  }

  private long lastEntryBelow(long term, long atMost) {
    long low = 0;
    for (long high = atMost; low < high; ) {
      long middle = (low + high + 1) >>> 1;
      if (lane.termAt(middle) < term) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  private void stopAfter(long kept) {
    int generation = lane.holders.configuration().generation();
    log.read(
        kept - 1,
        kept,
        1,
        entries -> {
          long frontier = entries.isEmpty() ? Micros.BEGINNING : entries.get(0).frontier();
          stop(generation, kept, frontier);
        });
  }

  /**
   * The last entries that are kept may be those of a leader that was cut off, which took the place
   * of lost ones. Such a leader gives up within seconds, so the loss may begin that much earlier.
   */
  private void stop(int generation, long kept, long frontierMicros) {
    long fromMicros = Math.max(Micros.BEGINNING, frontierMicros - Timing.GIVE_UP_MICROS);
    lane.learn(LaneMembership.NONE.with(new LaneRollback(generation, kept, fromMicros)));
  }
}
