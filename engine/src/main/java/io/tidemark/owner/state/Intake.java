package io.tidemark.owner.state;

import io.tidemark.batch.EventColumns;
import io.tidemark.batch.Identities;
import io.tidemark.host.Counter;
import io.tidemark.host.Counters;
import io.tidemark.host.TableHash;
import io.tidemark.owner.archive.EventPage;
import io.tidemark.time.Micros;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * Takes saved events into a partition state, some hundreds at a time. Each step is one loop over
 * all of them, whatever their stamps, so that their waits for memory overlap.
 *
 * <ol>
 *   <li>Hash the keys and ids, and look for the ids.
 *   <li>Hold those that were seen against their copies in memory. That settles the usual cases.
 *   <li>For each window: append to its page, remember the ids, and add to the totals.
 *   <li>Pass all other copies of known ids to the {@link Deduplicator}.
 * </ol>
 */
public final class Intake {
  /** With fewer, the steps cost more than their loops. */
  public static final int USUAL_EVENTS = 256;

  private static final int FEW_COPIES = 4;

  /** In all arrays that go by row, here and in the table of ids. */
  private static final int ROW_BYTES = 44;

  // What becomes of a copy.
  private static final byte COUNTS = 0;

  /** It is kept, and does not count. */
  private static final byte REPEAT = 1;

  /** It is kept, and the deduplicator decides. */
  private static final byte SUSPECT = 2;

  /** It has been here, or bears on nothing. */
  private static final byte UNWANTED = 3;

  private record Suspect(CopyPlace place, long identity, int keyHash) {}

  private final PartitionState state;
  private final Deduplicator deduplicator;
  private final Counters counters;
  private final Identities hasher = new Identities();
  private final IntArrayList matches = new IntArrayList();
  private final IntArrayList matchEnds = new IntArrayList();
  private final List<Suspect> suspects = new ArrayList<>();

  // By row.
  private long[] identities = {};
  private int[] keyHashes = {};
  private int[] matchCounts = {};
  private boolean[] isInTable = {};
  private boolean[] isOlder = {};
  private byte[] verdicts = {};

  // Lists of rows, and the chosen ones' rows in their window's totals.
  private int[] left = {};
  private int[] chosen = {};
  private int[] keyRows = {};

  /** How many of the present events have been found to be repeats here. */
  private int repeats;

  /**
   * What the present events' stamps span: their {@code earliest}, and then their {@code latest}.
   */
  private long firstEarliest;

  private long lastEarliest;
  private long lastLatest;

  private long reachMicros = Micros.BEGINNING;

  /** Whether all of them count, so far. The steps that sort out the others are then left out. */
  private boolean allCount;

  /** Kept only so that the compiler keeps the reads that fill the cache. */
  long touched;

  public Intake(PartitionState state, Deduplicator deduplicator, Counters counters) {
    this.state = state;
    this.deduplicator = deduplicator;
    this.counters = counters;
  }

  /** Those before {@code fromMicros} have been here, or bear on nothing. */
  public void take(EventColumns events, long fromMicros) {
    state.windows.version++;
    reserve(events.count());
    hash(events);
    probe(events, fromMicros);
    judgeSeen(events);
    int count = 0;
    for (int i = 0; i < events.count(); i++) {
      left[count] = i;
      count += (verdicts[i] - UNWANTED) >>> 31;
    }
    while (count > 0) {
      count = takeFirstWindow(events, count);
    }
    if (repeats > 0) {
      counters.add(Counter.REPEATED_COPIES, repeats);
      repeats = 0;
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
  public long buffersBytes() {
    return (long) ROW_BYTES * identities.length + (long) Integer.BYTES * matches.elements().length;
  }

  public void dropBuffers() {
    allocate(0);
    matches.clear();
    matches.trim();
    matchEnds.clear();
    matchEnds.trim();
    state.ids.table().dropBuffers();
  }

  private void reserve(int count) {
    if (identities.length < count) {
      allocate(count + count / 2);
    }
  }

  private void allocate(int capacity) {
    identities = new long[capacity];
    keyHashes = new int[capacity];
    matchCounts = new int[capacity];
    isInTable = new boolean[capacity];
    isOlder = new boolean[capacity];
    verdicts = new byte[capacity];
    left = new int[capacity];
    chosen = new int[capacity];
    keyRows = new int[capacity];
  }

  private void hash(EventColumns events) {
    TableHash hash = state.hash;
    for (int i = 0, count = events.count(); i < count; i++) {
      long keyHash = hash.of(events.keys(), i);
      keyHashes[i] = (int) keyHash;
      identities[i] = RecentIds.identity(hash, events, i, keyHash);
    }
  }

  private void probe(EventColumns events, long fromMicros) {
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
    reachMicros = Math.max(reachMicros, last);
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
    state.ids.table().probe(identities, count, matchCounts, isInTable);
  }

  /** After a failure most copies are resends, just when there is no time to spare. */
  private void judgeSeen(EventColumns events) {
    int count = 0;
    for (int i = 0; i < events.count(); i++) {
      if ((isInTable[i] || isOlder[i]) && verdicts[i] == COUNTS) {
        chosen[count++] = i;
      }
    }
    if (count == 0) {
      return;
    }
    allCount = false;
    findMatches(count);
    for (int n = 0, from = 0; n < count; from = matchEnds.getInt(n++)) {
      byte verdict = judge(events, chosen[n], from, matchEnds.getInt(n));
      verdicts[chosen[n]] = verdict;
      repeats += verdict == REPEAT || verdict == UNWANTED ? 1 : 0;
    }
  }

  /** Also reads what they will be compared by. */
  private void findMatches(int count) {
    IdTable table = state.ids.table();
    matches.clear();
    matchEnds.clear();
    for (int n = 0; n < count; n++) {
      table.find(identities[chosen[n]], matches);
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
  private byte judge(EventColumns events, int i, int fromMatch, int toMatch) {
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

  /**
   * Takes those of the copies that are left which share the first one's window. Returns how many
   * stay.
   */
  private int takeFirstWindow(EventColumns events, int leftCount) {
    long[] earliest = events.earliest();
    WindowState window = state.windows.open(state.settings.windowOf(earliest[left[0]]));
    int count = leftCount;
    if (firstEarliest >= window.startMicros && lastEarliest < window.endMicros) {
      System.arraycopy(left, 0, chosen, 0, count);
    } else {
      count = choose(window, earliest, leftCount);
    }
    if (window.totals != null) {
      window.totals.rows(events, keyHashes, chosen, count, keyRows);
    }
    for (int from = 0; from < count; ) {
      from = append(window, events, from, count);
    }
    int counted = allCount ? count : keepCounted(count);
    state.windows.add(window, events, chosen, keyRows, counted, 1);
    if (lastLatest >= window.endMicros) {
      state.windows.tally(window.endMicros, events, keyHashes, chosen, counted, 1);
    }
    return leftCount - count;
  }

  /** Moves those that start in the window from the ones that are left to the chosen. */
  private int choose(WindowState window, long[] earliest, int leftCount) {
    int count = 0;
    for (int n = 0; n < leftCount; n++) {
      int i = left[n];
      chosen[count] = i;
      left[n - count] = i;
      count +=
          (int)
              (~((earliest[i] - window.startMicros) | (window.endMicros - 1 - earliest[i])) >>> 63);
    }
    return count;
  }

  private int keepCounted(int count) {
    int counted = 0;
    for (int n = 0; n < count; n++) {
      int i = chosen[n];
      chosen[counted] = i;
      keyRows[counted] = keyRows[n];
      counted += (verdicts[i] - REPEAT) >>> 31;
    }
    return counted;
  }

  /**
   * Appends chosen copies until a page is full, and remembers their ids. Returns where it stopped.
   */
  private int append(WindowState window, EventColumns events, int from, int count) {
    PageSlot slot = state.windows.filling(window);
    EventPage page = slot.page();
    int first = page.count();
    int to = page.endOfRoom(events, chosen, from, count);
    page.append(events, chosen, from, to, hasher);
    if (window.totals != null) {
      page.setLastRows(keyRows, from, to);
    }
    slot.noteAppended(first);
    state.windows.charge(slot);

    IdTable table = state.ids.table();
    int firstLocator = table.locatorOf(slot);
    for (int n = from, index = first; n < to; n++, index++) {
      int i = chosen[n];
      // The table declines a second copy among these events, and then both must be held against
      // each other.
      if (verdicts[i] == SUSPECT
          || !table.addProbed(identities[i], firstLocator + index, matchCounts[i])) {
        repeats -= verdicts[i] == REPEAT ? 1 : 0;
        allCount = false;
        verdicts[i] = SUSPECT;
        suspects.add(new Suspect(CopyPlace.in(slot, index), identities[i], keyHashes[i]));
      }
      if (verdicts[i] != COUNTS) {
        slot.marks().drop(index);
      }
    }
    return to;
  }
}
