package io.tidemark.owner.archive;

import io.tidemark.cluster.Settings;
import io.tidemark.host.Disk;
import io.tidemark.time.Micros;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The files of one partition's archive. Each segment covers a fixed stretch of windows, and is a
 * data file with an index of {@link Seal}s. Files stay open until this is closed. For one thread.
 *
 * <p>Segments lie two folders deep, and each folder is named by the time at which it starts. So
 * finding a segment lists a few hundred names at most, however long the history is.
 */
final class ArchiveSegments implements Closeable {
  private static final String INDEX = ".index";
  private static final String DATA = ".data";

  /** With 1 s windows, an outer folder covers 23 days and an inner one two hours. */
  private static final int[] SEGMENTS_PER_FOLDER = {1 << 15, 1 << 7};

  private static final Pattern FOLDER_NAME = Pattern.compile("(-?\\d{1,18})");
  private static final Pattern FILE_NAME = Pattern.compile("(-?\\d{1,18})\\.(index|data)");
  private static final String MARK = "sealed";
  private static final int WINDOWS = 60;
  private static final int MAX_OPEN = 16;

  private final Disk disk;
  private final ArchiveFolder folder;
  private final long window;
  private final long spanMicros;
  private final Map<String, Disk.File> open = new TreeMap<>();

  ArchiveSegments(Disk disk, Settings settings, ArchiveFolder folder) {
    this.disk = disk;
    this.folder = folder;
    this.window = settings.windowMicros();
    this.spanMicros =
        settings.windowMicros() * Math.max(WINDOWS, 10 * Micros.SECOND / settings.windowMicros());
  }

  /** A segment is named by the time at which it starts. */
  long holding(long timeMicros) {
    return Math.floorDiv(timeMicros, spanMicros) * spanMicros;
  }

  long after(long segment) {
    return holding(segment) + spanMicros;
  }

  /** The first segment from this one on that has an index, or null. */
  Long indexedFrom(long segment) throws IOException {
    return has(name(segment, INDEX)) ? Long.valueOf(segment) : search("", 0, segment, true, INDEX);
  }

  /** The last segment before a time that has an index, or null. */
  Long indexedBefore(long timeMicros) throws IOException {
    return search("", 0, timeMicros - 1, false, INDEX);
  }

  /** The first segment that has any file, or null. */
  Long firstMicros() throws IOException {
    return search("", 0, Long.MIN_VALUE, true, "");
  }

  /** The last segment before a time that has any file, or null. */
  Long lastBefore(long timeMicros) throws IOException {
    return search("", 0, timeMicros - 1, false, "");
  }

  /** The nearest segment at or beyond {@code boundMicros}, forward or back, below one folder. */
  private Long search(String below, int level, long boundMicros, boolean forward, String suffix)
      throws IOException {
    boolean files = level == SEGMENTS_PER_FOLDER.length;
    TreeSet<Long> starts = new TreeSet<>();
    for (String name : disk.list(folder() + below)) {
      Matcher match = (files ? FILE_NAME : FOLDER_NAME).matcher(name);
      if (match.matches() && (!files || name.endsWith(suffix))) {
        starts.add(Long.parseLong(match.group(1)));
      }
    }
    for (long start : forward ? starts : starts.descendingSet()) {
      long end = start + (files ? 1 : spanMicros * SEGMENTS_PER_FOLDER[level]);
      if (forward ? end <= boundMicros : start > boundMicros) {
        continue;
      }
      Long found =
          files
              ? Long.valueOf(start)
              : search(below + "/" + start, level + 1, boundMicros, forward, suffix);
      // A file that lies in the wrong folder is none of this archive's.
      if (found != null && (!files || ("/" + name(start, "")).equals(below + "/" + start))) {
        return found;
      }
    }
    return null;
  }

  private String name(long segment, String suffix) {
    StringBuilder name = new StringBuilder();
    for (int segments : SEGMENTS_PER_FOLDER) {
      name.append(Math.floorDiv(segment, spanMicros * segments) * spanMicros * segments)
          .append('/');
    }
    return name.append(segment).append(suffix).toString();
  }

  /** The seal at that place in a file, or null if it is broken. */
  Seal parse(byte[] bytes, int at) {
    Seal seal = at + Seal.BYTES <= bytes.length ? Seal.parse(bytes, at, folder.partition()) : null;
    return seal != null && seal.untilMicros() % window == 0 ? seal : null;
  }

  /** A segment's seals in order, with null in place of any that is broken. */
  List<Seal> seals(long segment) throws IOException {
    if (!has(name(segment, INDEX))) {
      return List.of();
    }
    Disk.File index = index(segment);
    byte[] bytes = new byte[(int) Math.min(index.sizeBytes(), 1 << 20)];
    index.read(0, bytes, 0, bytes.length);
    List<Seal> seals = new ArrayList<>();
    for (int at = 0; at < bytes.length; at += Seal.BYTES) {
      Seal seal = parse(bytes, at);
      boolean belongs = seal != null && holding(seal.untilMicros() - 1) == segment;
      seals.add(belongs ? seal : null);
    }
    return seals;
  }

  Disk.File index(long segment) throws IOException {
    return file(name(segment, INDEX));
  }

  Disk.File data(long segment) throws IOException {
    return file(name(segment, DATA));
  }

  /** The file of the {@link SealedMark}. */
  Disk.File mark() throws IOException {
    return file(MARK);
  }

  boolean hasData(long segment) throws IOException {
    return has(name(segment, DATA));
  }

  boolean hasMark() throws IOException {
    return has(MARK);
  }

  boolean has(String name) throws IOException {
    return open.containsKey(name) || disk.exists(folder() + "/" + name);
  }

  Disk.File file(String name) throws IOException {
    Disk.File file = open.get(name);
    if (file == null) {
      if (open.size() >= MAX_OPEN) {
        close();
      }
      file = disk.open(folder() + "/" + name);
      open.put(name, file);
    }
    return file;
  }

  void rename(String from, String to) throws IOException {
    close();
    disk.rename(folder() + "/" + from, folder() + "/" + to);
  }

  void delete(long segment) throws IOException {
    delete(name(segment, INDEX), name(segment, DATA));
  }

  void deleteMark() throws IOException {
    delete(MARK);
  }

  void delete(String... files) throws IOException {
    close();
    for (String name : files) {
      if (has(name)) {
        disk.delete(folder() + "/" + name);
      }
    }
  }

  String folder() {
    return folder.path();
  }

  @Override
  public void close() throws IOException {
    List<Disk.File> files = List.copyOf(open.values());
    open.clear();
    for (Disk.File file : files) {
      file.close();
    }
  }
}
