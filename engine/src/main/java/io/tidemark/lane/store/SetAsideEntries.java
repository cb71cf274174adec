package io.tidemark.lane.store;

import io.tidemark.host.Disk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Reads single entries from the segments that were set aside, or else from the {@link
 * UnconfirmedEntries}. It blocks, and has one thread.
 */
final class SetAsideEntries {
  private record Key(int lane, long term, long number) {}

  private final Disk disk;

  /** By path. A file is scanned when it is first needed, and never changes. */
  private final Map<String, Map<Key, RecordHeader>> headers = new HashMap<>();

  SetAsideEntries(Disk disk) {
    this.disk = disk;
  }

  /** That term's entries after that one, until they pass {@code maxBytes} or one is not sound. */
  List<byte[]> read(int lane, long after, TermEnd end, int maxBytes) throws IOException {
    List<String> paths = QuarantinedSegments.allPaths(disk);
    headers.keySet().retainAll(paths);
    for (String path : paths) {
      if (!headers.containsKey(path)) {
        headers.put(path, scan(path));
      }
      List<byte[]> entries = new ArrayList<>();
      Map<Key, RecordHeader> known = headers.getOrDefault(path, Map.of());
      try (JournalSegment segment = QuarantinedSegments.open(disk, path)) {
        for (long next = after + 1, bytes = 0; next <= end.number() && bytes <= maxBytes; next++) {
          RecordHeader header = known.get(new Key(lane, end.term(), next));
          Optional<byte[]> body = header == null ? Optional.empty() : segment.body(header);
          if (body.isEmpty()) {
            break;
          }
          entries.add(body.get());
          bytes += body.get().length;
        }
      }
      if (!entries.isEmpty()) {
        return entries;
      }
    }
    return UnconfirmedEntries.read(disk, lane, after, end, maxBytes);
  }

  private Map<Key, RecordHeader> scan(String path) throws IOException {
    Map<Key, RecordHeader> found = new HashMap<>();
    try (JournalSegment segment = QuarantinedSegments.open(disk, path)) {
      for (JournalRecord record : segment.readPastAllDamage(0)) {
        RecordHeader header = record.header();
        if (record.isSoundEntry()) {
          found.put(new Key(header.lane(), header.term(), header.number()), header);
        }
      }
    }
    return found;
  }
}
