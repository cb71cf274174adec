package io.tidemark.recovery.folder;

import io.tidemark.cluster.Cluster;
import io.tidemark.history.Catalog;
import io.tidemark.history.History;
import io.tidemark.history.SeriesId;
import io.tidemark.history.SeriesKind;
import io.tidemark.history.SuspectFile;
import io.tidemark.host.Disk;
import io.tidemark.host.DiskUnavailableException;
import io.tidemark.lane.store.LaneExtent;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns bad sectors that keep a node from starting into plain damage, which every reader of a data
 * folder copes with. The file is replaced by a copy that has garbage in their place, and is itself
 * kept as {@code *.bad}. One failed start is no proof of a bad sector, so only the next does this.
 * An error that is widespread may pass, and may have struck all holders, so it changes nothing. Its
 * calls block.
 *
 * <p>Of the closed chunks, only those that the failed start could not read are suspected. They are
 * not copied, but set aside as a running node would, so that they are tried again.
 */
public final class BadSectors {
  private static final Logger LOG = LoggerFactory.getLogger(BadSectors.class);

  private static final String NOTES = "mending";
  private static final String FAILED_START = NOTES + "/due";

  /** The name of an empty file, which gives a lane and a position in it. */
  private static final Pattern REFUSED_CHUNK = Pattern.compile("lane-(\\d{1,9})-(\\d{1,18})");

  private static final String COPY_SUFFIX = ".mended";
  private static final String ORIGINAL_SUFFIX = ".bad";
  private static final List<String> FOLDERS = List.of("lanes", "members", "progress");

  /** Folders of closed files, and files that no start reads. */
  private static final Pattern SKIPPED =
      Pattern.compile("-?\\d+|.*\\.(bad|mended|new|draft|unreadable)");

  private static final int SECTOR_BYTES = 4 << 10;
  private static final int TRIES = 16;
  private static final int MAX_FILES = 2;
  private static final int MAX_JOURNAL_SECTORS = 4;

  /** A file, and the offsets of the sectors that the disk has refused. */
  private record BadFile(String path, Set<Long> sectors) {
    /** The journal is not cached, so it may be the only file in which a failing disk shows. */
    boolean isMuchOfTheJournal() {
      return path.startsWith("lanes/") && sectors.size() > MAX_JOURNAL_SECTORS;
    }
  }

  private BadSectors() {}

  /** For a start that the disk has refused. */
  public static void noteFailedStart(Disk disk) throws IOException {
    try {
      disk.open(FAILED_START).close();
    } catch (DiskUnavailableException e) {
      // A disk that takes no file could not take a copy either.
    }
  }

  /** For a start that has got as far as the history. */
  public static void noteFailedStart(Disk disk, History history) throws IOException {
    try {
      for (int lane : history.numbers(SeriesKind.LANE)) {
        OptionalLong position = history.catalog(SeriesId.lane(lane)).lastRefused();
        if (position.isPresent()) {
          disk.open(NOTES + "/lane-" + lane + "-" + position.getAsLong()).close();
        }
      }
    } catch (DiskUnavailableException e) {
      // The next start that fails tries again.
    }
    noteFailedStart(disk);
  }

  /** For the process that has locked the folder, before it opens any file for good. */
  public static void mendIfLastStartFailed(Disk disk, Cluster cluster) throws IOException {
    // The only copy is left as it is, since it may yet be read.
    if (cluster.replicas() == 1 || !disk.exists(FAILED_START)) {
      return;
    }
    List<BadFile> found = survey(disk);
    List<SuspectFile> chunks = refusedChunks(disk);
    Set<String> refused = new TreeSet<>(found.stream().map(BadFile::path).toList());
    for (SuspectFile chunk : chunks) {
      refused.add(chunk.path());
      // A start ends at its first failure, so that alone does not show how far the error goes.
      for (String path : chunk.neighbours(disk, MAX_FILES)) {
        if (refused.size() <= MAX_FILES && isRefused(disk, path)) {
          refused.add(path);
        }
      }
    }
    if (refused.size() > MAX_FILES || found.stream().anyMatch(BadFile::isMuchOfTheJournal)) {
      LOG.warn(
          "The disk refuses to read too much for a few bad sectors, so nothing is given up: {}. If that lasts, replace the disk.",
          refused);
    } else {
      for (BadFile file : found) {
        if (tryToCopy(disk, file)) {
          replaceByCopy(disk, file.path());
        }
      }
      for (SuspectFile chunk : chunks) {
        setAsideIfSafe(disk, chunk);
      }
    }
    for (String name : disk.list(NOTES)) {
      disk.delete(NOTES + "/" + name);
    }
  }

  /** The noted chunks that the disk still refuses. It ends after more than {@link #MAX_FILES}. */
  private static List<SuspectFile> refusedChunks(Disk disk) throws IOException {
    List<SuspectFile> chunks = new ArrayList<>();
    for (String name : disk.list(NOTES)) {
      Matcher note = REFUSED_CHUNK.matcher(name);
      if (note.matches() && chunks.size() <= MAX_FILES) {
        SeriesId lane = SeriesId.lane(Integer.parseInt(note.group(1)));
        Optional<SuspectFile> chunk = SuspectFile.at(disk, lane, Long.parseLong(note.group(2)));
        if (chunk.isPresent()
            && !chunks.contains(chunk.get())
            && isRefused(disk, chunk.get().path())) {
          chunks.add(chunk.get());
        }
      }
    }
    return chunks;
  }

  /** Whether every try to read a file fails, be it in opening it. */
  private static boolean isRefused(Disk disk, String path) throws IOException {
    byte[] sector = new byte[SECTOR_BYTES];
    for (int tried = 0; tried < TRIES; tried++) {
      try (Disk.File file = disk.openExisting(path).orElseThrow()) {
        for (long at = 0, size = file.sizeBytes(); at < size; at += SECTOR_BYTES) {
          if (!tryToRead(file, at, sector, (int) Math.min(SECTOR_BYTES, size - at))) {
            return true;
          }
        }
        return false;
      } catch (DiskUnavailableException e) {
        // Only a failure every time counts.
      }
    }
    return true;
  }

  private static void setAsideIfSafe(Disk disk, SuspectFile chunk) throws IOException {
    if (LaneExtent.isKnownToReach(disk, chunk.series().number(), chunk.range().until())) {
      chunk.setAside(disk);
      LOG.warn(
          "The disk keeps refusing to read {}. It is set aside, and its entries are fetched again.",
          chunk.path());
    } else {
      LOG.warn(
          "The disk keeps refusing to read {}, and nothing else shows how far that lane has got, so it is not given up. If that lasts, replace the disk.",
          chunk.path());
    }
  }

  /** It ends once it has found more than {@link #MAX_FILES}. */
  private static List<BadFile> survey(Disk disk) throws IOException {
    List<String> folders = new ArrayList<>(FOLDERS);
    for (SeriesId id : Catalog.list(disk)) {
      if (id.kind() == SeriesKind.LANE) {
        folders.add(id.folder());
      }
    }
    List<BadFile> found = new ArrayList<>();
    for (String folder : folders) {
      for (String name : disk.list(folder)) {
        String path = folder + "/" + name;
        if (name.endsWith(COPY_SUFFIX)) {
          finishOrDrop(disk, path.substring(0, path.length() - COPY_SUFFIX.length()));
        }
      }
      for (String name : disk.list(folder)) {
        if (found.size() <= MAX_FILES && !SKIPPED.matcher(name).matches()) {
          examine(disk, folder + "/" + name).ifPresent(found::add);
        }
      }
    }
    return found;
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
  private static Optional<BadFile> examine(Disk disk, String path) throws IOException {
    BadFile bad = new BadFile(path, new HashSet<>());
    try (Disk.File file = disk.openExisting(path).orElseThrow()) {
      byte[] sector = new byte[SECTOR_BYTES];
      long size = file.sizeBytes();
      for (long at = 0; at < size && !bad.isMuchOfTheJournal(); at += SECTOR_BYTES) {
        if (!tryToRead(file, at, sector, (int) Math.min(SECTOR_BYTES, size - at))) {
          bad.sectors().add(at);
        }
      }
    } catch (DiskUnavailableException e) {
      return Optional.empty();
    }
    return bad.sectors().isEmpty() ? Optional.empty() : Optional.of(bad);
  }

  private static boolean tryToCopy(Disk disk, BadFile bad) throws IOException {
    try {
      copy(disk, bad);
      return true;
    } catch (DiskUnavailableException e) {
      disk.delete(bad.path() + COPY_SUFFIX);
      return false;
    }
  }

  /** It fails if a sector that could be read a moment ago is refused now. */
  private static void copy(Disk disk, BadFile bad) throws IOException {
    try (Disk.File from = disk.openExisting(bad.path()).orElseThrow();
        Disk.File to = disk.open(bad.path() + COPY_SUFFIX)) {
      byte[] sector = new byte[SECTOR_BYTES];
      for (long at = 0, size = from.sizeBytes(); at < size; at += SECTOR_BYTES) {
        int length = (int) Math.min(SECTOR_BYTES, size - at);
        if (!bad.sectors().contains(at)) {
          from.read(at, sector, 0, length);
        } else if (!tryToRead(from, at, sector, length)) {
          // Zeros would pass for bytes that were never written.
          Arrays.fill(sector, (byte) -1);
        }
        to.write(at, sector, 0, length);
      }
      to.sync();
    }
  }

  private static void replaceByCopy(Disk disk, String path) throws IOException {
    String original = path + ORIGINAL_SUFFIX;
    for (int number = 2; disk.exists(original); number++) {
      original = path + "." + number + ORIGINAL_SUFFIX;
    }
    disk.rename(path, original);
    disk.rename(path + COPY_SUFFIX, path);
    LOG.warn(
        "The disk keeps refusing to read part of {}. That part counts as damaged, and the file is kept as {}.",
        path,
        original);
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
