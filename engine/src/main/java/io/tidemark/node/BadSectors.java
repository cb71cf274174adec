package io.tidemark.node;

import io.tidemark.history.Catalog;
import io.tidemark.history.SeriesId;
import io.tidemark.history.SeriesKind;
import io.tidemark.host.Disk;
import io.tidemark.host.DiskUnavailableException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns bad sectors that keep a node from starting into plain damage, which every reader of a data
 * folder copes with. The file is replaced by a copy that has garbage in their place, and is itself
 * kept as {@code *.bad}. One failed start is no proof of a bad sector, so only the next does this.
 * Its calls block.
 */
final class BadSectors {
  private static final Logger LOG = LoggerFactory.getLogger(BadSectors.class);

  private static final String FAILED_START = "mending/due";
  private static final String COPY_SUFFIX = ".mended";
  private static final String ORIGINAL_SUFFIX = ".bad";
  private static final List<String> FOLDERS = List.of("lanes", "members", "progress");

  /** Folders of closed files, and files that no start reads. */
  private static final Pattern SKIPPED =
      Pattern.compile("-?\\d+|.*\\.(bad|mended|new|draft|unreadable)");

  private static final int SECTOR_BYTES = 4 << 10;
  private static final int TRIES = 16;

  private BadSectors() {}

  static void noteFailedStart(Disk disk) throws IOException {
    try {
      disk.open(FAILED_START).close();
    } catch (DiskUnavailableException e) {
      // A disk that takes no file could not take a copy either.
    }
  }

  static void mendIfLastStartFailed(Disk disk) throws IOException {
    if (!disk.exists(FAILED_START)) {
      return;
    }
    List<String> folders = new ArrayList<>(FOLDERS);
    for (SeriesId id : Catalog.list(disk)) {
      if (id.kind() == SeriesKind.LANE) {
        folders.add(id.folder());
      }
    }
    for (String folder : folders) {
      for (String name : disk.list(folder)) {
        String path = folder + "/" + name;
        if (name.endsWith(COPY_SUFFIX)) {
          finishOrDrop(disk, path.substring(0, path.length() - COPY_SUFFIX.length()));
        }
      }
      for (String name : disk.list(folder)) {
        if (!SKIPPED.matcher(name).matches() && tryToCopyIfBad(disk, folder + "/" + name)) {
          replaceByCopy(disk, folder + "/" + name);
        }
      }
    }
    disk.delete(FAILED_START);
  }

  /** The original is moved away only once its copy is complete. */
  private static void finishOrDrop(Disk disk, String path) throws IOException {
    if (disk.exists(path)) {
      disk.delete(path + COPY_SUFFIX);
    } else {
      disk.rename(path + COPY_SUFFIX, path);
    }
  }

  /** Any other trouble with a file is left to the start, which may not need that file. */
  private static boolean tryToCopyIfBad(Disk disk, String path) throws IOException {
    try {
      boolean isBad = hasBadSector(disk, path);
      if (isBad) {
        copy(disk, path);
      }
      return isBad;
    } catch (DiskUnavailableException e) {
      disk.delete(path + COPY_SUFFIX);
      return false;
    }
  }

  private static boolean hasBadSector(Disk disk, String path) throws IOException {
    try (Disk.File file = disk.openExisting(path).orElseThrow()) {
      byte[] sector = new byte[SECTOR_BYTES];
      for (long at = 0, size = file.sizeBytes(); at < size; at += SECTOR_BYTES) {
        if (!tryToRead(file, at, sector, (int) Math.min(SECTOR_BYTES, size - at))) {
          return true;
        }
      }
      return false;
    }
  }

  private static void copy(Disk disk, String path) throws IOException {
    try (Disk.File from = disk.openExisting(path).orElseThrow();
        Disk.File to = disk.open(path + COPY_SUFFIX)) {
      byte[] sector = new byte[SECTOR_BYTES];
      for (long at = 0, size = from.sizeBytes(); at < size; at += SECTOR_BYTES) {
        int length = (int) Math.min(SECTOR_BYTES, size - at);
        if (!tryToRead(from, at, sector, length)) {
          // Zeros would pass for bytes that were never written.
          Arrays.fill(sector, (byte) -1);
        }
        to.write(at, sector, 0, length);
      }
      to.sync();
    }
  }

  private static void replaceByCopy(Disk disk, String path) throws IOException {
    disk.rename(path, path + ORIGINAL_SUFFIX);
    disk.rename(path + COPY_SUFFIX, path);
    LOG.warn(
        "The disk keeps refusing to read part of {}. That part counts as damaged, and the file is kept as *{}.",
        path,
        ORIGINAL_SUFFIX);
  }

  private static boolean tryToRead(Disk.File file, long at, byte[] into, int length)
      throws IOException {
    for (int tried = 0; tried < TRIES; tried++) {
      try {
        file.read(at, into, 0, length);
        return true;
      } catch (DiskUnavailableException e) {
        // Only a read that fails every time counts.
      }
    }
    return false;
  }
}
