package io.tidemark.lane.store;

import io.tidemark.host.Disk;
import io.tidemark.host.Worker;
import io.tidemark.lane.LaneEntry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Finds entries on the disk and checks them. Its calls block, and come from one thread at a time.
 */
final class ColdReader {
  private static final int INDEXES_KEPT = 2;

  /** Sound entries in order, and the header of the damaged one that ended them, or null. */
  record Found(List<LaneEntry> entries, RecordHeader damaged) {}

  /** A read that has not yet been done, and about how much it will give at most. */
  record Plan(long mostBytes, Worker.Job<Found> job) {}

  private final Disk disk;
  private final Map<Long, List<RecordHeader>> indexes = new LinkedHashMap<>();

  private IdleSegment lastIdle;

  ColdReader(Disk disk) {
    this.disk = disk;
  }

  /** The headers from {@code after + 1} on, as far as they are listed. It does not block. */
  static List<RecordHeader> listed(
      LaneIndex lane, long after, long upTo, int maxBytes, Predicate<RecordHeader> wanted) {
    List<RecordHeader> headers = new ArrayList<>();
    long bytes = 0;
    for (long number = after + 1; number <= upTo && bytes <= maxBytes; number++) {
      RecordHeader header = lane.floor(number);
      if (header.number() != number || !wanted.test(header)) {
        break;
      }
      headers.add(header);
      bytes += header.lengthBytes();
    }
    return headers;
  }

  /** Returns, without blocking, a job that reads from {@code after + 1} on within one segment. */
  Plan plan(LaneIndex lane, long after, long upTo, int maxBytes, Predicate<RecordHeader> onDisk) {
    RecordHeader run = lane.floor(after + 1);
    List<RecordHeader> listed =
        listed(lane, after, upTo, maxBytes, h -> h.segment() == run.segment() && onDisk.test(h));
    if (!listed.isEmpty()) {
      return new Plan(
          listed.stream().mapToLong(RecordHeader::lengthBytes).sum(), () -> read(listed));
    }
    long end = Math.min(upTo, lane.endOfRun(run));
    return new Plan(maxBytes, () -> read(lookUp(run, after, end, maxBytes)));
  }

  /** Finds unlisted entries in their segment's summary. */
  private List<RecordHeader> lookUp(RecordHeader run, long after, long upTo, int maxBytes)
      throws IOException {
    TreeMap<Long, RecordHeader> byNumber = new TreeMap<>();
    for (RecordHeader header : index(run.segment())) {
      if (header.type() == RecordHeader.Type.ENTRY
          && header.lane() == run.lane()
          && header.term() == run.term()
          && header.number() > after
          && header.number() <= upTo) {
        byNumber.put(header.number(), header);
      }
    }
    List<RecordHeader> headers = new ArrayList<>();
    long bytes = 0;
    for (long number = after + 1; byNumber.containsKey(number) && bytes <= maxBytes; number++) {
      headers.add(byNumber.get(number));
      bytes += byNumber.get(number).lengthBytes();
    }
    return headers;
  }

  /** The headers must all be of one segment. */
  Found read(List<RecordHeader> headers) throws IOException {
    if (headers.isEmpty()) {
      return new Found(List.of(), null);
    }
    long number = headers.get(0).segment();
    if (!isIdle(number)) {
      try (JournalSegment segment = new JournalSegment(disk, number)) {
        Found found = read(headers, segment::read);
        // Beside a running node, the segment may have been packed meanwhile.
        if (found.damaged() == null || !isIdle(number)) {
          return found;
        }
      }
    }
    IdleSegment packed = idle(number);
    return packed == null ? new Found(List.of(), null) : read(headers, packed::read);
  }

  private interface Bodies {
    /** Null if it is damaged. */
    byte[] of(RecordHeader header) throws IOException;
  }

  private static Found read(List<RecordHeader> headers, Bodies bodies) throws IOException {
    List<LaneEntry> entries = new ArrayList<>();
    for (RecordHeader header : headers) {
      byte[] body = bodies.of(header);
      if (body == null) {
        return new Found(entries, header);
      }
      entries.add(new LaneEntry(body));
    }
    return new Found(entries, null);
  }

  private boolean isIdle(long number) throws IOException {
    return disk.exists(IdleSegment.path(number));
  }

  /** Null if it is damaged. */
  private IdleSegment idle(long number) throws IOException {
    if (lastIdle == null || lastIdle.number() != number) {
      lastIdle = IdleSegment.read(disk, number);
    }
    return lastIdle;
  }

  private List<RecordHeader> index(long number) throws IOException {
    List<RecordHeader> index = indexes.remove(number);
    if (index == null) {
      index = SegmentSummary.index(disk, number);
    }
    if (index == null && !isIdle(number)) {
      index = SegmentSummary.repairedIndex(disk, number);
      if (index != null || !isIdle(number)) {
        return Objects.requireNonNullElse(index, List.of());
      }
    }
    if (index == null) {
      IdleSegment packed = idle(number);
      return packed == null ? List.of() : packed.index();
    }
    indexes.put(number, index);
    if (indexes.size() > INDEXES_KEPT) {
      indexes.remove(indexes.keySet().iterator().next());
    }
    return index;
  }
}
