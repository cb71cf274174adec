package io.tidemark.lane.store;

import java.util.ArrayList;
import java.util.List;

/** The entries that have arrived for the next {@link HistoryFile}s, from the oldest on. */
final class HistoryFileBuilder {
  final EntryRange range;
  final boolean throttled;
  final List<StoredEntry> entries = new ArrayList<>();
  private long bytes;

  HistoryFileBuilder(EntryRange range, boolean throttled) {
    this.range = range;
    this.throttled = throttled;
  }

  /** What has yet to arrive. */
  EntryRange rest() {
    return new EntryRange(range.after() + entries.size(), range.upTo());
  }

  long bytes() {
    return bytes;
  }

  /** What has arrived, newest first, in drafts that each end once they have {@code fileBytes}. */
  List<HistoryFileBuilder> split(long fileBytes) {
    List<HistoryFileBuilder> files = new ArrayList<>();
    for (int i = 0; i < entries.size(); i++) {
      if (files.isEmpty() || files.get(0).bytes >= fileBytes) {
        files.add(
            0, new HistoryFileBuilder(new EntryRange(range.after() + i, range.upTo()), throttled));
      }
      files.get(0).entries.add(entries.get(i));
      files.get(0).bytes += entries.get(i).length();
    }
    return files;
  }

  /**
   * Adds the next entry, unless it contradicts the one before it or what the copy knows.
   *
   * @param limit the nearest known entry at or after this one
   */
  boolean add(StoredEntry next, EntryBoundary limit) {
    EntryBoundary own = EntryBoundary.of(rest().after() + 1, next.entry());
    boolean fits =
        (entries.isEmpty() || next.mayFollow(entries.get(entries.size() - 1)))
            && (own.number() == limit.number()
                ? own.equals(limit)
                : own.frontier() <= limit.frontier() && own.reachMicros() <= limit.reachMicros());
    if (fits) {
      entries.add(next);
      bytes += next.length();
    }
    return fits;
  }
}
