package io.tidemark.history;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Adds records to one history file: a {@link Catalog}'s open file, or a draft. The calls block, and
 * one that fails may be repeated.
 */
public interface Appender {
  /**
   * Covers the positions from the file's end up to {@code until} with these records. It skips those
   * that lie before the end, so they may be given twice. Without records, it writes nothing.
   */
  void append(List<HistoryRecord> records, long until) throws IOException;

  /**
   * Writes some attachments of the next record, in a series whose positions are times. They replace
   * any from {@code firstIndex} on, and count only once the record has been appended.
   *
   * @return false if those before {@code firstIndex} are not in this file. The caller starts again
   */
  boolean attach(long position, int firstIndex, List<ByteBuffer> contents) throws IOException;

  /**
   * As {@link #append(List, long)}, for a record that has so many attachments.
   *
   * @return false if they are not all in this file. The caller attaches them again
   */
  boolean append(HistoryRecord record, int attachmentCount, long until) throws IOException;

  /** Has the disk take what has been written, so that a later sync has less to wait for. */
  void writeBack() throws IOException;
}
