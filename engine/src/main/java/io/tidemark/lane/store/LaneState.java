package io.tidemark.lane.store;

import io.tidemark.history.Boundary;
import io.tidemark.history.Hash;
import io.tidemark.history.SeriesKind;
import io.tidemark.lane.LaneEntry;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * What the journal's records of one lane add up to: the vote, the membership, where terms end, and
 * the newest entries. It is all in memory, and never touches the disk.
 *
 * <pre>
 *   in chunks, or a gap  |  here, committed  |  here, not committed  |
 *                      start             committed                 last
 * </pre>
 */
final class LaneState {
  /** Committed entries, and the boundary before the first of them. */
  record Run(Boundary start, List<StoredEntry> entries) {}

  private final List<StoredEntry> entries = new ArrayList<>();
  private final TreeMap<Long, Long> lastCommittedByTerm = new TreeMap<>();
  private final List<Run> beforeSkips = new ArrayList<>();
  private Boundary start = SeriesKind.LANE.origin();
  private long termsKnownFrom;
  private long committed;
  private long committedBytes;
  private long entryBytes;
  private long uncommittedBytes;
  private long term;
  private int votedFor = -1;
  private byte[] membership = new byte[0];
  private long givenUpBelowTerm;
  private boolean written;

  /**
   * A running node and a replay both make every change through this.
   *
   * @throws MalformedException if no node can have written that record here
   */
  void apply(JournalRecord record) {
    RecordHeader header = record.header();
    require(fits(record));
    written = true;
    switch (header.type()) {
      case ENTRY -> {
        entries.add(
            new StoredEntry(header.number(), header.term(), LaneEntry.of(record.content())));
        entryBytes += header.lengthBytes();
        uncommittedBytes += header.lengthBytes();
      }
      case TRUNCATE -> drop(header.number(), last());
      case SKIP -> {
        WireReader in = new WireReader(record.body());
        skip(SkipPoint.read(in), TermEnd.readNumber(in));
      }
      case VOTE -> {
        term = header.term();
        votedFor = (int) header.number();
      }
      case MEMBERSHIP -> {
        membership = record.body();
        givenUpBelowTerm = header.term();
      }
      case TERM_END -> {
        if (isUnknownOldTerm(new TermEnd(header.number(), header.term()))) {
          lastCommittedByTerm.put(header.term(), header.number());
        }
      }
      case MARK, CHECKPOINT, END, SYNCED_BY_PEER -> {}
    }
    commit(header.committed());
  }

  /** Whether that record can come next. */
  boolean fits(JournalRecord record) {
    long number = record.header().number();
    return switch (record.header().type()) {
      case ENTRY -> number == last() + 1 && !record.isDamaged();
      case TRUNCATE -> committed <= number && number <= last();
      default -> true;
    };
  }

  private static void require(boolean possible) {
    if (!possible) {
      throw new MalformedException("A record does not follow from those before it.");
    }
  }

  /** A skip backwards gives up committed entries, so none of those is passed on to the chunks. */
  void skip(SkipPoint point, long termsKnownFrom) {
    require(termsKnownFrom <= point.number());
    if (point.number() < committed) {
      beforeSkips.clear();
    } else if (committed > 0) {
      beforeSkips.add(committedAfter(start.position()));
    }
    drop(start.position(), last());
    start = point.boundary();
    committed = point.number();
    this.termsKnownFrom = termsKnownFrom;
    lastCommittedByTerm.clear();
    point.terms().forEach(this::noteCommitted);
  }

  void commit(long number) {
    for (long upTo = Math.min(number, last()); committed < upTo; ) {
      committed++;
      committedBytes += entry(committed).sizeBytes();
      uncommittedBytes -= entry(committed).sizeBytes();
      noteCommitted(new TermEnd(committed, entry(committed).term()));
    }
  }

  private void noteCommitted(TermEnd end) {
    lastCommittedByTerm.put(end.term(), end.number());
  }

  /** Whether that is news, and lies before all the terms that this copy knows without a hole. */
  boolean isUnknownOldTerm(TermEnd end) {
    return end.number() < termsKnownFrom
        && end.number() > lastCommittedByTerm.getOrDefault(end.term(), 0L)
        && end.term() < termAt(termsKnownFrom);
  }

  int rememberedTerms() {
    return lastCommittedByTerm.size();
  }

  /** Forgets the terms that end before that entry, but never the newest {@code kept}. */
  void forgetTermsBefore(long number, int kept) {
    while (rememberedTerms() > kept && lastCommittedByTerm.firstEntry().getValue() < number) {
      termsKnownFrom =
          Math.max(termsKnownFrom, lastCommittedByTerm.pollFirstEntry().getValue() + 1);
    }
  }

  /** The last of this copy's entries that another copy's terms show to be committed. */
  long lastCommittedBy(List<TermEnd> ends) {
    Map<Long, Long> theirs = new TreeMap<>();
    ends.forEach(end -> theirs.put(end.term(), end.number()));
    long number = last();
    while (number > committed && theirs.getOrDefault(termAt(number), 0L) < number) {
      number--;
    }
    return number;
  }

  /** That point, with the older terms that only this copy knows of. It is beyond the committed. */
  SkipPoint withOwnTerms(SkipPoint point) {
    TreeMap<Long, Long> all = new TreeMap<>(lastCommittedByTerm);
    point.terms().forEach(end -> all.merge(end.term(), end.number(), Math::max));
    return new SkipPoint(point.boundary(), termEnds(all, point.number()));
  }

  /** Where terms end, up to a committed entry that is not before {@link #termsKnownFrom}. */
  List<TermEnd> termEnds(long upTo) {
    return termEnds(lastCommittedByTerm, upTo);
  }

  private static List<TermEnd> termEnds(NavigableMap<Long, Long> lastByTerm, long upTo) {
    List<TermEnd> ends = new ArrayList<>();
    long reached = 0;
    for (Map.Entry<Long, Long> end : lastByTerm.entrySet()) {
      if (reached < Math.min(upTo, end.getValue())) {
        reached = Math.min(upTo, end.getValue());
        ends.add(new TermEnd(reached, end.getKey()));
      }
    }
    return ends;
  }

  /** For {@code termsKnownFrom() <= number <= last()}. */
  long termAt(long number) {
    if (number > start.position()) {
      return entry(number).term();
    }
    long found = 0;
    for (Map.Entry<Long, Long> end : lastCommittedByTerm.descendingMap().entrySet()) {
      if (end.getValue() < number || number == 0) {
        break;
      }
      found = end.getKey();
    }
    return found;
  }

  /** Whether an entry with that number and term is the one that this copy has, or has skipped. */
  boolean hasTerm(long number, long term) {
    return number >= termsKnownFrom
        ? number <= last() && termAt(number) == term
        : lastCommittedByTerm.getOrDefault(term, 0L) >= number;
  }

  /** For {@code start().position() <= number <= last()}. Only a skip's boundary has a hash. */
  Boundary boundaryAt(long number) {
    if (number == start.position()) {
      return start;
    }
    LaneEntry entry = entry(number).entry();
    return new Boundary(number, entry.frontier(), entry.reachMicros(), Hash.NONE);
  }

  /** The last committed boundary with a reach before that time; {@link #start} if there is none. */
  Boundary lastBoundaryBefore(long timeMicros) {
    long low = start.position();
    for (long high = committed; low < high; ) {
      long middle = (low + high + 1) >>> 1;
      if (entry(middle).entry().reachMicros() < timeMicros) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return boundaryAt(low);
  }

  /** For {@code start().position() < number <= last()}. */
  StoredEntry entry(long number) {
    return entries.get(Math.toIntExact(number - start.position() - 1));
  }

  /** A view, which must not outlive the next change. */
  List<StoredEntry> entries(long after, long upTo) {
    return entries.subList(
        Math.toIntExact(after - start.position()), Math.toIntExact(upTo - start.position()));
  }

  Run committedAfter(long number) {
    return new Run(boundaryAt(number), List.copyOf(entries(number, committed)));
  }

  /** The committed entries that skips have taken out of memory since the last call. */
  List<Run> takeRunsBeforeSkips() {
    List<Run> runs = List.copyOf(beforeSkips);
    beforeSkips.clear();
    return runs;
  }

  /** Forgets the entries up to a committed one, which the chunks have. */
  void evictUpTo(long number) {
    Boundary next = boundaryAt(number);
    drop(start.position(), number);
    start = next;
  }

  private void drop(long after, long upTo) {
    List<StoredEntry> dropped = entries(after, upTo);
    for (StoredEntry entry : dropped) {
      entryBytes -= entry.sizeBytes();
      uncommittedBytes -= entry.number() > committed ? entry.sizeBytes() : 0;
    }
    dropped.clear();
  }

  Boundary start() {
    return start;
  }

  long committed() {
    return committed;
  }

  long last() {
    return start.position() + entries.size();
  }

  /** The size of all entries that have been committed since the start, or replayed by it. */
  long committedBytes() {
    return committedBytes;
  }

  /** The size of the entries that are in memory. */
  long entryBytes() {
    return entryBytes;
  }

  long uncommittedBytes() {
    return uncommittedBytes;
  }

  long termsKnownFrom() {
    return termsKnownFrom;
  }

  long term() {
    return term;
  }

  int votedFor() {
    return votedFor;
  }

  byte[] membership() {
    return membership.clone();
  }

  /** As {@link SetAsideLog#givenUpBelowTerm}. */
  long givenUpBelowTerm() {
    return givenUpBelowTerm;
  }

  /** Whether the journal has any record of this lane. */
  boolean isWritten() {
    return written;
  }
}
