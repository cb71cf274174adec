package io.tidemark.lane.store;

import io.tidemark.cluster.Layout;
import io.tidemark.host.Host;
import io.tidemark.lane.Entry;
import io.tidemark.lane.Lane;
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
      Appender appender,
      EntryCache cache,
      ReadBatcher reading,
      ColdReader cold,
      Consumer<Header> onDamage,
      LongConsumer onHeadersLost,
      BooleanSupplier stalled,
      List<SetAside.CommittedEntry> setAside,
      IntFunction<List<MissingEntries>> lost) {}

  private static final int MOST_TERM_ENDS = 128;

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
    return floor(number).reach();
  }

  @Override
  public void append(long term, Entry entry) {
    Header header =
        record(Header.Type.ENTRY, last() + 1, term, entry.frontier(), entry.reach(), entry.bytes());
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
      Range gap = index.skipped().newestWithin(new Range(0, number));
      // The entry that a copy skipped to is in the gap too, but its header is known.
      boolean inGap = gap != null && gap.upTo() == number && index.floor(number).number() < number;
      recordAt(Header.Type.TRUNCATE, inGap ? gap.after() : Math.max(number, removed()));
    }
  }

  @Override
  public List<TermEnd> termEnds(long after) {
    List<TermEnd> ends = new ArrayList<>();
    for (long number = after; number < committed(); ) {
      long term = index.ceiling(Math.max(number + 1, removed())).term();
      Header end = index.lastWhere(entry -> entry.term() <= term && entry.number() <= committed());
      boolean isLast = end.term() == termAt(committed());
      number = isLast ? committed() : end.number();
      ends.add(new TermEnd(number, end.term(), end.frontier(), end.reach()));
    }
    // The oldest tell the follower about its own entries, and the newest about other followers'.
    if (ends.size() > MOST_TERM_ENDS) {
      ends.subList(MOST_TERM_ENDS / 2, ends.size() - MOST_TERM_ENDS / 2).clear();
    }
    return ends;
  }

  @Override
  public void skipTo(List<TermEnd> ends) {
    for (TermEnd end : ends) {
      Header own =
          index.lastWhere(entry -> entry.term() <= end.term() && entry.number() <= end.number());
      if (own.term() == end.term()) {
        committed(own.number());
      }
      if (end.number() > committed()) {
        // Also when there is nothing to drop: it tells a replay where the gap starts.
        recordAt(Header.Type.TRUNCATE, committed());
        record(
            Header.Type.SKIP,
            end.number(),
            end.term(),
            end.frontier(),
            end.reach(),
            Appender.NO_BODY);
      }
    }
  }

  @Override
  public Optional<TermEnd> committedInSetAsideData() {
    return shared.setAside().stream()
        .filter(entry -> entry.lane() == lane)
        .map(SetAside.CommittedEntry::end)
        .max(Comparator.comparingLong(TermEnd::term).thenComparingLong(TermEnd::number));
  }

  @Override
  public byte[] state() {
    return index.state();
  }

  @Override
  public void saveState(byte[] state) {
    SavedState.cut(
        state,
        (length, offset, firstHalf, secondHalf) ->
            record(Header.Type.STATE, length, offset, firstHalf, secondHalf, Appender.NO_BODY));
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
    record(Header.Type.VOTE, votedFor, term, 0, 0, Appender.NO_BODY);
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
  public void read(long after, long upTo, int maxBytes, Consumer<List<Entry>> done) {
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
  private List<StoredEntry> withTerms(long after, List<Entry> entries) {
    return IntStream.range(0, entries.size())
        .takeWhile(i -> index.has(after + 1 + i))
        .mapToObj(i -> new StoredEntry(termAt(after + 1 + i), entries.get(i)))
        .toList();
  }

  private void readFromJournal(long after, long upTo, int maxBytes, Consumer<List<Entry>> done) {
    long end = Math.min(upTo, index.unbrokenUpTo(after));
    if (after >= end) {
      done.accept(List.of());
      return;
    }
    EntryCache cache = shared.cache();
    List<Header> cached = ColdReader.listed(index, after, end, maxBytes, h -> cache.get(h) != null);
    if (cached.isEmpty() && !shared.stalled().getAsBoolean()) {
      readFromDisk(after, end, maxBytes, done);
    } else {
      done.accept(cached.stream().map(cache::get).toList());
    }
  }

  @Override
  public Lane.Start seek(long time) {
    return copy.seek(time, Ranges.of(lost()));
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
  void rewrite(Map<Header, byte[]> bodies, Consumer<Boolean> done) {
    shared
        .reading()
        .attempt(
            () -> {
              Segment.rewriteAll(shared.host().disk(), bodies);
              return true;
            },
            done,
            error -> done.accept(false));
  }

  /** Applies {@code keep} to gaps and copied files, which need not wait for a whole segment. */
  void expire(long time) {
    // Nobody will tell a former holder what became of these, and they would pin their segment.
    if (last() > committed() && Boundary.of(floor(last())).isBefore(time) && !isHeldHere()) {
      truncateAfter(committed());
    }
    removeUpTo(copy.lastBoundaryBefore(time));
  }

  /**
   * Makes a gap of the removed entries, unless all are before {@code time}. Their times are no
   * longer known, so the gap starts with the lane, and {@code keep} then cuts it to size.
   */
  void undoRemovalUnlessBefore(long time) {
    if (removed() > 0 && !copy.removed().isBefore(time)) {
      record(Header.Type.REMOVE, 0, 0, Micros.BEGINNING, Micros.BEGINNING, Appender.NO_BODY);
    }
  }

  /** Gives up a committed entry, which may be in a gap, and all before it. */
  void removeUpTo(Boundary entry) {
    if (entry.number() > removed()) {
      // In a gap, the term is that of the next term's end.
      long term =
          index.has(entry.number()) ? termAt(entry.number()) : index.ceiling(entry.number()).term();
      record(
          Header.Type.REMOVE,
          entry.number(),
          term,
          entry.frontier(),
          entry.reach(),
          Appender.NO_BODY);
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
    recordAt(Header.Type.MARK, last());
  }

  /** The oldest segment with an entry that must outlast {@code time}. */
  long neededFrom(long time) {
    long expired =
        index
            .lastWhere(entry -> Boundary.of(entry).isBefore(time) && entry.number() <= committed())
            .number();
    return expired == last() ? Long.MAX_VALUE : index.segmentOf(expired + 1);
  }

  /** Records again whatever would be lost with the segments before this one. */
  void leaveSegmentsBefore(long segment) {
    recordAt(Header.Type.REMOVE, index.lastWhere(entry -> entry.segment() < segment).number());
    vote(term(), votedFor());
    if (state().length > 0) {
      saveState(state());
    }
  }

  private void readFromDisk(long after, long upTo, int maxBytes, Consumer<List<Entry>> done) {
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

  private Header floor(long number) {
    if (number < removed() || number > last()) {
      throw new IllegalArgumentException(
          "Lane %d has entries %d to %d, not %d.".formatted(lane, removed(), last(), number));
    }
    return index.floor(number);
  }

  private void recordAt(Header.Type type, long number) {
    Header at = floor(number);
    record(type, number, at.term(), at.frontier(), at.reach(), Appender.NO_BODY);
  }

  private Header record(
      Header.Type type, long number, long term, long frontier, long reach, byte[] body) {
    savedMark = committed();
    Header header =
        shared.appender().add(type, lane, number, term, frontier, reach, savedMark, body);
    index.apply(header);
    return header;
  }
}
