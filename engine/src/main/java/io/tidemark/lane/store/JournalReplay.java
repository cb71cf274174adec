package io.tidemark.lane.store;

import io.tidemark.host.Disk;
import io.tidemark.wire.MalformedException;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The one segment of a journal that counts, and what is wrong with it. Every segment but the first
 * begins with a checkpoint, which restates every lane. So only the newest is read, unless a crash
 * has torn its checkpoint. The one before it has then not been deleted yet.
 *
 * @param damaged whether records that were once synced are missing after the scan's end
 * @param later the records from there on, if the damage is in the bytes of an entry
 */
record JournalReplay(
    long segment, JournalSegment.Scan scan, boolean damaged, List<JournalRecord> later) {
  private static final Logger LOG = LoggerFactory.getLogger(JournalReplay.class);

  /** It blocks, and changes nothing. */
  static JournalReplay read(Disk disk, JournalSegment.SecondCopy secondCopy) throws IOException {
    SyncedMark synced = SyncedMark.read(disk);
    NavigableSet<Long> segments = JournalSegment.list(disk);
    for (long number : segments.descendingSet()) {
      JournalSegment.Scan scan;
      List<JournalRecord> later;
      try (JournalSegment segment = new JournalSegment(disk, number)) {
        scan = segment.scan(secondCopy);
        later = scan.damaged() ? segment.readPastDamagedEntries(scan.end()) : List.of();
        if (segment.isEmpty() && segments.contains(number - 1)) {
          continue;
        }
      }
      boolean complete = number == 1 || scan.hasCheckpoint();
      // Without the mark, a log of which nothing can be read would pass for one torn write.
      boolean damaged = scan.damaged() || synced.isBeyond(number, scan.end());
      if (complete || damaged || !segments.contains(number - 1)) {
        return new JournalReplay(number, scan, damaged || !complete, later);
      }
    }
    return new JournalReplay(1, JournalSegment.Scan.EMPTY, synced.isBeyond(1, 0), List.of());
  }

  /**
   * A damaged entry ends only its own lane's log. Other lanes, and all votes, go on past it.
   *
   * @param onKept takes those of the {@link #later} records that count, to write them again
   * @throws UnusableFolderException if the records are sound, but no node can have written them
   */
  Map<Integer, LaneState> lanes(Consumer<JournalRecord> onKept) {
    Map<Integer, LaneState> lanes = new TreeMap<>();
    for (JournalRecord record : Stream.concat(scan.records().stream(), later.stream()).toList()) {
      if (record.header().type() == RecordHeader.Type.CHECKPOINT) {
        continue;
      }
      LaneState state = lanes.computeIfAbsent(record.header().lane(), lane -> new LaneState());
      try {
        if (record.header().offset() < scan.end()) {
          state.apply(record);
        } else if (state.fits(record)) {
          state.apply(record);
          onKept.accept(record);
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
      try (JournalSegment next = new JournalSegment(disk, torn)) {
        if (!next.isEmpty()) {
          next.restore(JournalSegment.Scan.EMPTY);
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
