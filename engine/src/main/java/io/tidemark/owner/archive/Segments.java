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
 */
final class Segments implements Closeable {
  private static final Pattern NAME = Pattern.compile("(-?\\d{1,18})\\.(index|data)");
  private static final String MARK = "sealed";
  private static final int WINDOWS = 60;
  private static final int MOST_OPEN = 16;

  private final Disk disk;
  private final ArchiveFolder folder;
  private final long window;
  private final long span;
  private final Map<String, Disk.File> open = new TreeMap<>();

  Segments(Disk disk, Settings settings, ArchiveFolder folder) {
    this.disk = disk;
    this.folder = folder;
    this.window = settings.window();
    this.span = settings.window() * Math.max(WINDOWS, 10 * Micros.SECOND / settings.window());
  }

  /** A segment is named by the time at which it starts. */
  long holding(long time) {
    return Math.floorDiv(time, span) * span;
  }

  /** The segments that have an index. */
  TreeSet<Long> indexed() throws IOException {
    return list("index");
  }

  TreeSet<Long> all() throws IOException {
    return list("");
  }

  private TreeSet<Long> list(String suffix) throws IOException {
    TreeSet<Long> segments = new TreeSet<>();
    for (String name : disk.list(folder())) {
      Matcher match = NAME.matcher(name);
      if (name.endsWith(suffix) && match.matches()) {
        segments.add(Long.parseLong(match.group(1)));
      }
    }
    return segments;
  }

  /** A segment's seals in order, with null in place of any that is broken. */
  List<Seal> seals(long segment) throws IOException {
    Disk.File index = index(segment);
    byte[] bytes = new byte[(int) Math.min(index.size(), 1 << 20)];
    index.read(0, bytes, 0, bytes.length);
    List<Seal> seals = new ArrayList<>();
    for (int at = 0; at < bytes.length; at += Seal.BYTES) {
      Seal seal =
          at + Seal.BYTES <= bytes.length ? Seal.parse(bytes, at, folder.partition()) : null;
      boolean belongs =
          seal != null && seal.until() % window == 0 && holding(seal.until() - 1) == segment;
      seals.add(belongs ? seal : null);
    }
    return seals;
  }

  Disk.File index(long segment) throws IOException {
    return file(segment + ".index");
  }

  Disk.File data(long segment) throws IOException {
    return file(segment + ".data");
  }

  /** The file of the {@link SealedMark}. */
  Disk.File mark() throws IOException {
    return file(MARK);
  }

  boolean hasData(long segment) throws IOException {
    return has(segment + ".data");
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
      if (open.size() >= MOST_OPEN) {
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
    delete(segment + ".index", segment + ".data");
  }

  void deleteMark() throws IOException {
    delete(MARK);
  }

  void delete(String... files) throws IOException {
    close();
    List<String> names = disk.list(folder());
    for (String name : files) {
      if (names.contains(name)) {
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
