package io.tidemark.lane.store;

import io.tidemark.history.Range;
import io.tidemark.history.Ranges;
import io.tidemark.host.Disk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Reads single entries from the segments that were set aside, or else from the {@link
 * UnconfirmedEntries}. It blocks, and has one thread.
 */
final class SetAsideEntries {
  private record Key(int lane, long term, long number) {}

  private final Disk disk;

  /** By path. A file is scanned when it is first needed, and never changes. */
  private final Map<String, Map<Key, RecordHeader>> headers = new HashMap<>();

  private final Map<UnconfirmedEntries.Piece, List<Long>> unconfirmedTerms = new HashMap<>();

  SetAsideEntries(Disk disk) {
    this.disk = disk;
  }

  /** That term's entries after that one, until they pass {@code maxBytes} or one is not sound. */
  List<byte[]> read(int lane, long after, TermEnd end, int maxBytes) throws IOException {
    for (String path : scanSegments()) {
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

  /** For each term, the positions in that range at which {@link #read} should find an entry. */
  Map<Long, Ranges> positionsByTerm(int lane, Range range) throws IOException {
    scanSegments();
    List<Key> keys = new ArrayList<>();
    headers.values().forEach(ofFile -> keys.addAll(ofFile.keySet()));
    List<UnconfirmedEntries.Piece> pieces = UnconfirmedEntries.list(disk);
    unconfirmedTerms.keySet().retainAll(pieces);
    for (UnconfirmedEntries.Piece piece : pieces) {
      if (!unconfirmedTerms.containsKey(piece)) {
        unconfirmedTerms.put(piece, UnconfirmedEntries.terms(disk, piece));
      }
      long number = piece.range().from();
      for (long term : unconfirmedTerms.getOrDefault(piece, List.of())) {
        keys.add(new Key(piece.lane(), term, ++number));
      }
    }
    return keys.stream()
        .filter(key -> key.lane() == lane && range.contains(key.number() - 1))
        .collect(
            Collectors.groupingBy(
                Key::term,
                TreeMap::new,
                Collectors.mapping(
                    key -> Range.at(key.number() - 1),
                    Collectors.collectingAndThen(Collectors.toList(), Ranges::new))));
  }

  /** Returns their paths. */
  private List<String> scanSegments() throws IOException {
    List<String> paths = QuarantinedSegments.allPaths(disk);
    headers.keySet().retainAll(paths);
    for (String path : paths) {
      if (!headers.containsKey(path)) {
        headers.put(path, scan(path));
      }
    }
    return paths;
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
