package io.tidemark.owner.state;

import io.tidemark.batch.BlockKeys;
import io.tidemark.batch.EventColumns;
import io.tidemark.host.TableHash;
import io.tidemark.owner.archive.EventPage;
import io.tidemark.time.Micros;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Some hundreds of copies on their way into a partition state, and what is to become of each.
 * Screening them only reads the state, so several threads may each screen their own. Each step is
 * one loop over all of them, whatever their stamps, so that their waits for memory overlap.
 *
 * <ol>
 *   <li>Hash the keys and ids. Look for the ids, unless repeats are so rare that it is cheaper to
 *       find them when they are added.
 *   <li>Hold those that were seen against their copies in memory. That settles the usual cases.
 *   <li>Sort those that are kept by their windows.
 * </ol>
 */
final class Arrivals {
  // What becomes of a copy.
  static final byte COUNTS = 0;

  /** It is kept, and does not count. */
  static final byte REPEAT = 1;

  /** It is kept, and the deduplicator decides. */
  static final byte SUSPECT = 2;

  /** It has been here, or bears on nothing. */
  static final byte UNWANTED = 3;

  /** In all arrays that go by row or by listed key. */
  static final int ROW_BYTES = 43;

  private static final int FEW_COPIES = 4;

  /** The copies {@code order[from]} to {@code order[to - 1]}, which all start in one window. */
  record Span(long window, int from, int to) {}

  final EventColumns events;
  final BlockKeys keys = new BlockKeys();
  final List<Span> spans = new ArrayList<>();

  // By row.
  long[] identities = {};
  int[] keyHashes = {};
  int[] matchCounts = {};
  byte[] verdicts = {};

  /** By listed key: its hash, and the lower half of that. */
  private long[] listedHashes = {};

  int[] listedLowHashes = {};

  /** The rows that are kept, window after window, and for each its key's row in the totals. */
  int[] order = {};

  int[] keyRows = {};

  /** How many have been found to be repeats. */
  int repeats;

  /** What the stamps span: their {@code earliest}, and then their {@code latest}. */
  long firstEarliest;

  long lastEarliest;
  long lastLatest;

  /** Whether all of them count. The steps that sort out the others are then left out. */
  boolean allCount;

  /** Kept only so that the compiler keeps the reads that fill the cache. */
  long touched;

  private final PartitionState state;
  private final IntArrayList matches = new IntArrayList();
  private final IntArrayList matchEnds = new IntArrayList();
  private boolean[] isInTable = {};
  private boolean[] isOlder = {};
  private int[] left = {};

  Arrivals(PartitionState state, EventColumns events) {
    this.state = state;
    this.events = events;
  }

  void clear() {
    events.clear();
    keys.clear();
  }

  /** Those before {@code fromMicros} have been here, or bear on nothing. */
  void screen(long fromMicros) {
    keys.listRest(events);
    reserve(events.count());
    repeats = 0;
    hash();
    probe(fromMicros);
    judgeSeen();
    sortByWindow();
  }

  /**
   * Holds one copy against those that the table has now. Its first verdict knew nothing of the
   * copies that came in the same round, and maybe of none in the table.
   */
  byte judgeAgain(int row) {
    matches.clear();
    state.ids.table().find(identities[row], matches);
    return judge(row, 0, matches.size());
  }

  long memoryBytes() {
    return events.memoryBytes()
        + keys.memoryBytes()
        + (long) ROW_BYTES * identities.length
        + (long) Integer.BYTES * matches.elements().length;
  }

  private void reserve(int count) {
    if (identities.length < count) {
      int capacity = count + count / 2;
      identities = new long[capacity];
      keyHashes = new int[capacity];
      listedHashes = new long[capacity];
      listedLowHashes = new int[capacity];
      matchCounts = new int[capacity];
      isInTable = new boolean[capacity];
      isOlder = new boolean[capacity];
      verdicts = new byte[capacity];
      left = new int[capacity];
      order = new int[capacity];
      keyRows = new int[capacity];
    }
  }

  private void hash() {
    TableHash hash = state.hash;
    for (int n = 0, count = keys.names().count(); n < count; n++) {
      listedHashes[n] = hash.of(keys.names(), n);
      listedLowHashes[n] = (int) listedHashes[n];
    }
    int[] numbers = keys.numbers();
    for (int i = 0, count = events.count(); i < count; i++) {
      long keyHash = listedHashes[numbers[i]];
      keyHashes[i] = (int) keyHash;
      identities[i] = RecentIds.identity(hash, events, i, keyHash);
    }
  }

  private void probe(long fromMicros) {
    int count = events.count();
    long[] earliest = events.earliest();
    long[] latest = events.latest();
    long first = Micros.NEVER;
    long last = Micros.BEGINNING;
    long widest = 0;
    long end = Micros.BEGINNING;
    for (int i = 0; i < count; i++) {
      verdicts[i] = earliest[i] < fromMicros ? UNWANTED : COUNTS;
      first = Math.min(first, earliest[i]);
      last = Math.max(last, earliest[i]);
      widest = Math.max(widest, latest[i] - earliest[i]);
      end = Math.max(end, latest[i]);
    }
    firstEarliest = first;
    lastEarliest = last;
    lastLatest = end;
    allCount = first >= fromMicros;
    if (widest > state.settings.maxUncertaintyMicros()) {
      throw new IllegalStateException(
          "A saved stamp is wider than max_uncertainty, which no node allows. Run the audit.");
    }

    Arrays.fill(isInTable, 0, count, false);
    Arrays.fill(isOlder, 0, count, false);
    state.ids.probeOlder(
        identities, count, Math.max(first, fromMicros), last, matchCounts, isOlder);
    if (state.ids.areRepeatsCommon()) {
      state.ids.table().probe(identities, count, matchCounts, isInTable);
    } else {
      Arrays.fill(matchCounts, 0, count, 0);
    }
  }

  /** After a failure most copies are resends, just when there is no time to spare. */
  private void judgeSeen() {
    int count = 0;
    for (int i = 0; i < events.count(); i++) {
      if ((isInTable[i] || isOlder[i]) && verdicts[i] == COUNTS) {
        left[count++] = i;
      }
    }
    if (count == 0) {
      return;
    }
    allCount = false;
    findMatches(count);
    for (int n = 0, from = 0; n < count; from = matchEnds.getInt(n++)) {
      byte verdict = judge(left[n], from, matchEnds.getInt(n));
      verdicts[left[n]] = verdict;
      repeats += verdict == REPEAT || verdict == UNWANTED ? 1 : 0;
    }
  }

  /** Also reads what they will be compared by. */
  private void findMatches(int count) {
    IdTable table = state.ids.table();
    matches.clear();
    matchEnds.clear();
    for (int n = 0; n < count; n++) {
      table.find(identities[left[n]], matches);
      matchEnds.add(matches.size());
    }
    long sum = 0;
    for (int m = 0; m < matches.size(); m++) {
      EventPage page = table.pageOf(matches.getInt(m)).page;
      if (page != null) {
        int row = IdTable.indexOf(matches.getInt(m));
        EventColumns there = page.events;
        sum += there.earliest()[row] + there.amounts()[row] + there.signal(row);
        sum +=
            there.keys().bytes()[there.keys().start(row)]
                + there.ids().bytes()[there.ids().start(row)];
      }
    }
    touched += sum;
  }

  /**
   * A copy is unwanted if that very copy is in memory, as half of all are while a feed is doubled.
   * It is a repeat if it follows a few in memory that differ from it only in their stamps.
   */
  private byte judge(int i, int fromMatch, int toMatch) {
    IdTable table = state.ids.table();
    boolean isPlain = !isOlder[i] && toMatch > fromMatch && toMatch - fromMatch <= FEW_COPIES;
    for (int m = fromMatch; m < toMatch; m++) {
      EventPage page = table.pageOf(matches.getInt(m)).page;
      int row = IdTable.indexOf(matches.getInt(m));
      if (page == null
          || !events.sameIdentity(i, page.events, row)
          || !events.sameContent(i, page.events, row)) {
        isPlain = false;
        continue;
      }
      long gap = events.earliest()[i] - page.earliest(row);
      if (gap == 0 && events.latest()[i] == page.latest(row)) {
        return UNWANTED;
      }
      isPlain &= gap > 0 && gap <= state.influence.repeatsMicros();
    }
    return isPlain ? REPEAT : SUSPECT;
  }

  private void sortByWindow() {
    int leftCount = 0;
    for (int i = 0; i < events.count(); i++) {
      left[leftCount] = i;
      leftCount += (verdicts[i] - UNWANTED) >>> 31;
    }
    spans.clear();
    for (int from = 0; leftCount > 0; ) {
      long start = state.settings.windowOf(events.earliest()[left[0]]);
      long end = start + state.settings.windowMicros();
      int count = leftCount;
      if (firstEarliest >= start && lastEarliest < end) {
        System.arraycopy(left, 0, order, from, count);
      } else {
        count = choose(start, end, leftCount, from);
      }
      spans.add(new Span(start, from, from + count));
      from += count;
      leftCount -= count;
    }
  }

  /** Moves those that start in the window from the ones that are left into the order. */
  private int choose(long startMicros, long endMicros, int leftCount, int from) {
    long[] earliest = events.earliest();
    int count = 0;
    for (int n = 0; n < leftCount; n++) {
      int i = left[n];
      order[from + count] = i;
      left[n - count] = i;
      count += (int) (~((earliest[i] - startMicros) | (endMicros - 1 - earliest[i])) >>> 63);
    }
    return count;
  }
}
