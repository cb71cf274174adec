package io.tidemark.lane.store;

import io.tidemark.host.Disk;
import io.tidemark.host.UnusableFolderException;
import io.tidemark.time.Micros;
import io.tidemark.wire.MalformedException;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.OptionalLong;
import java.util.TreeMap;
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
public record JournalReplay(
    long segment, JournalSegment.Scan scan, boolean damaged, List<JournalRecord> later) {
  private static final Logger LOG = LoggerFactory.getLogger(JournalReplay.class);

  /** It blocks, and changes nothing. */
  public static JournalReplay read(Disk disk, JournalSegment.SecondCopy secondCopy)
      throws IOException {
    SyncedMark synced = SyncedMark.read(disk);
    NavigableSet<Long> segments = JournalSegment.list(disk);
    for (long number : segments.descendingSet()) {
      JournalSegment.Scan scan;
      List<JournalRecord> later;
      boolean hasLostItsSalt;
      try (JournalSegment segment = new JournalSegment(disk, number)) {
        scan = segment.scan(secondCopy);
        later =
            scan.damaged() || synced.isBeyond(number, scan.end())
                ? segment.readPastDamagedEntries(scan.end(), synced)
                : List.of();
        if (segment.isEmpty() && segments.contains(number - 1)) {
          continue;
        }
        // A later segment shows that by its lack of a checkpoint.
        hasLostItsSalt = number == 1 && segment.hasLostItsSalt();
      }
      boolean complete = number == 1 || scan.hasCheckpoint();
      // Without the mark, a log of which nothing can be read would pass for one torn write.
      boolean damaged = scan.damaged() || hasLostItsSalt || synced.isBeyond(number, scan.end());
      if (complete || damaged || !segments.contains(number - 1)) {
        return new JournalReplay(number, scan, damaged || !complete, later);
      }
    }
    return new JournalReplay(1, JournalSegment.Scan.EMPTY, synced.isBeyond(1, 0), List.of());
  }

  /** The same for one who has no chunks at hand to mend a record with. */
  public static JournalReplay readAlone(Disk disk) throws IOException {
    return read(disk, JournalSegment.SecondCopy.NONE);
  }

  public boolean hasRecords() {
    return !scan.records().isEmpty();
  }

  /** Whether some log has entries, and is not blank. */
  public boolean hasCurrentEntries() {
    return lanes().values().stream()
        .anyMatch(lane -> lane.last() > 0 && !Standing.ofVote(lane.votedFor()).isBlank());
  }

  /** The furthest of any lane that is not closed. */
  public OptionalLong lastFrontierMicros() {
    return lanes().values().stream()
        .mapToLong(lane -> lane.boundaryAt(lane.last()).frontierMicros())
        .filter(micros -> micros > Micros.BEGINNING && micros < Micros.NEVER)
        .max();
  }

  /**
   * A damaged entry ends only its own lane's log. Other lanes, and all votes, go on past it.
   *
   * @throws UnusableFolderException if the records are sound, but no node can have written them
   */
  Map<Integer, LaneState> lanes() {
    Map<Integer, LaneState> lanes = new TreeMap<>();
    for (JournalRecord record : Stream.concat(scan.records().stream(), later.stream()).toList()) {
      if (record.header().type() == RecordHeader.Type.CHECKPOINT) {
        continue;
      }
      LaneState state = lanes.computeIfAbsent(record.header().lane(), lane -> new LaneState());
      try {
        if (record.header().offset() < scan.end() || state.fits(record)) {
          state.apply(record);
        }
      } catch (MalformedException e) {
        throw new UnusableFolderException(
            "%s makes no sense at byte %d, though its checksums are right. %s"
                .formatted(path(), record.header().offset(), e.getMessage()));
      }
    }
    return lanes;
  }

  /** Where the sound records end. */
  public SyncedMark end() {
    return new SyncedMark(segment, scan.end());
  }

  String path() {
    return JournalSegment.path(segment);
  }

  /** Why a cluster of one does not start on a damaged journal. */
  public UnusableFolderException lacksOtherCopies() {
    return new UnusableFolderException(
        "%s is damaged at byte %d, and no other node has a copy. Restore the data folder from a backup."
            .formatted(path(), scan.end()));
  }

  /**
   * Makes the folder fit to be written again. It blocks. Unless the folder is damaged it needs no
   * room, so a node can start on a full disk. A damaged segment is left as it is, so that a power
   * cut loses nothing more of it before a checkpoint has taken its place.
   *
   * @return the tails that it has set aside in no file, by lane
   */
  Map<Integer, SetAsideTail> recover(Disk disk, boolean hasOtherCopies) throws IOException {
    Map<Integer, SetAsideTail> tails = Map.of();
    if (damaged) {
      setAside(disk);
    } else if (hasOtherCopies) {
      tails = keepTornWrite(disk);
    }
    for (long torn : JournalSegment.list(disk).tailSet(segment, false)) {
      try (JournalSegment next = new JournalSegment(disk, torn)) {
        if (!next.isEmpty()) {
          next.restore(JournalSegment.Scan.EMPTY);
        }
      }
    }
    // A killed process leaves writes that can be read but are not yet on the disk.
    if (!damaged) {
      try (JournalSegment newest = new JournalSegment(disk, segment)) {
        newest.restore(scan);
      }
    }
    JournalSegment.deleteBefore(disk, segment);
    return tails;
  }

  /**
   * After a power cut, damage to the last write looks like a tear. So sound entries after the fault
   * may have had receipts, and are kept until the other holders have been asked.
   *
   * @return those tails that no file has, for lack of room
   */
  private Map<Integer, SetAsideTail> keepTornWrite(Disk disk) throws IOException {
    try (JournalSegment newest = new JournalSegment(disk, segment)) {
      List<JournalRecord> rest = newest.readPastAllDamage(scan.end());
      if (rest.stream().noneMatch(JournalRecord::isSoundEntry)) {
        return Map.of();
      }
      LOG.info("The last write of {} is broken at byte {}.", path(), scan.end());
      return QuarantinedSegments.tryToCopyTorn(disk, segment)
          ? Map.of()
          : SetAsideTail.byLane(Stream.concat(scan.records().stream(), rest.stream()).toList());
    }
  }

  /**
   * Nobody can say what a damaged record changed, so the disk becomes an older one, which the
   * chunks and replication bring up to date. A copy stays in the folder under another name, and its
   * sound entries are taken back.
   */
  private void setAside(Disk disk) throws IOException {
    LOG.warn(
        "{} is damaged at byte {}. A copy is set aside as *{}, and what it lacks is fetched again.",
        path(),
        scan.end(),
        QuarantinedSegments.SUFFIX);
    SyncedMark synced = SyncedMark.read(disk);
    QuarantinedSegments.copy(disk, segment, synced);
    for (long earlier : JournalSegment.list(disk).headSet(segment)) {
      QuarantinedSegments.move(disk, JournalSegment.path(earlier));
    }
    if (synced.segment() > segment) {
      // It would make the next checkpoint look damaged, if that were torn.
      SyncedMark.START.replace(disk);
    }
  }
}
