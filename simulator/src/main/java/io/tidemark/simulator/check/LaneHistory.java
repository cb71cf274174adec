package io.tidemark.simulator.check;

import io.tidemark.event.Event;
import io.tidemark.lane.Lane;
import io.tidemark.lane.LaneEntry;
import io.tidemark.time.Micros;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/** One lane's committed entries, as the first holder to commit each of them had it. */
final class LaneHistory {

  private static final int NEWEST_TRIED = 8;

  /** Takes over from this history once entries may have been lost. */
  final RewrittenHistory rewritten = new RewrittenHistory();

  private final int lane;
  private final List<LaneEntry> entries = new ArrayList<>();
  private final LongArrayList committedAt = new LongArrayList();
  private final List<int[]> committedBy = new ArrayList<>();
  private final List<Event> events = new ArrayList<>();
  private final Map<Event, Integer> entryNumbers = new HashMap<>();
  private final Map<Event, LaneEntry> newest = new HashMap<>();
  private final BitSet everHolders = new BitSet();
  private final Map<Integer, Lane> copies = new HashMap<>();
  private int[] holders = {};

  private long frontier = Micros.BEGINNING;
  private long reachMicros = Micros.BEGINNING;

  private int largestEntryBytes;

  LaneHistory(int lane) {
    this.lane = lane;
  }

  /** The entries that have been read, which may be a few less than have been committed. */
  int size() {
    return entries.size();
  }

  boolean isReadToItsEnd() {
    return entries.size() >= committedAt.size();
  }

  /** The number of the last entry that any holder has committed. */
  int lastCommitted() {
    return committedAt.size();
  }

  List<Event> events() {
    return events;
  }

  /** When a copy was first committed in this lane, or {@code NEVER}. */
  long savedAt(Event copy) {
    int number = entryNumber(copy);
    return number == 0 ? rewritten.savedAt(copy) : committedAt.getLong(number - 1);
  }

  /** The first entry that has this copy, or 0. */
  int entryNumber(Event copy) {
    return entryNumbers.getOrDefault(copy, 0);
  }

  /**
   * An entry that has this copy, if one is at hand. Receipts may go out before their entry has been
   * read, so the newest that the home has in memory are tried too.
   */
  Optional<LaneEntry> entryWith(Event copy) {
    if (entryNumber(copy) > 0) {
      return Optional.of(entry(entryNumber(copy)));
    }
    Lane home = copies.get(lane);
    if (home != null && !newest.containsKey(copy)) {
      newest.clear();
      long oldest = Math.max(0, home.committed() - NEWEST_TRIED);
      for (long after = home.committed() - 1;
          after >= oldest && !newest.containsKey(copy);
          after--) {
        home.read(after, 1, read -> read.forEach(this::noteNewest));
      }
    }
    return Optional.ofNullable(newest.get(copy));
  }

  private void noteNewest(LaneEntry entry) {
    eventsOf(entry).forEach(event -> newest.put(event, entry));
  }

  LaneEntry entry(int number) {
    return entries.get(number - 1);
  }

  /** The copy of each node's latest process that has opened the lane. */
  Map<Integer, Lane> copies() {
    return copies;
  }

  long frontier() {
    return frontier;
  }

  /** Takes the copy of a node's latest process. */
  void watch(int node, Lane copy) {
    everHolders();
    copies.put(node, copy);
  }

  /** Takes the holders as a leader knows them. */
  void heldBy(int[] nodes) {
    IntStream.of(nodes).forEach(everHolders::set);
    holders = nodes;
  }

  int[] holders() {
    return holders;
  }

  IntStream everHolders() {
    copies.values().forEach(copy -> IntStream.of(copy.holders()).forEach(everHolders::set));
    return everHolders.stream();
  }

  void committed(Lane copy, long nowMicros) {
    while (committedAt.size() < copy.committed()) {
      committedAt.add(nowMicros);
      committedBy.add(copy.holders());
    }
  }

  /** The lane's voters when this entry was first committed: the old and the new during a change. */
  int[] votersOf(long number) {
    return committedBy.get((int) number - 1);
  }

  /** Takes the next entry, or another holder's copy of an earlier one. True if it is the next. */
  boolean read(int holder, long number, LaneEntry entry) {
    if (number > entries.size()) {
      add(entry);
      return true;
    }
    Promise.LOGS_AGREE.require(
        Arrays.equals(entries.get((int) number - 1).bytes(), entry.bytes()),
        "node %d has a different entry %d of lane %d",
        holder,
        number,
        lane);
    return false;
  }

  /** When a frontier of at least {@code timeMicros} was first committed, or {@code NEVER}. */
  long passedAt(long timeMicros) {
    int low = 0;
    int high = entries.size();
    while (low < high) {
      int middle = (low + high) / 2;
      if (entries.get(middle).frontier() >= timeMicros) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low < entries.size() ? committedAt.getLong(low) : rewritten.passedAt(timeMicros);
  }

  static List<Event> eventsOf(LaneEntry entry) {
    return entry.events().toEvents();
  }

  int largestEntryBytes() {
    return largestEntryBytes;
  }

  /** Takes the lane's frontier and reach before that entry, and returns its reach with it. */
  static long requireFrontierKept(
      int lane, long number, LaneEntry entry, long frontier, long reachBeforeMicros) {
    long reachMicros = reachBeforeMicros;
    for (Event event : eventsOf(entry)) {
      long earliest = event.savedStamp().earliest();
      Promise.FRONTIER_KEPT.require(
          earliest >= frontier, "lane %d saved %s behind %d", lane, event, frontier);
      reachMicros = Math.max(reachMicros, earliest);
    }
    Promise.FRONTIER_KEPT.require(
        entry.frontier() >= frontier && entry.reachMicros() >= reachMicros,
        "entry %d of lane %d lowers its frontier or reach",
        number,
        lane);
    return reachMicros;
  }

  private void add(LaneEntry entry) {
    largestEntryBytes = Math.max(largestEntryBytes, entry.sizeBytes());
    entries.add(new LaneEntry(entry.bytes().clone()));
    reachMicros = requireFrontierKept(lane, entries.size(), entry, frontier, reachMicros);
    for (Event event : eventsOf(entry)) {
      events.add(event);
      entryNumbers.putIfAbsent(event, entries.size());
    }
    frontier = entry.frontier();
    rewritten.promised(frontier);
  }
}
