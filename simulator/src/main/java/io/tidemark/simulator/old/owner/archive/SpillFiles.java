package io.tidemark.simulator.old.owner.archive;

import static java.util.Objects.requireNonNull;

import io.tidemark.host.Disk;
import io.tidemark.host.DiskUnavailableException;
import io.tidemark.wire.Checksums;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Holds the pages that must leave a shard's memory but are not in the archive: those of unfinished
 * windows when memory is short, and those that a new owner reads only for their ids. Large finals
 * wait here too. Each file has a stretch of windows. They are never synced, since no later process
 * reads them. The jobs of one worker write them, and any job may read them.
 */
public final class SpillFiles {
  private static final String FOLDER = "spill";
  private static final int WRITE_BYTES = 900 << 10;

  private final Disk disk;
  private final String prefix;
  private final long spanMicros;
  private final ScratchFile ids;
  private final TreeMap<Long, Disk.File> files = new TreeMap<>();

  /** {@code incarnation} tells this shard's files from any other's. */
  public SpillFiles(Disk disk, InfluenceBounds influence, long incarnation) {
    this.disk = disk;
    this.prefix = "%s/%016x-".formatted(FOLDER, incarnation);
    this.ids = new ScratchFile(disk, prefix + "ids");
    this.spanMicros = Math.max(influence.storePeriodMicros(), influence.rememberedMicros() / 4);
  }

  /** Deletes what an earlier process has left. Call it before any shard is opened. */
  public static void deleteAll(Disk disk) throws IOException {
    for (String name : disk.list(FOLDER)) {
      disk.delete(FOLDER + "/" + name);
    }
  }

  /** The time at which the file of a window starts. Any thread may ask. */
  public long fileOf(long window) {
    return Math.floorDiv(window, spanMicros) * spanMicros;
  }

  /**
   * Writes those of the pages that are only in memory, and returns where each page lies.
   *
   * @throws DiskUnavailableException if the disk would not take them
   */
  public List<PageLocation> write(List<PageView> pages) throws IOException {
    List<PageLocation> locations = new ArrayList<>();
    WireWriter gathered = new WireWriter();
    long start = 0;
    String path = "";
    long offset = 0;
    for (PageView view : pages) {
      if (view.location() != null) {
        locations.add(view.location());
        continue;
      }
      if (gathered.size() == 0
          || gathered.size() >= WRITE_BYTES
          || start != fileOf(view.window())) {
        flush(gathered, start, offset);
        start = fileOf(view.window());
        path = prefix + start;
        offset = forWriting(start).sizeBytes();
      }
      EventPage page = requireNonNull(view.page());
      int checksum = Checksums.of(page.bytes(), 0, page.size());
      locations.add(
          new PageLocation.Spilled(path, offset + gathered.size(), page.size(), checksum));
      gathered.raw(page.bytes(), 0, page.size());
    }
    flush(gathered, start, offset);
    return locations;
  }

  /**
   * Writes the parts that are in memory. They can be read until the window has been stored.
   *
   * @throws DiskUnavailableException if the disk would not take them
   */
  WindowFinals write(WindowFinals finals) throws IOException {
    long start = fileOf(finals.window());
    List<WindowFinals.Part> parts = new ArrayList<>();
    for (WindowFinals.Part part : finals.parts()) {
      byte[] bytes = part.bytes();
      if (bytes == null) {
        parts.add(part);
        continue;
      }
      Disk.File file = forWriting(start);
      long offset = file.sizeBytes();
      file.writeOnce(offset, bytes, 0, bytes.length);
      int checksum = Checksums.of(bytes, 0, bytes.length);
      parts.add(part.at(new PageLocation.Spilled(prefix + start, offset, bytes.length, checksum)));
    }
    return finals.withParts(parts);
  }

  private Disk.File forWriting(long start) throws IOException {
    ArchiveWriter.requireRoom(disk);
    if (!files.containsKey(start)) {
      files.put(start, disk.open(prefix + start));
    }
    return files.get(start);
  }

  private void flush(WireWriter gathered, long start, long offset) throws IOException {
    if (gathered.size() > 0) {
      requireNonNull(files.get(start)).writeOnce(offset, gathered.array(), 0, gathered.size());
      gathered.clear();
    }
  }

  /** The file for the ids that leave the memory. */
  public ScratchFile ids() {
    return ids;
  }

  /** Deletes the files that hold only windows before that one. No job may still be reading them. */
  public void deleteBefore(long window) throws IOException {
    for (Map.Entry<Long, Disk.File> file :
        new TreeMap<>(files.headMap(fileOf(window))).entrySet()) {
      file.getValue().close();
      disk.delete(prefix + file.getKey());
      files.remove(file.getKey());
    }
  }

  static byte[] read(Disk disk, PageLocation.Spilled page) throws IOException {
    try (Disk.File file =
        disk.openExisting(page.path())
            .orElseThrow(() -> new IOException(page.path() + " is gone."))) {
      byte[] bytes = new byte[page.lengthBytes()];
      file.read(page.offset(), bytes, 0, bytes.length);
      return bytes;
    }
  }
}
