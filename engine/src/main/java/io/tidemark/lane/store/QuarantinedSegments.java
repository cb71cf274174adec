package io.tidemark.lane.store;

import io.tidemark.host.Disk;
import io.tidemark.host.DiskUnavailableException;
import io.tidemark.lane.LaneEntry;
import io.tidemark.wire.Checksums;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The parts of a journal that a start could not read, and kept as {@code lanes/*.damaged}. They may
 * be the last copy of saved events, so a node never overwrites or deletes them.
 *
 * <p>A segment whose last write only may be damaged is kept as {@code lanes/*.torn}, until the
 * other holders have been asked about it. Its calls block.
 */
public final class QuarantinedSegments {
  static final String SUFFIX = ".damaged";

  private static final String TORN_SUFFIX = ".torn";
  private static final String TEMPORARY_FILE = JournalSegment.FOLDER + "/set-aside.new";
  private static final Pattern SEGMENT = Pattern.compile(".*/(\\d{10})\\.log(\\.\\d+)?\\.\\w+");
  private static final int BUFFER_BYTES = 1 << 16;

  /**
   * An entry that the file at {@code path} shows to have been committed.
   *
   * @param entry empty unless its bytes can still be read there
   */
  public record CommittedEntry(String path, int lane, TermEnd end, Optional<LaneEntry> entry) {}

  /** An entry that the file at {@code path} shows to have been synced. */
  public record SyncedEntry(String path, int lane, TermEnd end) {}

  private QuarantinedSegments() {}

  /** Whether the folder has any such file. */
  public static boolean exists(Disk disk) throws IOException {
    return disk.list(JournalSegment.FOLDER).stream().anyMatch(name -> name.endsWith(SUFFIX));
  }

  static void move(Disk disk, String path) throws IOException {
    disk.rename(path, unusedName(disk, path, SUFFIX));
  }

  /** The copy also gets what the mark knows beyond its records, since the mark will move on. */
  static void copy(Disk disk, long segment, SyncedMark synced) throws IOException {
    WireWriter fromMark = new WireWriter();
    long at;
    try (JournalSegment damaged = new JournalSegment(disk, segment)) {
      List<JournalRecord> records = damaged.readPastAllDamage(0);
      at = damaged.sizeBytes();
      RecordHeader last = records.isEmpty() ? null : records.get(records.size() - 1).header();
      if (last != null && synced.segment() >= segment) {
        at = Math.max(at, last.end());
        for (Map.Entry<Integer, TermEnd> end : endsByMark(disk, records).entrySet()) {
          long offset = at + fromMark.size();
          bare(last, offset, last.batchStart(), RecordHeader.Type.END, end.getKey(), end.getValue())
              .writeTo(fromMark);
        }
        if (synced.isBeyond(segment, last.offset())) {
          // As a write of its own, it shows all before it as synced.
          long offset = at + fromMark.size();
          bare(last, offset, offset, RecordHeader.Type.MARK, 0, new TermEnd(0, 0))
              .writeTo(fromMark);
        }
      }
    }
    copy(disk, segment, SUFFIX, at, fromMark.toBytes());
  }

  /** The mark may lag, as after a kill during a write. It then still speaks for the other lanes. */
  private static Map<Integer, TermEnd> endsByMark(Disk disk, List<JournalRecord> records)
      throws IOException {
    SyncedMark.Ends marked = SyncedMark.readEnds(disk);
    Map<Integer, TermEnd> ends = new TreeMap<>(marked.byLane());
    for (JournalRecord record : records) {
      RecordHeader header = record.header();
      switch (header.type()) {
        case ENTRY, TRUNCATE, SKIP -> {
          if (!marked.place().isBeyond(header.segment(), header.offset())) {
            ends.remove(header.lane());
          }
        }
        default -> {}
      }
    }
    return ends;
  }

  /** A record without a body, for the segment that has {@code last}. */
  private static RecordHeader bare(
      RecordHeader last,
      long offset,
      long batchStart,
      RecordHeader.Type type,
      int lane,
      TermEnd end) {
    int checksum = Checksums.of(JournalRecord.NO_BODY, 0, 0);
    int intoBatch = Math.toIntExact(offset - batchStart);
    return new RecordHeader(
        last.segment(),
        offset,
        last.salt(),
        type,
        lane,
        end.number(),
        end.term(),
        0,
        intoBatch,
        0,
        checksum);
  }

  /** False if the disk has no room for it, or fails otherwise. */
  static boolean tryToCopyTorn(Disk disk, long segment) throws IOException {
    try {
      copy(disk, segment, TORN_SUFFIX, 0, JournalRecord.NO_BODY);
      return true;
    } catch (DiskUnavailableException e) {
      disk.delete(TEMPORARY_FILE);
      return false;
    }
  }

  public static List<String> damagedPaths(Disk disk) throws IOException {
    return paths(disk, SUFFIX);
  }

  static List<String> tornPaths(Disk disk) throws IOException {
    return paths(disk, TORN_SUFFIX);
  }

  private static void copy(Disk disk, long segment, String suffix, long moreAt, byte[] more)
      throws IOException {
    String path = JournalSegment.path(segment);
    for (String earlier : paths(disk, suffix)) {
      if (earlier.startsWith(path) && isCopy(disk, earlier, path)) {
        return;
      }
    }
    try (Disk.File from = disk.open(path);
        Disk.File to = disk.open(TEMPORARY_FILE)) {
      to.truncate(0);
      byte[] buffer = new byte[BUFFER_BYTES];
      for (long at = 0, size = from.sizeBytes(); at < size; at += buffer.length) {
        int length = (int) Math.min(buffer.length, size - at);
        from.read(at, buffer, 0, length);
        to.write(at, buffer, 0, length);
      }
      if (more.length > 0) {
        to.write(moreAt, more, 0, more.length);
      }
      to.sync();
    }
    disk.rename(TEMPORARY_FILE, unusedName(disk, path, suffix));
  }

  /** A start that did not get as far as its checkpoint has made one already. */
  private static boolean isCopy(Disk disk, String copyPath, String path) throws IOException {
    try (Disk.File original = disk.open(path);
        Disk.File copy = disk.open(copyPath)) {
      long size = original.sizeBytes();
      boolean same = copy.sizeBytes() >= size;
      byte[] one = new byte[BUFFER_BYTES];
      byte[] other = new byte[BUFFER_BYTES];
      for (long at = 0; same && at < size; at += BUFFER_BYTES) {
        int length = (int) Math.min(BUFFER_BYTES, size - at);
        original.read(at, one, 0, length);
        copy.read(at, other, 0, length);
        same = Arrays.equals(one, other);
      }
      return same;
    }
  }

  private static String unusedName(Disk disk, String path, String suffix) throws IOException {
    String name = path + suffix;
    for (int copy = 2; disk.exists(name); copy++) {
      name = path + "." + copy + suffix;
    }
    return name;
  }

  /**
   * For each lane and file, the last committed entry whose header can still be read. The lane has
   * lost saved entries unless some holder has these.
   */
  public static List<CommittedEntry> lastCommittedEntries(Disk disk) throws IOException {
    List<CommittedEntry> entries = new ArrayList<>();
    for (String path : paths(disk, SUFFIX)) {
      try (JournalSegment segment = open(disk, path)) {
        for (RecordHeader last : lastCommitted(segment)) {
          entries.add(
              new CommittedEntry(
                  path,
                  last.lane(),
                  new TermEnd(last.number(), last.term()),
                  segment
                      .body(last)
                      .filter(body -> last.type() == RecordHeader.Type.ENTRY)
                      .map(LaneEntry::new)));
        }
      }
    }
    return entries;
  }

  /** The newest of the {@link #lastCommittedEntries} of each lane. It keeps none of their bytes. */
  static Map<Integer, TermEnd> lastCommittedEnds(Disk disk) throws IOException {
    Map<Integer, TermEnd> ends = new TreeMap<>();
    for (String path : paths(disk, SUFFIX)) {
      try (JournalSegment segment = open(disk, path)) {
        for (RecordHeader last : lastCommitted(segment)) {
          ends.merge(
              last.lane(),
              new TermEnd(last.number(), last.term()),
              BinaryOperator.maxBy(SetAsideLog.BY_TERM_AND_NUMBER));
        }
      }
    }
    return ends;
  }

  /**
   * For each lane and file, the last entry that was synced after a fault. It may have had a
   * receipt, though nothing shows that it was committed.
   */
  public static List<SyncedEntry> lastSyncedEntries(Disk disk) throws IOException {
    List<SyncedEntry> entries = new ArrayList<>();
    for (String path : paths(disk, SUFFIX)) {
      try (JournalSegment segment = open(disk, path)) {
        SetAsideTail.byLane(segment.readPastAllDamage(0))
            .forEach(
                (lane, tail) -> {
                  if (tail.wasSynced()) {
                    entries.add(new SyncedEntry(path, lane, tail.end()));
                  }
                });
      }
    }
    return entries;
  }

  /** What the lanes had after that file's first fault. */
  static Map<Integer, SetAsideTail> tails(Disk disk, String path) throws IOException {
    try (JournalSegment segment = open(disk, path)) {
      return SetAsideTail.byLane(segment.readPastAllDamage(0));
    }
  }

  static List<String> allPaths(Disk disk) throws IOException {
    return Stream.concat(paths(disk, SUFFIX).stream(), tornPaths(disk).stream()).toList();
  }

  private static List<String> paths(Disk disk, String suffix) throws IOException {
    return disk.list(JournalSegment.FOLDER).stream()
        .map(name -> JournalSegment.FOLDER + "/" + name)
        .filter(path -> path.endsWith(suffix))
        .filter(SEGMENT.asMatchPredicate())
        .toList();
  }

  static JournalSegment open(Disk disk, String path) throws IOException {
    return new JournalSegment(disk, Long.parseLong(SEGMENT.matcher(path).replaceAll("$1")), path);
  }

  private static Collection<RecordHeader> lastCommitted(JournalSegment segment) throws IOException {
    Map<Integer, RecordHeader> last = new TreeMap<>();
    Map<Integer, TreeMap<Long, RecordHeader>> uncommitted = new HashMap<>();
    // This steps over the bodies, in which an event's bytes may look like a header.
    for (JournalRecord record : segment.readPastAllDamage(0)) {
      RecordHeader header = record.header();
      TreeMap<Long, RecordHeader> tail =
          uncommitted.computeIfAbsent(header.lane(), lane -> new TreeMap<>());
      switch (header.type()) {
        case ENTRY -> {
          tail.tailMap(header.number(), true).clear();
          tail.put(header.number(), header);
        }
        case TRUNCATE -> tail.tailMap(header.number(), false).clear();
        case SKIP -> {
          tail.clear();
          last.put(header.lane(), header);
        }
        default -> {}
      }
      Map<Long, RecordHeader> committed = tail.headMap(header.committed(), true);
      committed.values().forEach(entry -> last.put(entry.lane(), entry));
      committed.clear();
    }
    last.values().removeIf(header -> header.number() == 0);
    return last.values();
  }
}
