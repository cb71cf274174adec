package io.tidemark.lane.store;

import io.tidemark.host.Disk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The parts of a journal that a start could not read, and kept as {@code lanes/*.damaged}. They may
 * be the last copy of saved events, so a node never overwrites or deletes them. Its calls block.
 */
public final class QuarantinedSegments {
  static final String SUFFIX = ".damaged";

  private static final String TEMPORARY_FILE = JournalFolder.NAME + "/set-aside.new";
  private static final Pattern SEGMENT = Pattern.compile("(\\d{10})(\\.log(\\.\\d+)?\\.damaged)");
  private static final int BUFFER_BYTES = 1 << 16;

  /** An entry that the file at {@code path} shows to have been committed. */
  public record CommittedEntry(String path, int lane, TermEnd end) {}

  private QuarantinedSegments() {}

  /** Whether the folder has any such file. */
  public static boolean exists(Disk disk) throws IOException {
    return disk.list(JournalFolder.NAME).stream().anyMatch(name -> name.endsWith(SUFFIX));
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
   * For each lane, the last committed entries whose headers can still be read. The lane has lost
   * saved entries unless some holder has these. Months of segments may have been set aside at once,
   * so only the last two of each unbroken row are read. The very last may be nearly empty.
   */
  public static List<CommittedEntry> lastCommittedEntries(Disk disk) throws IOException {
    List<CommittedEntry> entries = new ArrayList<>();
    Set<String> names = new TreeSet<>(disk.list(JournalFolder.NAME));
    for (String name : names) {
      Matcher match = SEGMENT.matcher(name);
      if (match.matches()) {
        long segment = Long.parseLong(match.group(1));
        if (!names.contains(String.format(Locale.ROOT, "%010d%s", segment + 2, match.group(2)))) {
          entries.addAll(scan(disk, JournalFolder.NAME + "/" + name, segment));
        }
      }
    }
    return entries;
  }

  private static List<CommittedEntry> scan(Disk disk, String path, long segment)
      throws IOException {
    Map<Integer, CommittedEntry> last = new TreeMap<>();
    Map<Integer, TreeMap<Long, RecordHeader>> uncommitted = new HashMap<>();
    try (Disk.File file = disk.open(path)) {
      JournalSegment.findHeader(
          file,
          segment,
          0,
          header -> {
            TreeMap<Long, RecordHeader> tail =
                uncommitted.computeIfAbsent(header.lane(), lane -> new TreeMap<>());
            switch (header.type()) {
              case ENTRY -> tail.put(header.number(), header);
              case TRUNCATE -> tail.tailMap(header.number(), false).clear();
              case SKIP -> tail.clear();
              default -> {}
            }
            Map<Long, RecordHeader> committed = tail.headMap(header.committed(), true);
            for (RecordHeader entry : committed.values()) {
              last.put(
                  entry.lane(),
                  new CommittedEntry(
                      path,
                      entry.lane(),
                      new TermEnd(
                          entry.number(), entry.term(), entry.frontier(), entry.reachMicros())));
            }
            committed.clear();
            return false;
          });
    }
    return List.copyOf(last.values());
  }
}
