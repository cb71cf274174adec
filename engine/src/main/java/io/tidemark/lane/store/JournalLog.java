package io.tidemark.lane.store;

import io.tidemark.cluster.Layout;
import io.tidemark.host.Host;
import io.tidemark.lane.Lane;
import io.tidemark.lane.LaneEntry;
import io.tidemark.lane.MissingEntries;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/** One lane's view of the journal. Every change is a record, applied just as a replay would. */
final class JournalLog implements LaneLog {
  /** What all of a journal's lanes have in common. */
  record Shared(
      Host host,
      HistoryFiles files,
      JournalAppender appender,
      EntryCache cache,
      ReadBatcher reading,
      ColdReader cold,
      Consumer<RecordHeader> onDamage,
      LongConsumer onHeadersLost,
      BooleanSupplier stalled,
      List<QuarantinedSegments.CommittedEntry> setAside,
      IntFunction<List<MissingEntries>> lost) {}

  private static final int MAX_TERM_ENDS = 128;

  private final int lane;
  private final LaneCopy copy;
  private final LaneIndex index;
  private final Shared shared;
  private long savedMark;
  private int[] holders;

  JournalLog(int lane, LaneCopy copy, Shared shared) {
    this.lane = lane;
    this.copy = copy;
    index = copy.index;
    this.shared = shared;
    savedMark = index.committed();
  }

  @Override
  public long removed() {
    return index.removed();
  }

  @Override
  public long base() {
    return index.unbrokenAfter();
  }

  @Override
  public boolean has(long number) {
    return copy.has(number);
  }

  @Override
  public long last() {
    return index.last();
  }

  @Override
  public long termAt(long number) {
    return floor(number).term();
  }

  @Override
  public long frontierAt(long number) {
    return floor(number).frontier();
  }

  @Override
  public long reachAt(long number) {
    return floor(number).reachMicros();
  }

  @Override
  public void append(long term, LaneEntry entry) {
    RecordHeader header =
        record(
            RecordHeader.Type.ENTRY,
            last() + 1,
            term,
            entry.frontier(),
            entry.reachMicros(),
            entry.bytes());
    shared.cache().put(header, entry, shared.appender().added());
  }

  @Override
  public void truncateAfter(long number) {
    if (number < committed()) {
      copy.files().stream()
          .filter(file -> file.last().number() > number)
          .toList()
          .forEach(shared.files()::delete);
    }
    if (number < last()) {
      EntryRange gap = index.skipped().newestWithin(new EntryRange(0, number));
      // The entry that a copy skipped to is in the gap too, but its header is known.
      boolean inGap = gap != null && gap.upTo() == number && index.floor(number).number() < number;
      recordAt(RecordHeader.Type.TRUNCATE, inGap ? gap.after() : Math.max(number, removed()));
    }
  }

  @Override
  public List<TermEnd> termEnds(long after) {
    List<TermEnd> ends = new ArrayList<>();
    for (long number = after; number < committed(); ) {
      long term = index.ceiling(Math.max(number + 1, removed())).term();
      RecordHeader end =
          index.lastWhere(entry -> entry.term() <= term && entry.number() <= committed());
      boolean isLast = end.term() == termAt(committed());
      number = isLast ? committed() : end.number();
      ends.add(new TermEnd(number, end.term(), end.frontier(), end.reachMicros()));
    }
    // The oldest tell the follower about its own entries, and the newest about other followers'.
    if (ends.size() > MAX_TERM_ENDS) {
      ends.subList(MAX_TERM_ENDS / 2, ends.size() - MAX_TERM_ENDS / 2).clear();
    }
    return ends;
  }

  @Override
  public void skipTo(List<TermEnd> ends) {
    for (TermEnd end : ends) {
      RecordHeader own =
          index.lastWhere(entry -> entry.term() <= end.term() && entry.number() <= end.number());
      if (own.term() == end.term()) {
        committed(own.number());
      }
      if (end.number() > committed()) {
        // Also when there is nothing to drop: it tells a replay where the gap starts.
        recordAt(RecordHeader.Type.TRUNCATE, committed());
        record(
            RecordHeader.Type.SKIP,
            end.number(),
            end.term(),
            end.frontier(),
            end.reachMicros(),
            JournalAppender.NO_BODY);
      }
    }
  }

  @Override
  public Optional<TermEnd> committedInSetAsideData() {
    return shared.setAside().stream()
        .filter(entry -> entry.lane() == lane)
        .map(QuarantinedSegments.CommittedEntry::end)
        .max(Comparator.comparingLong(TermEnd::term).thenComparingLong(TermEnd::number));
  }

  @Override
  public byte[] state() {
    return index.state();
  }

  @Override
  public void saveState(byte[] state) {
    SavedLaneState.cut(
        state,
        (length, offset, firstHalf, secondHalf) ->
            record(
                RecordHeader.Type.STATE,
                length,
                offset,
                firstHalf,
                secondHalf,
                JournalAppender.NO_BODY));
  }

  @Override
  public void heldBy(int[] nodes) {
    holders = nodes.clone();
  }

  @Override
  public long term() {
    return index.term();
  }

  @Override
  public int votedFor() {
    return index.votedFor();
  }

  @Override
  public void vote(long term, int votedFor) {
    record(RecordHeader.Type.VOTE, votedFor, term, 0, 0, JournalAppender.NO_BODY);
  }

  @Override
  public long committed() {
    return index.committed();
  }

  @Override
  public void committed(long number) {
    index.commit(number);
  }

  @Override
  public void read(long after, long upTo, int maxBytes, Consumer<List<LaneEntry>> done) {
    if (index.has(after + 1)) {
      readFromJournal(after, upTo, maxBytes, done);
    } else {
      readStored(
          after,
          upTo,
          maxBytes,
          entries -> done.accept(entries.stream().map(StoredEntry::entry).toList()));
    }
  }

  /** As {@link #read}, with each entry's term. */
  void readStored(long after, long upTo, int maxBytes, Consumer<List<StoredEntry>> done) {
    if (index.has(after + 1)) {
      long end = Math.max(after + 1, Math.min(upTo, index.unbrokenUpTo(after)));
      long endTerm = termAt(end);
      readFromJournal(
          after,
          upTo,
          maxBytes,
          // The tail may be replaced during the read. If the last entry is the same, all are.
          entries ->
              done.accept(index.hasTerm(end, endTerm) ? withTerms(after, entries) : List.of()));
    } else if (after < upTo && copy.has(after + 1) && !shared.stalled().getAsBoolean()) {
      shared
          .files()
          .read(copy.fileWith(after + 1), after, Math.min(upTo, committed()), maxBytes, done);
    } else {
      done.accept(List.of());
    }
  }

  /** Some may have been removed while they were read. */
  private List<StoredEntry> withTerms(long after, List<LaneEntry> entries) {
    return IntStream.range(0, entries.size())
        .takeWhile(i -> index.has(after + 1 + i))
        .mapToObj(i -> new StoredEntry(termAt(after + 1 + i), entries.get(i)))
        .toList();
  }

  private void readFromJournal(
      long after, long upTo, int maxBytes, Consumer<List<LaneEntry>> done) {
    long end = Math.min(upTo, index.unbrokenUpTo(after));
    if (after >= end) {
      done.accept(List.of());
      return;
    }
    EntryCache cache = shared.cache();
    List<RecordHeader> cached =
        ColdReader.listed(index, after, end, maxBytes, h -> cache.get(h) != null);
    if (cached.isEmpty() && !shared.stalled().getAsBoolean()) {
      readFromDisk(after, end, maxBytes, done);
    } else {
      done.accept(cached.stream().map(cache::get).toList());
    }
  }

  @Override
  public Lane.Start seek(long timeMicros) {
    return copy.seek(timeMicros, EntryRanges.of(lost()));
  }

  @Override
  public List<MissingEntries> lost() {
    return shared.lost().apply(lane);
  }

  LaneCopy copy() {
    return copy;
  }

  /** The nodes that hold the lane now. */
  int[] holders() {
    Layout layout = shared.host().layout();
    return holders != null
        ? holders
        : lane < layout.cluster().size() ? layout.holders(lane) : new int[0];
  }

  boolean isHeldHere() {
    return CopyPolicy.contains(holders(), shared.host().self());
  }

  /** Puts sound bodies in the place of damaged ones, and calls back with whether it could. */
  void rewrite(Map<RecordHeader, byte[]> bodies, Consumer<Boolean> done) {
    shared
        .reading()
        .attempt(
            () -> {
              JournalSegment.rewriteAll(shared.host().disk(), bodies);
              return true;
            },
            done,
            error -> done.accept(false));
  }

  /** Applies {@code keep} to gaps and copied files, which need not wait for a whole segment. */
  void expire(long timeMicros) {
    // Nobody will tell a former holder what became of these, and they would pin their segment.
    if (last() > committed()
        && EntryBoundary.of(floor(last())).isBefore(timeMicros)
        && !isHeldHere()) {
      truncateAfter(committed());
    }
    removeUpTo(copy.lastBoundaryBefore(timeMicros));
  }

  /**
   * Makes a gap of the removed entries, unless all are before {@code timeMicros}. Their times are
   * no longer known, so the gap starts with the lane, and {@code keep} then cuts it to size.
   */
  void undoRemovalUnlessBefore(long timeMicros) {
    if (removed() > 0 && !copy.removed().isBefore(timeMicros)) {
      record(
          RecordHeader.Type.REMOVE,
          0,
          0,
          Micros.BEGINNING,
          Micros.BEGINNING,
          JournalAppender.NO_BODY);
    }
  }

  /** Gives up a committed entry, which may be in a gap, and all before it. */
  void removeUpTo(EntryBoundary entry) {
    if (entry.number() > removed()) {
      // In a gap, the term is that of the next term's end.
      long term =
          index.has(entry.number()) ? termAt(entry.number()) : index.ceiling(entry.number()).term();
      record(
          RecordHeader.Type.REMOVE,
          entry.number(),
          term,
          entry.frontier(),
          entry.reachMicros(),
          JournalAppender.NO_BODY);
    }
    copy.files().stream()
        .takeWhile(file -> file.last().number() <= removed())
        .toList()
        .forEach(shared.files()::delete);
  }

  /** The committed mark rides on every record. This is for a lane that has gone quiet. */
  void saveMark() {
    if (savedMark != committed()) {
      writeMark();
    }
  }

  void writeMark() {
    recordAt(RecordHeader.Type.MARK, last());
  }

  /** The oldest segment with an entry that must outlast {@code timeMicros}. */
  long neededFrom(long timeMicros) {
    long expired =
        index
            .lastWhere(
                entry ->
                    EntryBoundary.of(entry).isBefore(timeMicros) && entry.number() <= committed())
            .number();
    return expired == last() ? Long.MAX_VALUE : index.segmentOf(expired + 1);
  }

  /** Records again whatever would be lost with the segments before this one. */
  void leaveSegmentsBefore(long segment) {
    recordAt(
        RecordHeader.Type.REMOVE, index.lastWhere(entry -> entry.segment() < segment).number());
    vote(term(), votedFor());
    if (state().length > 0) {
      saveState(state());
    }
  }

  private void readFromDisk(long after, long upTo, int maxBytes, Consumer<List<LaneEntry>> done) {
    long segment = index.floor(after + 1).segment();
    ColdReader.Plan plan =
        shared.cold().plan(index, after, upTo, maxBytes, h -> shared.cache().get(h) == null);
    shared
        .reading()
        .read(
            plan.mostBytes(),
            plan.job(),
            found -> {
              if (found.damaged() != null) {
                shared.onDamage().accept(found.damaged());
              } else if (found.entries().isEmpty()) {
                shared.onHeadersLost().accept(segment);
              }
              done.accept(found.entries());
            },
            () -> done.accept(List.of()));
  }

  private RecordHeader floor(long number) {
    if (number < removed() || number > last()) {
      throw new IllegalArgumentException(
          "Lane %d has entries %d to %d, not %d.".formatted(lane, removed(), last(), number));
    }
    return index.floor(number);
  }

  private void recordAt(RecordHeader.Type type, long number) {
    RecordHeader at = floor(number);
    record(type, number, at.term(), at.frontier(), at.reachMicros(), JournalAppender.NO_BODY);
  }

  private RecordHeader record(
      RecordHeader.Type type,
      long number,
      long term,
      long frontier,
      long reachMicros,
      byte[] body) {
    savedMark = committed();
    RecordHeader header =
        shared.appender().add(type, lane, number, term, frontier, reachMicros, savedMark, body);
    index.apply(header);
    return header;
  }
}
