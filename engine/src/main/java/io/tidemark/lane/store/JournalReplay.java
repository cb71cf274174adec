package io.tidemark.lane.store;

import io.tidemark.host.Disk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;

/** Reads a journal's state from its summaries and its newest segment, and changes nothing. */
final class JournalReplay {
  private final Disk disk;
  private final TreeSet<Long> segments;
  private final TreeSet<Long> summaries;
  private final TreeSet<Long> idle;
  private final long first;
  private final Map<Integer, LaneIndex> lanes = new TreeMap<>();
  private final List<Long> unsummarized = new ArrayList<>();
  private final List<Long> missing = new ArrayList<>();
  private final List<Long> halfDamaged = new ArrayList<>();
  private long tail;
  private JournalSegment.Scan tailScan = new JournalSegment.Scan(List.of(), false);

  JournalReplay(Disk disk) throws IOException {
    this.disk = disk;
    List<String> names = disk.list(JournalFolder.NAME);
    segments = JournalFolder.numbers(names, JournalFolder.SEGMENT);
    summaries = JournalFolder.numbers(names, JournalFolder.SUMMARY);
    idle = JournalFolder.numbers(names, JournalFolder.IDLE);
    first = JournalFolder.first(names);
    long newest = newestWritten();
    tail = first;
    while (tail <= newest && replay(tail, newest)) {
      tail++;
    }
  }

  Map<Integer, LaneIndex> lanes() {
    return lanes;
  }

  long first() {
    return first;
  }

  /** The segment in which the journal goes on. If it is damaged, nothing after that counts. */
  long tail() {
    return tail;
  }

  JournalSegment.Scan tailScan() {
    return tailScan;
  }

  /** Closed segments whose summary is not yet written, or is damaged. */
  List<Long> unsummarized() {
    return unsummarized;
  }

  /** Closed segments of which only the summary is left. */
  List<Long> missing() {
    return missing;
  }

  /** Idle segments of which one copy is damaged. */
  List<Long> halfDamaged() {
    return halfDamaged;
  }

  /** Whether no segment has been packed since the folder was listed, as a running node may do. */
  boolean isCurrent() throws IOException {
    return idle.containsAll(
        JournalFolder.numbers(disk.list(JournalFolder.NAME), JournalFolder.IDLE));
  }

  private long newestWritten() throws IOException {
    long summarized =
        Math.max(summaries.isEmpty() ? 0 : summaries.last(), idle.isEmpty() ? 0 : idle.last());
    for (long number : segments.tailSet(summarized, false).descendingSet()) {
      try (JournalSegment segment = new JournalSegment(disk, number)) {
        if (segment.file().sizeBytes() > 0) {
          return number;
        }
      }
    }
    return summarized;
  }

  /** Returns whether the segment was whole and closed. */
  private boolean replay(long number, long newest) throws IOException {
    if (idle.contains(number)) {
      return replayIdle(number);
    }
    List<RecordHeader> headers = null;
    if (summaries.contains(number)) {
      boolean inFull = number >= newest - 1 || !segments.contains(number);
      headers = inFull ? SegmentSummary.index(disk, number) : SegmentSummary.outline(disk, number);
    }
    if (headers == null) {
      JournalSegment.Scan scan = scan(number, number < newest || summaries.contains(number));
      headers = scan.headers();
      if (!scan.closed()) {
        tailScan = scan;
        apply(headers);
        return false;
      }
      unsummarized.add(number);
    } else if (!segments.contains(number)) {
      missing.add(number);
    }
    apply(headers);
    lanes.values().forEach(lane -> lane.thinBefore(newest - 1));
    return true;
  }

  private boolean replayIdle(long number) throws IOException {
    IdleSegment segment = IdleSegment.read(disk, number);
    if (segment == null) {
      tailScan = new JournalSegment.Scan(List.of(), true);
      return false;
    }
    if (!segment.isWhole()) {
      halfDamaged.add(number);
    }
    apply(segment.outline());
    return true;
  }

  private JournalSegment.Scan scan(long number, boolean wasClosed) throws IOException {
    if (!segments.contains(number)) {
      return new JournalSegment.Scan(List.of(), true);
    }
    try (JournalSegment segment = new JournalSegment(disk, number)) {
      return wasClosed ? segment.scanClosed() : segment.scanOpen();
    }
  }

  private void apply(List<RecordHeader> headers) {
    for (RecordHeader header : headers) {
      if (header.lane() >= 0) {
        lanes.computeIfAbsent(header.lane(), lane -> new LaneIndex()).apply(header);
      }
    }
  }
}
