package io.tidemark.lane.store;

import io.tidemark.host.Disk;
import io.tidemark.lane.LaneEntry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Pattern;

/**
 * The parts of a journal that a start could not read, and kept as {@code lanes/*.damaged}. They may
 * be the last copy of saved events, so a node never overwrites or deletes them. Its calls block.
 */
public final class QuarantinedSegments {
  static final String SUFFIX = ".damaged";

  private static final String TEMPORARY_FILE = JournalSegment.FOLDER + "/set-aside.new";
  private static final Pattern SEGMENT = Pattern.compile(".*/(\\d{10})\\.log(\\.\\d+)?\\.damaged");
  private static final int BUFFER_BYTES = 1 << 16;

  /**
   * An entry that the file at {@code path} shows to have been committed.
   *
   * @param entry empty unless its bytes can still be read there
   */
  public record CommittedEntry(String path, int lane, TermEnd end, Optional<LaneEntry> entry) {}

  private QuarantinedSegments() {}

  /** Whether the folder has any such file. */
  public static boolean exists(Disk disk) throws IOException {
    return disk.list(JournalSegment.FOLDER).stream().anyMatch(name -> name.endsWith(SUFFIX));
  }

  static void move(Disk disk, String path) throws IOException {
    disk.rename(path, unusedName(disk, path));
  }

  static void copy(Disk disk, String path) throws IOException {
    try (Disk.File from = disk.open(path);
        Disk.File to = disk.open(TEMPORARY_FILE)) {
      to.truncate(0);
      byte[] buffer = new byte[BUFFER_BYTES];
      for (long at = 0, size = from.sizeBytes(); at < size; at += buffer.length) {
        int length = (int) Math.min(buffer.length, size - at);
        from.read(at, buffer, 0, length);
        to.write(at, buffer, 0, length);
      }
      to.sync();
    }
    disk.rename(TEMPORARY_FILE, unusedName(disk, path));
  }

  private static String unusedName(Disk disk, String path) throws IOException {
    String name = path + SUFFIX;
    for (int copy = 2; disk.exists(name); copy++) {
      name = path + "." + copy + SUFFIX;
    }
    return name;
  }

  /**
   * For each lane and file, the last committed entry whose header can still be read. The lane has
   * lost saved entries unless some holder has these.
   */
  public static List<CommittedEntry> lastCommittedEntries(Disk disk) throws IOException {
    List<CommittedEntry> entries = new ArrayList<>();
    for (String path : paths(disk)) {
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

  /** For each file, what the lanes had after its first damaged entry. */
  static List<Map<Integer, SetAsideTail>> tails(Disk disk) throws IOException {
    List<Map<Integer, SetAsideTail>> tails = new ArrayList<>();
    for (String path : paths(disk)) {
      try (JournalSegment segment = open(disk, path)) {
        tails.add(SetAsideTail.byLane(segment.readPastDamagedEntries(0)));
      }
    }
    return tails;
  }

  private static List<String> paths(Disk disk) throws IOException {
    return disk.list(JournalSegment.FOLDER).stream()
        .map(name -> JournalSegment.FOLDER + "/" + name)
        .filter(SEGMENT.asMatchPredicate())
        .toList();
  }

  private static JournalSegment open(Disk disk, String path) throws IOException {
    return new JournalSegment(disk, Long.parseLong(SEGMENT.matcher(path).replaceAll("$1")), path);
  }

  private static Collection<RecordHeader> lastCommitted(JournalSegment segment) throws IOException {
    Map<Integer, RecordHeader> last = new TreeMap<>();
    Map<Integer, TreeMap<Long, RecordHeader>> uncommitted = new HashMap<>();
    segment.findHeader(
        0,
        header -> {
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
          return false;
        });
    last.values().removeIf(header -> header.number() == 0);
    return last.values();
  }
}
