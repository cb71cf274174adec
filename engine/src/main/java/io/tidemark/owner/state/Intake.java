package io.tidemark.owner.state;

import static io.tidemark.owner.state.Arrivals.COUNTS;
import static io.tidemark.owner.state.Arrivals.REPEAT;
import static io.tidemark.owner.state.Arrivals.SUSPECT;

import io.tidemark.batch.Identities;
import io.tidemark.host.Counter;
import io.tidemark.host.Counters;
import io.tidemark.host.ForkJoin;
import io.tidemark.time.Micros;
import io.tidemark.window.WindowTotals;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * Takes a round of screened {@link Arrivals} into a partition state. First each copy gets its place
 * in a page. Three kinds of work then share nothing that changes, and so may run at once:
 *
 * <ul>
 *   <li>adding to the totals;
 *   <li>remembering the ids, which are dealt out by their hashes, so that copies of one id meet;
 *   <li>filling the pages, which are dealt out by their numbers.
 * </ul>
 *
 * <p>Last come the copies whose verdict is still open, one at a time. Every page, and every part of
 * the table of ids, gets its copies in the order of their arrival, however many threads there are.
 */
public final class Intake {
  /** The copies {@code order[from]} to {@code order[to - 1]}, and where the first is to lie. */
  private record Piece(
      Arrivals arrivals,
      int from,
      int to,
      WindowState window,
      PageSlot slot,
      int firstIndex,
      int firstLocator) {
    int indexOf(int place) {
      return firstIndex + place - from;
    }

    int placeOf(int locator) {
      return from + locator - firstLocator;
    }
  }

  private record Suspect(CopyPlace place, long identity, int keyHash) {}

  private final PartitionState state;
  private final Deduplicator deduplicator;
  private final Counters counters;
  private final List<Piece> pieces = new ArrayList<>();
  private final List<Suspect> suspects = new ArrayList<>();
  private final List<Share> shares = new ArrayList<>();

  // Of one span: its rows, and their keys' rows in the totals.
  private int[] chosen = {};
  private int[] keyRows = {};

  /** By listed key, its row in the totals. */
  private int[] listedRows = {};

  private long reachMicros = Micros.BEGINNING;

  public Intake(PartitionState state, Deduplicator deduplicator, Counters counters) {
    this.state = state;
    this.deduplicator = deduplicator;
    this.counters = counters;
  }

  /** The state must not have changed since they were screened. */
  void take(List<Arrivals> round, ForkJoin forkJoin) {
    state.windows.version++;
    round.forEach(this::place);

    int count = forkJoin.threads();
    while (shares.size() < count) {
      shares.add(new Share(shares.size()));
    }
    // One thread begins with the ids, whose buckets are still in its cache. The totals are not
    // dealt out, so on several they must not begin late.
    forkJoin.run(
        1 + 2 * count,
        part -> {
          if (part == 1) {
            round.forEach(this::addToTotals);
          } else if (part <= count) {
            shares.get(Math.max(0, part - 1)).rememberIds(count);
          } else {
            shares.get(part - 1 - count).fillPages(count);
          }
        });

    pieces.forEach(this::finish);
    shares.forEach(this::judgeDeclined);
    pieces.clear();
    int repeats = 0;
    int copies = 0;
    for (Arrivals arrivals : round) {
      repeats += arrivals.repeats;
      copies += arrivals.events.count();
    }
    state.ids.noteRound(copies, repeats + suspects.size());
    if (repeats > 0) {
      counters.add(Counter.REPEATED_COPIES, repeats);
    }

    // The first copy of an id then spares the others their checks.
    suspects.sort(Comparator.comparing(one -> SavedCopy.at(one.place()), SavedCopy.ORDER));
    suspects.forEach(one -> deduplicator.judge(one.place(), one.identity(), one.keyHash()));
    suspects.clear();
    deduplicator.readPendingChecks();
  }

  /** The highest {@code earliest} that it has been given. */
  public long reachMicros() {
    return reachMicros;
  }

  /** What the arrays take that are kept from one call to the next. */
  long buffersBytes() {
    long bytes = 3L * Integer.BYTES * chosen.length;
    for (Share share : shares) {
      bytes += share.memoryBytes();
    }
    return bytes;
  }

  void dropBuffers() {
    chosen = new int[0];
    keyRows = new int[0];
    listedRows = new int[0];
    shares.clear();
  }

  private void place(Arrivals arrivals) {
    reachMicros = Math.max(reachMicros, arrivals.lastEarliest);
    state.ids.noteProbed(arrivals.firstEarliest, arrivals.lastEarliest, arrivals.events.count());
    for (Arrivals.Span span : arrivals.spans) {
      spoilDrafts(arrivals, span);
      WindowState window = state.windows.open(span.window());
      for (int from = span.from(), to; from < span.to(); from = to) {
        PageSlot slot = state.windows.filling(window);
        int firstIndex = slot.promisedCount();
        to = slot.promise(arrivals.events, arrivals.order, from, span.to());
        int firstLocator = state.ids.table().expect(slot, to - from) + firstIndex;
        pieces.add(new Piece(arrivals, from, to, window, slot, firstIndex, firstLocator));
      }
    }
  }

  /** A suspect spoils them only once the deduplicator lets it count. */
  private void spoilDrafts(Arrivals arrivals, Arrivals.Span span) {
    if (!state.drafts.reachTo(Math.max(span.window(), arrivals.firstEarliest))) {
      return;
    }
    long earliest = Micros.NEVER;
    long latest = Micros.BEGINNING;
    for (int place = span.from(); place < span.to(); place++) {
      int row = arrivals.order[place];
      if (arrivals.verdicts[row] == COUNTS) {
        earliest = Math.min(earliest, arrivals.events.earliest()[row]);
        latest = Math.max(latest, arrivals.events.latest()[row]);
      }
    }
    if (earliest <= latest) {
      state.drafts.spoil(earliest, latest);
    }
  }

  private void addToTotals(Arrivals arrivals) {
    if (chosen.length < arrivals.events.count()) {
      chosen = new int[arrivals.order.length];
      keyRows = new int[chosen.length];
      listedRows = new int[chosen.length];
    }
    for (Arrivals.Span span : arrivals.spans) {
      WindowState window = state.windows.open(span.window());
      int count = span.to() - span.from();
      if (window.totals != null) {
        findKeyRows(window.totals, arrivals, span);
        System.arraycopy(arrivals.keyRows, span.from(), keyRows, 0, count);
      }
      System.arraycopy(arrivals.order, span.from(), chosen, 0, count);
      int counted = arrivals.allCount ? count : keepCounted(arrivals.verdicts, count);
      state.windows.add(window, arrivals.events, chosen, keyRows, counted, 1);
      if (arrivals.lastLatest >= window.endMicros) {
        state.windows.tally(
            window.endMicros, arrivals.events, arrivals.keyHashes, chosen, counted, 1);
      }
    }
  }

  /** Looks for each listed key of the span once. */
  private void findKeyRows(WindowTotals totals, Arrivals arrivals, Arrivals.Span span) {
    int[] numbers = arrivals.keys.numbers();
    int[] order = arrivals.order;
    int listed = arrivals.keys.names().count();
    boolean isAll = span.to() - span.from() == arrivals.events.count();
    // Until they are found, 1 marks those that are wanted.
    Arrays.fill(listedRows, 0, listed, isAll ? 1 : 0);
    for (int place = span.from(); !isAll && place < span.to(); place++) {
      listedRows[numbers[order[place]]] = 1;
    }
    int count = 0;
    for (int number = 0; number < listed; number++) {
      chosen[count] = number;
      count += listedRows[number];
    }

    totals.rows(arrivals.keys.names(), arrivals.listedLowHashes, chosen, count, keyRows);
    for (int n = 0; n < count; n++) {
      listedRows[chosen[n]] = keyRows[n];
    }
    for (int place = span.from(); place < span.to(); place++) {
      arrivals.keyRows[place] = listedRows[numbers[order[place]]];
    }
  }

  private int keepCounted(byte[] verdicts, int count) {
    int counted = 0;
    for (int n = 0; n < count; n++) {
      int i = chosen[n];
      chosen[counted] = i;
      keyRows[counted] = keyRows[n];
      counted += (verdicts[i] - REPEAT) >>> 31;
    }
    return counted;
  }

  private void finish(Piece piece) {
    if (piece.window().totals != null) {
      piece
          .slot()
          .page()
          .setRows(piece.firstIndex(), piece.arrivals().keyRows, piece.from(), piece.to());
    }
    state.windows.charge(piece.slot());
  }

  private void judgeDeclined(Share share) {
    for (int n = 0; n < share.declined.size(); n += 2) {
      judgeDeclined(pieces.get(share.declined.getInt(n)), share.declined.getInt(n + 1));
    }
    share.declined.clear();
  }

  /**
   * Its id is not remembered yet: it is a suspect, or has a match that nobody knew of. Then it may
   * be in the totals already, which nobody has read since.
   */
  private void judgeDeclined(Piece piece, int place) {
    Arrivals arrivals = piece.arrivals();
    int row = arrivals.order[place];
    int index = piece.indexOf(place);
    byte before = arrivals.verdicts[row];
    if (before == COUNTS) {
      piece.slot().marks().drop(index);
      chosen[0] = row;
      state.windows.tally(
          piece.window().startMicros, arrivals.events, arrivals.keyHashes, chosen, 1, -1);
    }
    byte verdict = before == SUSPECT ? SUSPECT : arrivals.judgeAgain(row);
    arrivals.repeats += (verdict == SUSPECT ? 0 : 1) - (before == REPEAT ? 1 : 0);
    long identity = arrivals.identities[row];
    if (verdict == SUSPECT) {
      suspects.add(
          new Suspect(CopyPlace.in(piece.slot(), index), identity, arrivals.keyHashes[row]));
    } else if (verdict == REPEAT) {
      state.ids.table().add(identity, piece.slot(), index);
    }
  }

  /** One of the equal shares of a round's ids, and of its pages. */
  private final class Share {
    /** For each copy that the table has not taken: its piece's number, and its place there. */
    final IntArrayList declined = new IntArrayList();

    private final int number;
    private final Identities hasher = new Identities();
    private final NewIds ids = new NewIds();

    Share(int number) {
      this.number = number;
    }

    void rememberIds(int of) {
      for (int p = 0; p < pieces.size(); p++) {
        Piece piece = pieces.get(p);
        Arrivals arrivals = piece.arrivals();
        chooseOwn(piece, of);
        if (!arrivals.allCount) {
          declineSuspects(p);
        }
        state
            .ids
            .table()
            .addAll(ids, one -> arrivals.matchCounts[arrivals.order[piece.placeOf(one)]]);
        for (int n = 0; n < ids.count; n++) {
          decline(p, ids.locators[n]);
        }
      }
    }

    private void chooseOwn(Piece piece, int of) {
      ids.reset(piece.to() - piece.from());
      long[] all = piece.arrivals().identities;
      int[] order = piece.arrivals().order;
      long[] identities = ids.identities;
      int[] locators = ids.locators;
      int shift = piece.firstLocator() - piece.from();
      int count = 0;
      for (int place = piece.from(), to = piece.to(); place < to; place++) {
        long identity = all[order[place]];
        identities[count] = identity;
        locators[count] = shift + place;
        count += of == 1 ? 1 : ((IdTable.shareOf(identity, of) ^ number) - 1) >>> 31;
      }
      ids.count = count;
    }

    private void declineSuspects(int p) {
      Piece piece = pieces.get(p);
      Arrivals arrivals = piece.arrivals();
      int count = ids.count;
      ids.count = 0;
      for (int n = 0; n < count; n++) {
        if (arrivals.verdicts[arrivals.order[piece.placeOf(ids.locators[n])]] == SUSPECT) {
          decline(p, ids.locators[n]);
        } else {
          ids.add(ids.identities[n], ids.locators[n]);
        }
      }
    }

    private void decline(int p, int locator) {
      declined.add(p);
      declined.add(pieces.get(p).placeOf(locator));
    }

    void fillPages(int of) {
      for (Piece piece : pieces) {
        if (piece.slot().number % of == number) {
          fill(piece);
        }
      }
    }

    private void fill(Piece piece) {
      Arrivals arrivals = piece.arrivals();
      PageSlot slot = piece.slot();
      slot.page().append(arrivals.events, arrivals.order, piece.from(), piece.to(), hasher);
      slot.noteAppended(piece.firstIndex());
      for (int place = piece.from(); !arrivals.allCount && place < piece.to(); place++) {
        if (arrivals.verdicts[arrivals.order[place]] != COUNTS) {
          slot.marks().drop(piece.indexOf(place));
        }
      }
    }

    long memoryBytes() {
      return ids.memoryBytes() + (long) Integer.BYTES * declined.elements().length;
    }
  }
}
