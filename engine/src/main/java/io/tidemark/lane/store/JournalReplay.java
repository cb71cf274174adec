package io.tidemark.lane.store;

import io.tidemark.host.Disk;
import io.tidemark.wire.MalformedException;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The one segment of a journal that counts, and what is wrong with it. Every segment but the first
 * begins with a checkpoint, which restates every lane. So only the newest is read, unless a crash
 * has torn its checkpoint. The one before it has then not been deleted yet.
 *
 * @param damaged whether records that were once synced are missing after the scan's end
 */
record JournalReplay(long segment, JournalSegment.Scan scan, boolean damaged) {
  private static final Logger LOG = LoggerFactory.getLogger(JournalReplay.class);

  /** It blocks, and changes nothing. */
  static JournalReplay read(Disk disk, JournalSegment.SecondCopy secondCopy) throws IOException {
    SyncedMark synced = SyncedMark.read(disk);
    TreeSet<Long> segments = JournalSegment.list(disk);
    for (long number : segments.descendingSet()) {
      JournalSegment.Scan scan;
      try (JournalSegment segment = new JournalSegment(disk, number)) {
        scan = segment.scan(secondCopy);
        if (segment.isEmpty() && segments.contains(number - 1)) {
          continue;
        }
      }
      boolean complete = number == 1 || scan.hasCheckpoint();
      // Without the mark, a log of which nothing can be read would pass for one torn write.
      boolean damaged = scan.damaged() || synced.isBeyond(number, scan.end());
      if (complete || damaged || !segments.contains(number - 1)) {
        return new JournalReplay(number, scan, damaged || !complete);
      }
    }
    return new JournalReplay(1, JournalSegment.Scan.EMPTY, synced.isBeyond(1, 0));
  }

  /**
   * @throws UnusableFolderException if the records are sound, but no node can have written them
   */
  Map<Integer, LaneState> lanes() {
    Map<Integer, LaneState> lanes = new TreeMap<>();
    for (JournalRecord record : scan.records()) {
      try {
        if (record.header().type() != RecordHeader.Type.CHECKPOINT) {
          lanes.computeIfAbsent(record.header().lane(), lane -> new LaneState()).apply(record);
        }
      } catch (MalformedException e) {
        throw new UnusableFolderException(
            "%s makes no sense at byte %d, though its checksums are right. %s"
                .formatted(path(), record.header().offset(), e.getMessage()));
      }
    }
    return lanes;
  }

  String path() {
    return JournalSegment.path(segment);
  }

  /**
   * Makes the folder fit to be written again. It blocks. Unless the folder is damaged it takes no
   * room, so a node can start on a full disk.
   */
  void recover(Disk disk, boolean hasOtherCopies) throws IOException {
    if (damaged) {
      setAside(disk, hasOtherCopies);
    }
    for (long torn : JournalSegment.list(disk).tailSet(segment, false)) {
      try (JournalSegment later = new JournalSegment(disk, torn)) {
        if (!later.isEmpty()) {
          later.restore(JournalSegment.Scan.EMPTY);
        }
      }
    }
    // A killed process leaves writes that can be read but are not yet on the disk.
    try (JournalSegment newest = new JournalSegment(disk, segment)) {
      newest.restore(scan);
    }
    JournalSegment.deleteBefore(disk, segment);
  }

  /**
   * Nobody can say what a damaged record changed, so the disk becomes an older one, which the
   * chunks and replication bring up to date. What is cut off stays in the folder under another
   * name.
   */
  private void setAside(Disk disk, boolean hasOtherCopies) throws IOException {
    if (!hasOtherCopies) {
      throw new UnusableFolderException(
          "%s is damaged at byte %d, and no other node has a copy. Restore the data folder from a backup."
              .formatted(path(), scan.end()));
    }
    LOG.warn(
        "{} is damaged at byte {}. All after that is set aside as *{}, and fetched again.",
        path(),
        scan.end(),
        QuarantinedSegments.SUFFIX);
    QuarantinedSegments.copy(disk, path());
    for (long earlier : JournalSegment.list(disk).headSet(segment)) {
      QuarantinedSegments.move(disk, JournalSegment.path(earlier));
    }
    disk.delete(SyncedMark.PATH);
  }
}
