package io.tidemark.lane.store;

import io.tidemark.host.Disk;
import io.tidemark.lane.Lane;
import io.tidemark.lane.LaneStart;
import io.tidemark.lane.MissingEntries;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * What one folder has of one lane: the entries that replication put in the journal, and the files
 * that were copied into its gaps. It knows where entries are, and never touches the disk.
 */
final class LaneCopy {
  final LaneIndex index;

  /** By first entry. No file lies wholly inside another, so their last entries ascend too. */
  private final TreeMap<Long, HistoryFile> files = new TreeMap<>();

  private final EntryRanges inFiles = new EntryRanges();

  LaneCopy(LaneIndex index) {
    this.index = index;
  }

  /**
   * The copies of all lanes in a folder. It blocks.
   *
   * @param redundant takes the files that a crash left behind, whose entries are in another
   */
  static TreeMap<Integer, LaneCopy> load(
      Disk disk, Map<Integer, LaneIndex> indexes, Consumer<HistoryFile> redundant)
      throws IOException {
    TreeMap<Integer, LaneCopy> copies = new TreeMap<>();
    indexes.forEach((lane, index) -> copies.put(lane, new LaneCopy(index)));
    List<HistoryFile> files = HistoryFile.list(disk);
    files.sort(
        Comparator.<HistoryFile>comparingLong(file -> file.first().number())
            .thenComparingLong(file -> -file.last().number()));
    for (HistoryFile file : files) {
      LaneCopy copy = copies.computeIfAbsent(file.lane(), lane -> new LaneCopy(new LaneIndex()));
      if (copy.inFiles.contains(file.last().number())) {
        redundant.accept(file);
      } else {
        copy.add(file);
      }
    }
    return copies;
  }

  void add(HistoryFile file) {
    files.put(file.first().number(), file);
    inFiles.add(file.range().after(), file.range().upTo());
  }

  void drop(HistoryFile file) {
    if (!files.remove(file.first().number(), file)) {
      return;
    }
    inFiles.remove(file.range().after(), file.range().upTo());
    // Its neighbours may overlap it.
    Long below = files.lowerKey(file.first().number());
    List.copyOf(files.subMap(below == null ? 0 : below, true, file.last().number(), true).values())
        .forEach(this::add);
  }

  /** From the oldest to the newest. */
  Collection<HistoryFile> files() {
    return files.values();
  }

  /** The caller must not change the set. */
  EntryRanges inFiles() {
    return inFiles;
  }

  long lastInFiles() {
    return files.isEmpty() ? 0 : files.lastEntry().getValue().last().number();
  }

  /** The file with that entry, or null. */
  HistoryFile fileWith(long number) {
    return inFiles.contains(number) ? files.floorEntry(number).getValue() : null;
  }

  /** The first file with an entry after that one, or null. */
  HistoryFile fileAfter(long number) {
    long gapEnd = inFiles.absentUpTo(number);
    return gapEnd == Long.MAX_VALUE ? null : fileWith(gapEnd + 1);
  }

  boolean has(long number) {
    return index.has(number)
        || number > index.removed() && number <= index.committed() && inFiles.contains(number);
  }

  /** The committed entries that were skipped, and have been neither copied nor removed since. */
  EntryRanges gaps() {
    return new EntryRanges().addAll(index.skipped()).removeAll(inFiles);
  }

  /** Up to the last entry, committed or not. */
  EntryRanges entries() {
    return new EntryRanges().add(index.removed(), index.last()).removeAll(gaps());
  }

  EntryBoundary removed() {
    return EntryBoundary.of(index.floor(index.removed()));
  }

  LaneStart start(int lane) {
    long lacking = entries().absentUpTo(0);
    return new LaneStart(
        lane,
        lacking == Long.MAX_VALUE ? Micros.NEVER : boundaryFrom(lacking).reachMicros(),
        index.furthestRemoval().reachMicros());
  }

  /**
   * For an entry in a gap: the nearest boundary at or after it. Its times are at least the gap's.
   */
  EntryBoundary boundaryFrom(long number) {
    EntryBoundary skip = EntryBoundary.of(index.ceiling(number));
    Map.Entry<Long, HistoryFile> file = files.ceilingEntry(number);
    return file != null && file.getKey() < skip.number() ? file.getValue().first() : skip;
  }

  /** The last end of a file or a gap that is before that time; {@link #removed} if none is. */
  EntryBoundary lastBoundaryBefore(long timeMicros) {
    EntryBoundary last = removed();
    for (HistoryFile file : files.values()) {
      if (!file.last().isBefore(timeMicros) || file.last().number() > index.committed()) {
        break;
      }
      last = later(last, file.last());
    }
    for (EntryRange gap : gaps().newestFirst()) {
      if (boundaryFrom(gap.upTo()).isBefore(timeMicros)) {
        return later(last, boundaryFrom(gap.upTo()));
      }
    }
    return last;
  }

  /** The range, with the narrowest times that are known here for the events in it. */
  MissingEntries withTimes(EntryRange missing) {
    HistoryFile before = fileWith(missing.after());
    long fromMicros =
        before != null && before.last().number() == missing.after()
            ? before.last().frontier()
            : index.floor(missing.after()).frontier();
    return new MissingEntries(
        missing.after(), missing.upTo(), fromMicros, boundaryFrom(missing.upTo()).reachMicros());
  }

  /** As {@link Lane#seek}. No other copy has the entries that are {@code lost} either. */
  Lane.Start seek(long timeMicros, EntryRanges lost) {
    long committed = index.committed();
    EntryBoundary start =
        EntryBoundary.of(
            index.lastWhere(
                entry -> entry.reachMicros() < timeMicros && entry.number() <= committed));
    if (!files.isEmpty() && files.firstEntry().getValue().first().reachMicros() < timeMicros) {
      for (HistoryFile file : files.headMap(committed, true).descendingMap().values()) {
        if (file.first().reachMicros() < timeMicros) {
          boolean all = file.last().reachMicros() < timeMicros && file.last().number() <= committed;
          start = later(start, all ? file.last() : file.first());
          break;
        }
      }
    }
    boolean unbroken = gaps().removeAll(lost).absentUpTo(start.number()) == Long.MAX_VALUE;
    return new Lane.Start(start.number(), start.frontier(), start.reachMicros(), unbroken);
  }

  private static EntryBoundary later(EntryBoundary one, EntryBoundary other) {
    return other.number() > one.number() ? other : one;
  }
}
