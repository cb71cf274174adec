package io.tidemark.lane.store;

import static java.util.Objects.requireNonNull;

import io.tidemark.host.Disk;
import io.tidemark.host.DiskUnavailableException;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes and syncs batches at the journal's end. It belongs to the writing worker. */
final class SegmentWriter {

  private static final int SMALL_BATCH_BYTES = 48 << 10;
  private static final int BATCHES_IN_MEAN = 16;
  private static final int MARK_BYTES = 4 << 10;
  private static final byte[] ZEROS = new byte[1 << 20];

  private final Disk disk;
  private final int bufferBytes;
  private final WireWriter buffer = new WireWriter();
  private Disk.@Nullable File file;
  private Disk.@Nullable File markFile;
  private boolean markIsSynced;
  private long segment;
  private long size;
  private long meanBatchBytes;

  SegmentWriter(Disk disk, int bufferBytes) {
    this.bufferBytes = bufferBytes;
    this.disk = disk;
  }

  /** If it fails before the sync, it may be called again with the same batch. */
  void write(List<JournalRecord> batch) throws IOException {
    RecordHeader first = batch.get(0).header();
    RecordHeader last = batch.get(batch.size() - 1).header();
    if (first.segment() != segment) {
      Disk.File previous = file;
      file = disk.open(JournalSegment.path(first.segment()));
      segment = first.segment();
      size = first.offset();
      if (previous != null) {
        previous.close();
      }
    }
    Disk.File file = requireNonNull(this.file);
    buffer.clear();
    for (JournalRecord record : batch) {
      record.writeTo(buffer);
      if (buffer.size() >= bufferBytes || record.header().end() == last.end()) {
        file.writeOnce(record.header().end() - buffer.size(), buffer.array(), 0, buffer.size());
        buffer.clear();
      }
    }
    meanBatchBytes += (last.end() - first.offset() - meanBatchBytes) / BATCHES_IN_MEAN;
    if (last.end() > size) {
      size = last.end();
      if (meanBatchBytes < SMALL_BATCH_BYTES) {
        writeAhead();
      }
    }
    file.sync();
    if (!markIsSynced
        || first.offset() == 0
        || first.offset() / MARK_BYTES != last.end() / MARK_BYTES) {
      mark(last);
    }
  }

  /**
   * A sync that grows the file must also commit the file system's own journal. Zeros written ahead
   * spare the next small batches that. For large ones, writing twice would cost more. A busy
   * journal has small batches too, so the choice goes by their recent mean.
   */
  private void writeAhead() throws IOException {
    int length = (int) Math.min(ZEROS.length, size / 4);
    try {
      requireNonNull(file).write(size, ZEROS, 0, length);
      size += length;
    } catch (DiskUnavailableException noRoom) {
      // The zeros only save time, so the batch does not wait for them.
    }
  }

  private void mark(RecordHeader last) throws IOException {
    try {
      markFile = markFile == null ? disk.open(SyncedMark.PATH) : markFile;
      new SyncedMark(last.segment(), last.end()).writeTo(markFile);
      if (!markIsSynced) {
        markFile.sync();
        markIsSynced = true;
      }
    } catch (DiskUnavailableException e) {
      // An old mark only says less, so the batch does not wait for a new one.
    }
  }
}
