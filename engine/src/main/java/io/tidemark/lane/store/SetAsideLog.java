package io.tidemark.lane.store;

import io.tidemark.lane.MissingEntries;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/** What starts have set aside of one lane's log after a fault, and its way back into the log. */
public final class SetAsideLog {
  static final Comparator<TermEnd> BY_TERM_AND_NUMBER =
      Comparator.comparingLong(TermEnd::term).thenComparingLong(TermEnd::number);

  private final int lane;
  private final LaneLog log;
  private final Map<Integer, TermEnd> committedEnds;
  private final List<SetAsideTail> tails = new ArrayList<>();
  private long givenUpBelowTerm;

  SetAsideLog(int lane, LaneLog log, Map<Integer, TermEnd> committedEnds, long givenUpBelowTerm) {
    this.lane = lane;
    this.log = log;
    this.committedEnds = committedEnds;
    this.givenUpBelowTerm = givenUpBelowTerm;
  }

  /** Logs that ended in an earlier term are never taken back. */
  long givenUpBelowTerm() {
    return givenUpBelowTerm;
  }

  void giveUpBelow(long term) {
    givenUpBelowTerm = term;
  }

  /** For a start: takes back entries that were set aside, unless the log has got past them. */
  void resume(SetAsideTail tail) {
    if (tail.isAwaited(log) && tail.end().term() >= givenUpBelowTerm) {
      tails.add(tail);
      if (tail.end().term() > log.term()) {
        log.vote(tail.end().term(), log.votedFor());
      }
      restoreTails();
    }
  }

  /** One tail may bring the log to where another goes on. */
  private void restoreTails() {
    for (long before = -1; before != log.last(); ) {
      before = log.last();
      awaitedTails().forEach(tail -> tail.restoreTo(log));
    }
  }

  private List<SetAsideTail> awaitedTails() {
    tails.removeIf(tail -> !tail.isAwaited(log));
    return tails;
  }

  /**
   * Where the log ended before a start found a fault in it, for as long as another holder may have
   * the next entry. Any of those entries may have had a receipt.
   *
   * @param suffice whether the word of some holders is enough to tell that an entry was torn
   */
  public Optional<TermEnd> endBeforeDamage(Predicate<IntPredicate> suffice) {
    if (tails.isEmpty()) {
      // Every report asks.
      return Optional.empty();
    }
    awaitedTails().forEach(tail -> tail.giveUpIfTorn(log, suffice));
    return awaitedTails().stream().map(SetAsideTail::end).max(BY_TERM_AND_NUMBER);
  }

  /** Whether this node holds the lane, and needs the next entry to take back what was set aside. */
  boolean awaitsEntry() {
    return !awaitedTails().isEmpty() && log.isHeldHere();
  }

  /** Whether it holds the lane, and only what was set aside shows how far its log had reached. */
  boolean reachesBeyondLog() {
    TermEnd end = new TermEnd(log.last(), log.termAt(log.last()));
    return awaitsEntry()
        || (log.isHeldHere()
            && lastCommitted()
                .filter(had -> had.term() >= givenUpBelowTerm)
                .filter(had -> BY_TERM_AND_NUMBER.compare(had, end) > 0)
                .isPresent());
  }

  /** Whether it holds the lane, and lacks entries at its end or in a gap. */
  boolean mayBeNeeded() {
    return awaitsEntry()
        || (log.isHeldHere() && !log.gaps().without(MissingEntries.ranges(log.lost())).isEmpty());
  }

  /** Whether what was set aside may have that entry, which lies beyond the log. */
  boolean mayHave(long number) {
    return awaitedTails().stream().anyMatch(tail -> tail.mayHave(log, number));
  }

  /** Takes what a node has in the place of the next entry. */
  void offer(int node, SetAsideTail.Offer offer) {
    long after = log.last();
    for (SetAsideTail tail : awaitedTails()) {
      if (log.last() == after) {
        tail.offer(log, node, offer);
      }
    }
    restoreTails();
  }

  /**
   * The newest entry that logs which were set aside show to have been committed, if there is one. A
   * log that ends before it has lost saved entries.
   */
  public Optional<TermEnd> lastCommitted() {
    return Optional.ofNullable(committedEnds.get(lane));
  }
}
