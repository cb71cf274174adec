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
final class Recovery {
  private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);
  private static final String SET_ASIDE = ".damaged";

  private Recovery() {}

  static void run(Host host, Replay replay) throws IOException {
    Disk disk = host.disk();
    SyncedMark.forget(disk);
    if (replay.tailScan().damaged()) {
      setAside(host, replay);
    }
    // A killed process leaves writes that can be read but are not yet on the disk.
    for (long number : replay.unsummarized()) {
      try (Segment segment = new Segment(disk, number)) {
        List<Header> headers = segment.scanClosed().headers();
        segment.saveLastBatch(headers);
        summarizeIfThereIsRoom(disk, number, headers);
      }
    }
    try (Segment segment = new Segment(disk, replay.tail())) {
      segment.file().truncate(replay.tailScan().end());
      segment.saveLastBatch(replay.tailScan().headers());
    }
  }

  private static void summarizeIfThereIsRoom(Disk disk, long number, List<Header> headers)
      throws IOException {
    try {
      Summary.write(disk, number, headers);
    } catch (DiskUnavailableException e) {
      LOG.debug("The scrub will write the summary of segment {}: {}", number, e.getMessage());
    }
  }

  /**
   * Without a header nobody can say what is missing, so the disk becomes an older one, which
   * replication brings up to date. What is cut off stays in the folder under another name.
   */
  private static void setAside(Host host, Replay replay) throws IOException {
    Disk disk = host.disk();
    String path = Folder.segment(replay.tail());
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
        SET_ASIDE);
    List<String> names = disk.list(Folder.NAME);
    for (long number : Folder.numbers(names, Folder.SUMMARY).tailSet(replay.tail(), true)) {
      disk.delete(Folder.path(number, Folder.SUMMARY));
    }
    for (long number : Folder.numbers(names, Folder.IDLE).tailSet(replay.tail(), true)) {
      disk.rename(IdleSegment.path(number), IdleSegment.path(number) + SET_ASIDE);
    }
    for (long number : Folder.numbers(names, Folder.SEGMENT).tailSet(replay.tail(), false)) {
      disk.rename(Folder.segment(number), Folder.segment(number) + SET_ASIDE);
    }
    try (Disk.File from = disk.open(path);
        Disk.File to = disk.open(path + SET_ASIDE)) {
      byte[] buffer = new byte[1 << 16];
      for (long at = 0, size = from.size(); at < size; at += buffer.length) {
        int length = (int) Math.min(buffer.length, size - at);
        from.read(at, buffer, 0, length);
        to.write(at, buffer, 0, length);
      }
      to.sync();
    }
  }
}
