package io.tidemark.lane.store;

import io.tidemark.lane.Entry;
import io.tidemark.lane.Lane;
import java.util.List;
import java.util.function.Consumer;

/**
 * One lane's part of the {@link LaneStore}, for the node's loop. Changes show at once, and last
 * once a later {@link LaneStore#sync} has called back. Entries are numbered from 1.
 */
public interface LaneLog {
  /**
   * The last entry that {@code keep} has removed, or 0. Its term, frontier and reach stay known.
   */
  long removed();

  /** The last entry's number; {@link #removed} if there is none. */
  long last();

  /** For {@code removed() <= number <= last()}. At 0, the term is 0 and the times are BEGINNING. */
  long termAt(long number);

  /** Exact at {@link #removed} and from {@link #committed} on; between them, a lower bound. */
  long frontierAt(long number);

  long reachAt(long number);

  void append(long term, Entry entry);

  void truncateAfter(long number);

  /**
   * Drops all entries and goes on after {@code number}, for a copy whose peers have removed those.
   */
  void restartAfter(long number, long term, long frontier, long reach);

  /** The highest term seen, and whom this node voted for in it, or -1. */
  long term();

  int votedFor();

  void vote(long term, int votedFor);

  /** A lower bound on what is committed. It is saved in passing, and needs no sync of its own. */
  long committed();

  void committed(long number);

  /** As {@link Lane#read}, but for any entries up to and including {@code upTo}. */
  void read(long after, long upTo, int maxBytes, Consumer<List<Entry>> done);

  /** As {@link Lane#seek}. */
  Lane.Start seek(long time);
}
