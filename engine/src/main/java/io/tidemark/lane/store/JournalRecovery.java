package io.tidemark.lane.store;

import io.tidemark.host.Disk;
import io.tidemark.host.DiskUnavailableException;
import io.tidemark.host.Host;
import java.io.IOException;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a replayed folder fit to be written again. It runs while the node opens, and blocks. Unless
 * the folder is damaged it takes no room, so a node can start on a full disk.
 */
final class JournalRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(JournalRecovery.class);

  private JournalRecovery() {}

  static void run(Host host, JournalReplay replay) throws IOException {
    Disk disk = host.disk();
    // Without the mark, a log of which nothing can be read would pass for one torn write.
    if (replay.tailScan().damaged()
        || SyncedMark.read(disk).isBeyond(replay.tail(), replay.tailScan().end())) {
      setAside(host, replay);
      SyncedMark.forget(disk);
    }
    // A killed process leaves writes that can be read but are not yet on the disk.
    for (long number : replay.unsummarized()) {
      try (JournalSegment segment = new JournalSegment(disk, number)) {
        List<RecordHeader> headers = segment.scanClosed().headers();
        segment.saveLastBatch(headers);
        summarizeIfThereIsRoom(disk, number, headers);
      }
    }
    try (JournalSegment segment = new JournalSegment(disk, replay.tail())) {
      segment.file().truncate(replay.tailScan().end());
      segment.saveLastBatch(replay.tailScan().headers());
    }
  }

  private static void summarizeIfThereIsRoom(Disk disk, long number, List<RecordHeader> headers)
      throws IOException {
    try {
      SegmentSummary.write(disk, number, headers);
    } catch (DiskUnavailableException e) {
      LOG.debug("The scrub will write the summary of segment {}: {}", number, e.getMessage());
    }
  }

  /**
   * Without a header nobody can say what is missing, so the disk becomes an older one, which
   * replication brings up to date. What is cut off stays in the folder under another name.
   */
  private static void setAside(Host host, JournalReplay replay) throws IOException {
    Disk disk = host.disk();
    String path = JournalFolder.segment(replay.tail());
    long end = replay.tailScan().end();
    if (host.layout().cluster().replicas() == 1) {
      throw new UnusableFolderException(
          "%s is damaged at byte %d, and no other node has a copy. Restore the data folder from a backup."
              .formatted(path, end));
    }
    LOG.warn(
        "{} is damaged at byte {}. All after that is set aside as *{}, and fetched again.",
        path,
        end,
        QuarantinedSegments.SUFFIX);
    // This goes first: once the later segments are gone, the damage may look like a torn write.
    QuarantinedSegments.copy(disk, path);
    List<String> names = disk.list(JournalFolder.NAME);
    for (long number :
        JournalFolder.numbers(names, JournalFolder.SUMMARY).tailSet(replay.tail(), true)) {
      disk.delete(JournalFolder.path(number, JournalFolder.SUMMARY));
    }
    for (long number :
        JournalFolder.numbers(names, JournalFolder.IDLE).tailSet(replay.tail(), true)) {
      QuarantinedSegments.move(disk, IdleSegment.path(number));
    }
    for (long number :
        JournalFolder.numbers(names, JournalFolder.SEGMENT).tailSet(replay.tail(), false)) {
      QuarantinedSegments.move(disk, JournalFolder.segment(number));
    }
  }
}
