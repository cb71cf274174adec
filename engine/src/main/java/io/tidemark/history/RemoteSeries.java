package io.tidemark.history;

/**
 * What a {@link HistoryReader} needs of history that is not on its disk, but in the cold store or
 * on a running node. Its calls block, and check each block that they return.
 */
public interface RemoteSeries {
  /** The block of records that covers a position. */
  StoredBlock block(long position) throws MissingHistoryException;

  /** The size of that block's content, or 0 if only reading it would tell. */
  default int blockBytes(long position) throws MissingHistoryException {
    return 0;
  }

  StoredBlock attachment(long position, int index) throws MissingHistoryException;

  /** The last known boundary that the limit admits. The position is one that the series has. */
  Boundary seek(long position, SeekLimit limit) throws MissingHistoryException;

  /** A reader will soon read in order from that position. It does not wait. */
  default void expect(long position) {}

  /** A reader has been closed, so what was read ahead for it is of no more use. */
  default void forgetReadAhead() {}
}
