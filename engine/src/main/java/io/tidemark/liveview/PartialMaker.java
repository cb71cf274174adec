package io.tidemark.liveview;

import io.tidemark.batch.ByteColumn;
import io.tidemark.batch.EventColumns;
import io.tidemark.cluster.KeyHash;
import io.tidemark.host.Counter;
import io.tidemark.owner.archive.Archive;
import io.tidemark.owner.archive.EventPage;
import io.tidemark.owner.archive.PageScope;
import io.tidemark.owner.archive.PageView;
import io.tidemark.result.ViewKey;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One job that makes {@link Partials} of a partition's pages, for as long a stretch as it may. */
final class PartialMaker {

  private static final long MOST_EVENTS = 1 << 20;

  /** Going through a round costs about as much as so many events. */
  private static final long EVENTS_PER_ROUND = 256;

  /**
   * Jobs prefer to end at multiples of so many rounds, so that readers fall in step and share them.
   */
  private static final int ALIGNED_ROUNDS = 8;

  private static final int LEAST_FULL_BYTES = 64 << 10;

  /** Takes the event that {@link #row} is at. Returns whether it wants more. */
  private interface Rows {
    boolean take(int index, EventColumns page) throws IOException;
  }

  private final ViewContext context;
  private final ViewPlan plan;
  private final @Nullable ViewKey onlyKey;
  private final BitSet wanted;
  private final boolean wantsAll;
  private final ViewMemory.Loan loan;
  private final int shares;
  private final long mostBytes;

  private final EventRow row;

  /** Null unless the view has subqueries. */
  private final @Nullable PairedSlice slice;

  private final int[] candidates = new int[EventPage.MAX_EVENTS];
  private final WireWriter key = new WireWriter();
  private final List<Partials.Piece> pieces = new ArrayList<>();
  private long bytes;
  private long events;
  private long rounds;

  /** Keys fall into so many {@code shares}, of which some are wanted. */
  PartialMaker(
      ViewContext context,
      ViewPlan plan,
      @Nullable ViewKey onlyKey,
      BitSet wanted,
      int shares,
      long mostBytes) {
    this.context = context;
    this.plan = plan;
    this.onlyKey = onlyKey;
    this.wanted = wanted;
    this.shares = shares;
    wantsAll = wanted.cardinality() == shares;
    this.mostBytes = mostBytes;
    loan = context.memory.new Loan();
    row = new EventRow(plan);
    slice = plan.hasSubqueries ? new PairedSlice(plan, context.host.tableHash()) : null;
  }

  /** The stretch is empty only if it begins with a {@link LargeInstant}. */
  Partials make(Archive archive, PageScope scope, long fromMicros, long untilMicros)
      throws IOException {
    try (loan) {
      return addRounds(archive, scope, fromMicros, untilMicros);
    }
  }

  /** Writes the entries of the events with that {@code earliest}, whatever their shares. */
  void writeInstant(Archive archive, PageScope scope, long atMicros, LargeInstant.Writer entries)
      throws IOException {
    RoundPart part = new RoundPart(plan, atMicros, atMicros + 1);
    List<PageView> pages = scope.within(scope.fromMicros(), plan.roundEnd(atMicros)).pages(archive);
    forEachRow(
        archive,
        scope,
        pages,
        part,
        (index, page) -> {
          int share = shareOfRow();
          if (share >= 0) {
            writeRow(part, entries.out());
            ByteColumn ids = page.ids();
            entries.endEntry(share, KeyHash.hash(ids.bytes(), ids.start(index), ids.length(index)));
          }
          return true;
        });
    context.host.counters().add(Counter.VIEW_EVENTS_READ, events);
  }

  private Partials addRounds(Archive archive, PageScope scope, long fromMicros, long untilMicros)
      throws IOException {
    EntrySorter sorter = context.memory.borrowSorter();
    List<PageView> pages = new ArrayList<>();
    long listedBefore = scope.fromMicros();
    long position = fromMicros;
    long spanMicros = plan.roundMicros();
    while (position < untilMicros
        && spanMicros > 0
        && (position == fromMicros || !isFullAt(position))) {
      long start = position;
      long end = Math.min(start + spanMicros, plan.roundEnd(start));
      if (plan.roundEnd(start) > untilMicros) {
        break;
      }
      pages.removeIf(page -> page.latest() < start);
      pages.addAll(scope.within(listedBefore, plan.roundEnd(start)).pages(archive));
      listedBefore = plan.roundEnd(start);
      if (pages.isEmpty()) {
        long next = scope.within(listedBefore, untilMicros).firstWithPages(archive);
        listedBefore = plan.roundEnd(next) - plan.roundMicros();
        position = listedBefore;
      } else if (tryToAdd(archive, scope, pages, start, end, sorter)) {
        position = end;
      } else {
        spanMicros = (end - start) / 2;
      }
    }
    context.memory.giveBack(sorter);
    context.host.counters().add(Counter.VIEW_EVENTS_READ, events);
    return new Partials(position, 0, pieces);
  }

  private boolean isFullAt(long timeMicros) {
    int parts = Math.floorMod(timeMicros, ALIGNED_ROUNDS * plan.roundMicros()) == 0 ? 4 : 1;
    return (events + EVENTS_PER_ROUND * rounds++) * parts >= MOST_EVENTS
        || bytes * parts >= Math.max(LEAST_FULL_BYTES, mostBytes / 4);
  }

  /** Returns false, having added nothing, if that stretch has too much. */
  private boolean tryToAdd(
      Archive archive,
      PageScope scope,
      List<PageView> pages,
      long fromMicros,
      long toMicros,
      EntrySorter sorter)
      throws IOException {
    RoundPart part = new RoundPart(plan, fromMicros, toMicros);
    long limitBytes = bytes + (toMicros - fromMicros > 1 ? mostBytes : context.memory.jobBytes());
    long bytesBefore = bytes;
    int piecesBefore = pieces.size();
    forEachRow(
        archive,
        scope,
        pages,
        part,
        (index, page) -> {
          if (isRowWanted()) {
            writeRow(part, sorter.out());
            sorter.endEntry();
            if (sorter.sizeBytes() > Math.max(LEAST_FULL_BYTES, mostBytes)) {
              drain(sorter, part.step);
            }
          }
          return bytes <= limitBytes;
        });
    drain(sorter, part.step);
    if (bytes > limitBytes) {
      pieces.subList(piecesBefore, pieces.size()).clear();
      bytes = bytesBefore;
      return false;
    }
    return true;
  }

  private void forEachRow(
      Archive archive, PageScope scope, List<PageView> pages, RoundPart part, Rows rows)
      throws IOException {
    List<PageView> own = pages.stream().filter(part::mayHave).toList();
    for (int next = 0, searched = 0; next < own.size(); next++) {
      if (slice != null && next == searched) {
        slice.clear();
        do {
          PageView view = own.get(searched++);
          addTo(slice, choose(view, archive.load(view).events, part));
        } while (searched < own.size() && slice.heapBytes() < context.memory.jobBytes());
        events += slice.search(archive, scope);
      }
      EventColumns page = archive.load(own.get(next)).events;
      int count = choose(own.get(next), page, part);
      for (int n = 0; n < count; n++) {
        if (row.moveTo(candidates[n])
            && (slice == null || slice.takeNext(row))
            && !rows.take(candidates[n], page)) {
          return;
        }
      }
    }
  }

  /** Turns to a page, and lists as {@link #candidates} those of its events that may be wanted. */
  private int choose(PageView view, EventColumns page, RoundPart part) {
    long[] earliest = page.earliest();
    long[] latest = page.latest();
    row.turnTo(page);
    int count = 0;
    for (int i = 0; i < view.count(); i++) {
      candidates[count] = i;
      count += row.mayTake(i) ? 1 : 0;
    }
    int kept = 0;
    for (int candidate = 0; candidate < count; candidate++) {
      int i = candidates[candidate];
      if (part.has(earliest[i], latest[i]) && view.marks().counts(i)) {
        candidates[kept++] = i;
      }
    }
    events += view.count();
    return kept;
  }

  private void addTo(PairedSlice paired, int count) {
    for (int n = 0; n < count; n++) {
      if (row.moveTo(candidates[n])) {
        paired.add(row);
      }
    }
  }

  /**
   * Writes the row's {@link #key}, and returns its share. Negative if only another key is wanted.
   */
  private int shareOfRow() {
    key.clear();
    row.writeKey(key);
    if (onlyKey != null) {
      return onlyKey.is(key.array(), 0, key.size()) ? 0 : -1;
    }
    return KeyHash.partition(KeyHash.hash(key.array(), 0, key.size()), shares);
  }

  /** Writes the row's {@link #key} too. */
  private boolean isRowWanted() {
    if (onlyKey == null && wantsAll) {
      key.clear();
      row.writeKey(key);
      return true;
    }
    int share = shareOfRow();
    return share >= 0 && wanted.get(share);
  }

  private void writeRow(RoundPart part, WireWriter out) {
    int roles = part.roles(row.earliest(), row.latest());
    out.varint(key.size()).raw(key.array(), 0, key.size());
    if (plan.view.isPerEvent()) {
      row.writeRecord(slice == null ? null : slice.view, out);
    } else if (slice == null) {
      row.writePartial(roles, out);
    } else {
      row.writePartial(slice.view, roles, out);
    }
  }

  private void drain(EntrySorter sorter, long step) throws IOException {
    for (Partials.Piece piece : sorter.drainByShare(plan.view, step, shares)) {
      pieces.add(piece);
      bytes += piece.entries().length;
    }
    loan.set(bytes + sorter.heapBytes());
  }
}
