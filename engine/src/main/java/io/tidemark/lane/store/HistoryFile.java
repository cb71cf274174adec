package io.tidemark.lane.store;

import io.tidemark.host.Disk;
import io.tidemark.lane.LaneEntry;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/**
 * Committed entries of one lane that were copied from another node. The file is written once, and
 * its name says all that a start needs. Calls that take a disk block.
 *
 * <pre>
 * history/LANE/FIRST_frontier_reach_LAST_frontier_reach.entries
 * (term:int64  offset:int32  length:int32  checksum:int32)*  body*
 * </pre>
 *
 * An entry's checksum covers the file's name, and the entry's number, term and bytes.
 */
record HistoryFile(int lane, EntryBoundary first, EntryBoundary last) {
  static final int MAX_ENTRIES = 1 << 14;

  private static final String FOLDER = "history";
  private static final int ROW_BYTES = 20;
  private static final String BOUNDARY = "(\\d{12,18})_(-?\\d{1,19})_(-?\\d{1,19})";
  private static final Pattern NAME = Pattern.compile(BOUNDARY + "_" + BOUNDARY + "\\.entries");

  /** All lanes' files. A name that makes no sense is passed over. */
  static List<HistoryFile> list(Disk disk) throws IOException {
    List<HistoryFile> files = new ArrayList<>();
    for (String lane : disk.list(FOLDER)) {
      if (lane.matches("\\d{1,9}")) {
        for (String name : disk.list(FOLDER + "/" + lane)) {
          parse(Integer.parseInt(lane), name).ifPresent(files::add);
        }
      }
    }
    return files;
  }

  /** After a crash the file is there in full, or not at all. */
  static HistoryFile write(Disk disk, int lane, long after, List<StoredEntry> entries)
      throws IOException {
    HistoryFile file =
        new HistoryFile(
            lane,
            EntryBoundary.of(after + 1, entries.get(0).entry()),
            EntryBoundary.of(after + entries.size(), entries.get(entries.size() - 1).entry()));
    int offset = entries.size() * ROW_BYTES;
    WireWriter out = new WireWriter(offset + entries.stream().mapToInt(StoredEntry::length).sum());
    byte[] name = file.nameBytes();
    long number = after;
    for (StoredEntry entry : entries) {
      out.int64(entry.term()).int32(offset).int32(entry.length());
      out.int32(checksum(name, ++number, entry));
      offset += entry.length();
    }
    entries.forEach(entry -> out.raw(entry.entry().bytes()));
    // One name for all of a lane's drafts, so that crashes leave at most one behind.
    String draft = FOLDER + "/" + lane + "/draft";
    try (Disk.File target = disk.open(draft)) {
      target.truncate(0);
      target.writeOnce(0, out.array(), 0, out.size());
      target.sync();
    }
    disk.rename(draft, file.path());
    return file;
  }

  boolean exists(Disk disk) throws IOException {
    return list(disk).contains(this);
  }

  EntryRange range() {
    return new EntryRange(first.number() - 1, last.number());
  }

  String path() {
    return String.format(
        Locale.ROOT,
        "%s/%d/%012d_%d_%d_%012d_%d_%d.entries",
        FOLDER,
        lane,
        first.number(),
        first.frontier(),
        first.reachMicros(),
        last.number(),
        last.frontier(),
        last.reachMicros());
  }

  /**
   * Reads from {@code after + 1} on, until the entries pass {@code maxBytes} or one is damaged. So
   * the list is empty only if the first is damaged.
   */
  List<StoredEntry> read(Disk disk, long after, long upTo, int maxBytes) throws IOException {
    List<StoredEntry> entries = new ArrayList<>();
    byte[] name = nameBytes();
    try (Disk.File file = disk.open(path())) {
      long size = file.sizeBytes();
      long bytes = 0;
      for (long number = after + 1;
          number <= Math.min(upTo, last.number()) && bytes <= maxBytes;
          number++) {
        StoredEntry entry = read(file, size, name, number);
        if (entry == null) {
          break;
        }
        entries.add(entry);
        bytes += entry.length();
      }
    }
    return entries;
  }

  /**
   * Writes the entries that are still sound to files of their own, and leaves this one as it is.
   */
  List<HistoryFile> salvage(Disk disk) throws IOException {
    List<HistoryFile> pieces = new ArrayList<>();
    for (long after = range().after(); after < last.number(); ) {
      List<StoredEntry> sound = read(disk, after, last.number(), Integer.MAX_VALUE);
      if (sound.size() == range().size()) {
        return List.of(this);
      }
      if (!sound.isEmpty()) {
        pieces.add(write(disk, lane, after, sound));
      }
      after += sound.size() + 1;
    }
    return pieces;
  }

  private StoredEntry read(Disk.File file, long sizeBytes, byte[] name, long number)
      throws IOException {
    long rowAt = (number - first.number()) * ROW_BYTES;
    if (rowAt + ROW_BYTES > sizeBytes) {
      return null;
    }
    byte[] row = new byte[ROW_BYTES];
    file.read(rowAt, row, 0, ROW_BYTES);
    WireReader in = new WireReader(row);
    long term = in.int64();
    int offset = in.int32();
    int length = in.int32();
    if (offset < 0 || length < LaneEntry.HEADER_BYTES || length > sizeBytes - offset) {
      return null;
    }
    StoredEntry entry = new StoredEntry(term, new LaneEntry(new byte[length]));
    file.read(offset, entry.entry().bytes(), 0, length);
    return in.int32() == checksum(name, number, entry) ? entry : null;
  }

  private byte[] nameBytes() {
    return path().getBytes(StandardCharsets.US_ASCII);
  }

  private static int checksum(byte[] name, long number, StoredEntry entry) {
    CRC32C crc = new CRC32C();
    crc.update(name);
    crc.update(new WireWriter(16).int64(number).int64(entry.term()).toBytes());
    crc.update(entry.entry().bytes());
    return (int) crc.getValue();
  }

  private static Optional<HistoryFile> parse(int lane, String name) {
    Matcher match = NAME.matcher(name);
    try {
      return Optional.of(match)
          .filter(Matcher::matches)
          .map(parts -> new HistoryFile(lane, boundary(parts, 1), boundary(parts, 4)))
          .filter(file -> file.range().after() >= 0)
          .filter(file -> file.range().size() > 0 && file.range().size() <= MAX_ENTRIES);
    } catch (NumberFormatException e) {
      return Optional.empty();
    }
  }

  private static EntryBoundary boundary(Matcher parts, int group) {
    return new EntryBoundary(
        Long.parseLong(parts.group(group)),
        Long.parseLong(parts.group(group + 1)),
        Long.parseLong(parts.group(group + 2)));
  }
}
