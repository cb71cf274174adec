package io.tidemark.history;

import io.tidemark.time.Micros;

/**
 * All that {@link History} needs to know about one kind of series. Each method takes the number of
 * a lane or a partition. They are called on the node's loop, several times a second.
 */
public interface SeriesRules {
  /** The nodes that the layout names for the series. If there are none, it is deleted at once. */
  int[] properNodes(int number);

  /**
   * The nodes that do its work now, stand-ins included. This node is one while it uses the series.
   */
  int[] currentNodes(int number);

  /** History from this time on is <em>recent</em>: it is copied at once, on stand-ins too. */
  default long recentFromMicros(int number) {
    return Micros.NEVER;
  }

  /** This node still reads the series from this time on, whatever {@code keep} says. */
  default long neededFromMicros(int number) {
    return Micros.NEVER;
  }

  /** Positions whose loss an operator has accepted. They are still copied if they turn up. */
  default Ranges lost(int number) {
    return Ranges.NONE;
  }

  /**
   * For archives: who computed a record, and what came out. Unlike the others, it is called in
   * jobs.
   *
   * @throws io.tidemark.wire.MalformedException if the record can't be read
   */
  default Computed computed(int number, HistoryRecord record) {
    throw new UnsupportedOperationException("Only an archive's records have authors.");
  }

  /** For archives: the positions that one owner may store in the cold store by itself. */
  default Ranges needsNoWitness(int number) {
    return Ranges.NONE;
  }

  /** For lanes: a time by which it had been closed, or {@code NEVER} if none is known. */
  default long closedByMicros(int number) {
    return Micros.NEVER;
  }

  /**
   * For lanes: no entry with an earlier frontier has events. It is {@code BEGINNING} if unknown.
   */
  default long emptyBeforeMicros(int number) {
    return Micros.BEGINNING;
  }

  /** For lanes: whether this disk takes only the entries that the other holders need it for. */
  default boolean isOutOfRoom(int number) {
    return false;
  }

  /** The position up to which {@link #onWanted} would bring the files, if that is known. */
  default long endWithMemory(int number) {
    return Micros.BEGINNING;
  }

  /** Another node is looking for some of the series. What is only in memory should be appended. */
  default void onWanted(int number) {}

  /** The series' gaps have changed, or how far it is removed. */
  default void onChange(int number) {}
}
