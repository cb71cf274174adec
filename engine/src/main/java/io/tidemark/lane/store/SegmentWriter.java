package io.tidemark.lane.store;

import io.tidemark.host.Disk;
import io.tidemark.host.DiskUnavailableException;
import io.tidemark.wire.Slices;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Writes and syncs batches at the journal's end. It belongs to the writing worker. */
final class SegmentWriter {

  private static final int SMALL_BATCH_BYTES = 48 << 10;
  private static final int BATCHES_IN_MEAN = 16;
  private static final byte[] ZEROS = new byte[1 << 20];

  private final Disk disk;
  private final int bufferBytes;

  private final HeldFile clusterFile;
  private final Map<Integer, TermEnd> ends = new TreeMap<>();
  private final Optional<JournalWatch.Witness> witness;
  private HeldFile held;
  private @Nullable HeldFile markFile;
  private boolean markIsSynced;
  private SyncedMark syncedUpTo = SyncedMark.START;
  private long segment;
  private long size;
  private long meanBatchBytes;

  /** Blocks. It goes on where the replay's records end. */
  SegmentWriter(
      HeldFile clusterFile,
      JournalReplay replay,
      Optional<JournalWatch.Witness> witness,
      int bufferBytes)
      throws IOException {
    this.witness = witness;
    this.clusterFile = clusterFile;
    segment = replay.segment();
    size = replay.scan().end();
    noteEnds(replay.scan().records());
    this.bufferBytes = bufferBytes;
    disk = clusterFile.disk();
    held = HeldFile.open(disk, JournalSegment.path(segment));
  }

  /**
   * Unless a sync has failed, it may be called again with the same batch.
   *
   * @param takesPart as {@link JournalAppender#noteTakingPart}
   * @return false if the segment has been deleted or replaced, so that the batch is not saved
   */
  boolean write(List<JournalRecord> batch, boolean takesPart) throws IOException {
    RecordHeader first = batch.get(0).header();
    RecordHeader last = batch.get(batch.size() - 1).header();
    if (first.segment() != segment) {
      clusterFile.requireFolder();
      HeldFile previous = held;
      held = HeldFile.open(disk, JournalSegment.path(first.segment()));
      segment = first.segment();
      size = first.offset();
      previous.file().close();
    }
    // Until then, this may be a backup or a mount point, which only waits for the real folder.
    if (witness.isPresent() && takesPart) {
      witness.get().outdateOtherFolders();
    }
    SyncedMark end = new SyncedMark(last.segment(), last.end());
    // Written again, the zeros after each piece would for a moment hide records that a mark covers.
    if (!end.equals(syncedUpTo)) {
      appendAndSync(batch, first, last);
      syncedUpTo = end;
    }
    if (held.isDisplaced()) {
      clusterFile.requireFolder();
      return false;
    }
    noteEnds(batch);
    boolean hasEvents = batch.stream().anyMatch(JournalRecord::hasEvents);
    mark(end, hasEvents);
    if (witness.isPresent()) {
      // The batch waits for this one, since an old one would vouch for an old snapshot.
      witness.get().write(end, hasEvents);
    }
    return true;
  }

  private void appendAndSync(List<JournalRecord> batch, RecordHeader first, RecordHeader last)
      throws IOException {
    Disk.File file = held.file();
    Slices gathered = new Slices();
    for (JournalRecord record : batch) {
      gathered
          .add(record.header().writeTo(new WireWriter(RecordHeader.BYTES)))
          .add(record.content());
      if (gathered.sizeBytes() >= bufferBytes || record.header().end() == last.end()) {
        file.appendToLog(record.header().end() - gathered.sizeBytes(), gathered);
        gathered = new Slices();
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
  }

  private void noteEnds(List<JournalRecord> records) {
    for (JournalRecord record : records) {
      RecordHeader header = record.header();
      switch (header.type()) {
        case ENTRY, SKIP -> ends.put(header.lane(), new TermEnd(header.number(), header.term()));
        case TRUNCATE -> ends.remove(header.lane());
        default -> {}
      }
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
      held.file().write(size, ZEROS, 0, length);
      size += length;
    } catch (DiskUnavailableException noRoom) {
      // The zeros only save time, so the batch does not wait for them.
    }
  }

  /**
   * It comes before the batch is acknowledged. If a receipt may follow, it is synced too, since
   * nothing else tells damage to the last write from a tear. One sync for both would not do: a
   * power cut could then leave the mark ahead of a torn write. A process's first mark covers the
   * events that a killed process wrote last.
   */
  private void mark(SyncedMark end, boolean hasEvents) throws IOException {
    boolean isRequired = witness.isEmpty() && (hasEvents || !markIsSynced);
    try {
      if (markFile == null || markFile.isDisplaced()) {
        clusterFile.requireFolder();
        HeldFile previous = markFile;
        markFile = HeldFile.open(disk, SyncedMark.PATH);
        markIsSynced = false;
        if (previous != null) {
          previous.file().close();
        }
      }
      end.writeTo(markFile.file(), ends, isRequired || !markIsSynced);
      markIsSynced = true;
    } catch (DiskUnavailableException e) {
      // Otherwise no receipt rests on it, so the batch does not wait for a new one.
      if (isRequired) {
        throw e;
      }
    }
  }
}
