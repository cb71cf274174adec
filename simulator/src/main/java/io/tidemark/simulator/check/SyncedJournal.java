package io.tidemark.simulator.check;

import io.tidemark.lane.LaneEntry;
import io.tidemark.lane.store.JournalReader;
import io.tidemark.testkit.world.SimulatedDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;

/**
 * Finds packed entries in what one disk has synced of its journal. A closed segment without events
 * is compressed, so a search for an entry's bytes does not find it there. The entry is instead read
 * back from a copy of the synced files, as it would be after a power cut.
 */
final class SyncedJournal {
  /** An entry is usually committed before this many further segments have been written. */
  private static final int RECENT_SEGMENTS = 32;

  private static final String FOLDER = "lanes/";
  private static final String BEFORE_ALL_SEGMENTS = segmentPrefix(0);

  private final SimulatedDisk disk;

  /** An earlier read went through all segments before this one, when they had those versions. */
  private long firstRecent = 1;

  private List<SimulatedDisk.FileVersion> olderVersions = List.of();

  /** The last read of the whole disk, which serves for as long as no synced file changes. */
  private JournalReader whole;

  private List<SimulatedDisk.FileVersion> wholeVersions;

  SyncedJournal(SimulatedDisk disk) {
    this.disk = disk;
  }

  boolean hasPacked(int lane, long number, LaneEntry entry) {
    try {
      return mayBePacked(entry) && has(readWhole(), lane, number, entry);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A quick form of {@link #hasPacked}, which may miss an old entry but never finds more. */
  boolean hasPackedLately(int lane, long number, LaneEntry entry) {
    try {
      return mayBePacked(entry) && has(readRecent(), lane, number, entry);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private boolean mayBePacked(LaneEntry entry) {
    return entry.bytes().length <= LaneEntry.HEADER_BYTES
        && disk.paths().stream().anyMatch(path -> path.endsWith(".idle"));
  }

  private static boolean has(JournalReader reader, int lane, long number, LaneEntry entry)
      throws IOException {
    JournalReader.Cursor cursor = reader.entries(lane, number - 1);
    return cursor.next()
        && cursor.number() == number
        && cursor.entry() != null
        && Arrays.equals(cursor.entry().bytes(), entry.bytes());
  }

  private JournalReader readWhole() throws IOException {
    List<SimulatedDisk.FileVersion> versions = disk.syncedVersions(any -> true);
    if (!versions.equals(wholeVersions)) {
      whole = JournalReader.open(disk.snapshot());
      wholeVersions = versions;
    }
    return whole;
  }

  /**
   * A journal ends at its first broken segment, so the older segments are left out only if they
   * have been read before and none has changed since.
   */
  private JournalReader readRecent() throws IOException {
    if (!olderVersions.equals(disk.syncedVersions(segmentsBefore(firstRecent)))) {
      firstRecent = 1;
    }
    Predicate<String> isOlder = segmentsBefore(firstRecent);
    SimulatedDisk copy = disk.snapshot(path -> path.startsWith(FOLDER) && !isOlder.test(path));
    // This file tells the reader that the older segments were removed on purpose.
    copy.open(segmentPrefix(firstRecent) + ".first").close();
    JournalReader reader = JournalReader.open(copy);
    firstRecent = Math.max(firstRecent, reader.lastSegment() - RECENT_SEGMENTS);
    olderVersions = disk.syncedVersions(segmentsBefore(firstRecent));
    return reader;
  }

  private static Predicate<String> segmentsBefore(long segment) {
    String end = segmentPrefix(segment);
    return path -> path.compareTo(BEFORE_ALL_SEGMENTS) >= 0 && path.compareTo(end) < 0;
  }

  private static String segmentPrefix(long segment) {
    return String.format(Locale.ROOT, "%s%010d", FOLDER, segment);
  }
}
