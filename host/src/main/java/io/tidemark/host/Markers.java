package io.tidemark.host;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tidemark.wire.Checksums;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * Saves facts on a disk without a free block. A marker is a path in the data folder, and usually an
 * empty file. A full XFS makes no file, and gives none a new name, but it still overwrites blocks.
 * So a marker that can't be a file is a line in {@link #RESERVE}, which was written while there was
 * room. File systems that copy on write need the first way. All calls block, and may be repeated.
 *
 * <p>A line has 64 bytes: the path's CRC32C in eight hexadecimal digits, the path, spaces, and a
 * newline. Any other line is free.
 */
public final class Markers {
  public static final String RESERVE = "lanes/markers";

  private static final int LINES = 512;
  private static final int LINE_BYTES = 64;
  private static final int CHECKSUM_BYTES = 8;
  private static final int MAX_PATH_BYTES = LINE_BYTES - CHECKSUM_BYTES - 1;
  private static final String FREE = "";

  private Markers() {}

  /** Writes what {@link #RESERVE} lacks of its size. */
  public static synchronized void reserveRoom(Disk disk) throws IOException {
    try (Disk.File file = disk.open(RESERVE)) {
      long sizeBytes = file.sizeBytes();
      if (sizeBytes < LINES * LINE_BYTES) {
        byte[] all = line(FREE).repeat(LINES).getBytes(ISO_8859_1);
        file.write(sizeBytes, all, (int) sizeBytes, all.length - (int) sizeBytes);
        file.sync();
      }
    }
  }

  /**
   * Writes all of {@link #RESERVE}, and changes no byte that it has. A copy of the folder may share
   * its blocks, and the next write over each then needs a free one.
   */
  public static synchronized void renewRoom(Disk disk) throws IOException {
    reserveRoom(disk);
    try (Disk.File file = disk.open(RESERVE)) {
      byte[] all = new byte[LINES * LINE_BYTES];
      file.read(0, all, 0, all.length);
      file.write(0, all, 0, all.length);
      file.sync();
    }
  }

  /** The marker is durable when this returns. */
  public static void add(Disk disk, String path) throws IOException {
    if (path.length() > MAX_PATH_BYTES) {
      throw new IllegalArgumentException("The path of a marker is too long: " + path);
    }
    try {
      disk.open(path).close();
    } catch (DiskUnavailableException e) {
      // A line of an earlier try is written again, since that may not have been synced.
      if (!replace(disk, path, path) && !replace(disk, FREE, path)) {
        throw e;
      }
    }
  }

  public static void remove(Disk disk, String path) throws IOException {
    disk.delete(path);
    replace(disk, path, FREE);
  }

  /** The names of a folder's files and markers, sorted. */
  public static Set<String> list(Disk disk, String folder) throws IOException {
    Set<String> names = new TreeSet<>(disk.list(folder));
    for (String path : reserved(disk)) {
      if (path.startsWith(folder + "/")) {
        names.add(path.substring(folder.length() + 1));
      }
    }
    return names;
  }

  /** Whether that marker was added while it could not be a file. */
  public static boolean isInReserve(Disk disk, String path) throws IOException {
    return reserved(disk).contains(path);
  }

  /** Returns whether any line had the old path. */
  private static synchronized boolean replace(Disk disk, String old, String path)
      throws IOException {
    int index = reserved(disk).indexOf(old);
    if (index >= 0) {
      try (Disk.File file = disk.open(RESERVE)) {
        file.write((long) index * LINE_BYTES, line(path).getBytes(ISO_8859_1), 0, LINE_BYTES);
        file.sync();
      }
    }
    return index >= 0;
  }

  /** The path in each line. */
  private static List<String> reserved(Disk disk) throws IOException {
    Optional<Disk.File> found = disk.openExisting(RESERVE);
    if (found.isEmpty()) {
      return List.of();
    }
    try (Disk.File file = found.get()) {
      byte[] all = new byte[(int) Math.min(file.sizeBytes(), LINES * LINE_BYTES)];
      file.read(0, all, 0, all.length);
      List<String> paths = new ArrayList<>();
      for (int at = 0; at + LINE_BYTES <= all.length; at += LINE_BYTES) {
        String line = new String(all, at, LINE_BYTES, ISO_8859_1);
        String path = line.substring(CHECKSUM_BYTES, LINE_BYTES - 1).strip();
        paths.add(path.isEmpty() || line.equals(line(path)) ? path : FREE);
      }
      return paths;
    }
  }

  private static String line(String path) {
    int checksum = Checksums.of(path.getBytes(ISO_8859_1), 0, path.length());
    String padding = " ".repeat(MAX_PATH_BYTES - path.length());
    return HexFormat.of().toHexDigits(checksum) + path + padding + "\n";
  }
}
