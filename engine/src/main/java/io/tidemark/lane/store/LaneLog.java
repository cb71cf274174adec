package io.tidemark.lane.store;

import io.tidemark.lane.Lane;
import io.tidemark.lane.LaneEntry;
import io.tidemark.lane.MissingEntries;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * One lane's part of the {@link LaneStore}, for the node's loop. Changes show at once, and last
 * once a later {@link LaneStore#sync} has called back. Entries are numbered from 1.
 *
 * <p>A copy may have gaps, where it {@linkplain #skipTo skipped ahead} or was damaged. All entries
 * in a gap are committed, and are fetched from other nodes in the background. Replication is
 * concerned only with those after {@link #base}.
 */
public interface LaneLog {
  /** The last entry that {@code keep} has removed, or 0. */
  long removed();

  /** The log has no gap after this committed entry, and knows every term from there on. */
  long base();

  /** Whether this copy has that entry, though perhaps damaged. */
  boolean has(long number);

  /** The last entry's number; {@link #base} if there is none. */
  long last();

  /** For {@code base() <= number <= last()}. At 0, the term is 0. */
  long termAt(long number);

  /** For {@code committed() <= number <= last()}. At 0, both times are BEGINNING. */
  long frontierAt(long number);

  long reachAt(long number);

  void append(long term, LaneEntry entry);

  /**
   * Drops the entries after that one. They are committed only if an operator has accepted their
   * loss. The log is then empty for a moment, until the disk has found the last entry that is left.
   */
  void truncateAfter(long number);

  /** For a follower that is to skip ahead: the last committed entry. */
  SkipPoint skipPoint();

  /**
   * Goes on after a leader's {@link #skipPoint}, which becomes this copy's committed entry. Of its
   * own entries it keeps all that the terms show to be committed: it may have acknowledged them,
   * and be one of only two nodes that have them. The rest is a gap.
   */
  void skipTo(SkipPoint point);

  /**
   * The newest entry that logs which were set aside show to have been committed, if there is one. A
   * log that ends before it has lost saved entries.
   */
  Optional<TermEnd> committedInSetAsideData();

  /** What was last given to {@link #saveState}, or no bytes. */
  byte[] state();

  /** Saves the lane's membership, whole or not at all, in order with the entries. */
  void saveState(byte[] state);

  /**
   * Says which nodes hold the lane now, whether or not this one is among them. It is not saved.
   * Until it is called, they are taken to be the layout's. While this node is not among them, the
   * store learns from them which of its last entries are committed, and drops the others.
   */
  void heldBy(int[] nodes);

  /**
   * Says how often the lane has gone on after an accepted loss, once this copy has dropped what was
   * lost. Copies that differ in this may have different entries under one number. It is not saved.
   */
  void setTimesForced(int count);

  /** The highest term seen, and whom this node voted for in it, or -1. */
  long term();

  int votedFor();

  void vote(long term, int votedFor);

  /** A lower bound on what is committed. It is saved in passing, and needs no sync of its own. */
  long committed();

  void committed(long number);

  /** As {@link Lane#read}, but for any entries up to and including {@code upTo}. */
  void read(long after, long upTo, int maxBytes, Consumer<List<LaneEntry>> done);

  /** As {@link Lane#lost}. */
  List<MissingEntries> lost();

  /** As {@link Lane#oldest}. */
  Lane.Start oldest();

  /** As {@link Lane#seek}. */
  void seek(long timeMicros, Consumer<Lane.Start> done);
}
