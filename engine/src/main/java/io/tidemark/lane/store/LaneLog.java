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
 * <p>A copy may have gaps, where it {@linkplain #skipTo skipped ahead}. All entries in a gap are
 * committed, and the store fetches them from other nodes by itself. Replication is concerned only
 * with those after {@link #base}.
 */
public interface LaneLog {
  int MAX_STATE_BYTES = 4 << 10;

  /**
   * The last entry that {@code keep} has removed, or 0. Its term, frontier and reach stay known.
   */
  long removed();

  /** The last entry that was skipped or removed, or 0. The log has no gap after it. */
  long base();

  /** Whether this copy has that entry, though perhaps damaged. */
  boolean has(long number);

  /** The last entry's number; {@link #base} if there is none. */
  long last();

  /** For {@code base() <= number <= last()}. At 0, the term is 0 and the times are BEGINNING. */
  long termAt(long number);

  /** Exact at {@link #base} and from {@link #committed} on; between them, a lower bound. */
  long frontierAt(long number);

  long reachAt(long number);

  void append(long term, LaneEntry entry);

  /**
   * Drops the entries after that one. They are committed only if an operator has accepted their
   * loss; then the number may lie in a gap, and the log ends before that gap.
   */
  void truncateAfter(long number);

  /**
   * For a follower that has committed {@code after} and is to skip ahead: where each term since
   * then ends. The last is this copy's {@link #committed} entry.
   */
  List<TermEnd> termEnds(long after);

  /**
   * Goes on after the last of a leader's {@link #termEnds}, which becomes this copy's committed
   * entry. Of its own entries it keeps all that the terms show to be committed: it may have
   * acknowledged them, and be one of only two nodes that have them. The rest is a gap.
   */
  void skipTo(List<TermEnd> ends);

  /**
   * The newest entry that logs which were set aside show to have been committed, if there is one. A
   * log that ends before it has lost saved entries.
   */
  Optional<TermEnd> committedInSetAsideData();

  /** What was last given to {@link #saveState}, or no bytes. */
  byte[] state();

  /** Saves up to {@link #MAX_STATE_BYTES}, whole or not at all, in order with the entries. */
  void saveState(byte[] state);

  /**
   * Says which nodes hold the lane now, whether or not this one is among them. It is not saved.
   * Until it is called, they are taken to be the layout's. While this node is not among them, the
   * store may drop the entries after {@link #committed}, once they are older than {@code keep}.
   */
  void heldBy(int[] nodes);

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

  /** As {@link Lane#seek}. */
  Lane.Start seek(long timeMicros);
}
