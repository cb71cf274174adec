package io.tidemark.lane.store;

import io.tidemark.host.Disk;
import java.io.IOException;
import java.util.List;

/** Where a segment has an entry, with its header, so that a test can aim its damage. */
public record EntryPlace(int lane, long number, long from, long until) {
  public static List<EntryPlace> inSegment(Disk disk, long number) throws IOException {
    try (JournalSegment segment = new JournalSegment(disk, number)) {
      return segment.readPastAllDamage(0).stream()
          .map(JournalRecord::header)
          .filter(header -> header.type() == RecordHeader.Type.ENTRY)
          .map(one -> new EntryPlace(one.lane(), one.number(), one.offset(), one.end()))
          .toList();
    }
  }

  public boolean isAmong(List<EntryPlace> entries) {
    return entries.stream().anyMatch(other -> other.lane == lane && other.number == number);
  }
}
