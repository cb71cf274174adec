package io.tidemark.simulator.check;

import io.tidemark.event.Event;
import io.tidemark.lane.Lane;
import io.tidemark.lane.LaneEntry;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * All that a lane has committed since it may have lost entries. Its log may be cut and written anew
 * any number of times, so an entry is known by its term and number, and nothing is ever taken out.
 */
final class RewrittenHistory {
  private record EntryId(long term, long number) {}

  private final Map<EntryId, byte[]> entries = new HashMap<>();
  private final Map<Event, Long> savedAt = new LinkedHashMap<>();

  /** When each frontier was committed that was higher than all before it. */
  private final NavigableMap<Long, Long> passedAt = new TreeMap<>();

  private final List<String> conflicts = new ArrayList<>();

  void committed(Lane copy, long nowMicros) {
    long frontier = copy.newest().frontier();
    if (passedAt.ceilingKey(frontier) == null) {
      passedAt.put(frontier, nowMicros);
    }
  }

  void read(Lane copy, long number, LaneEntry entry, long nowMicros) {
    EntryId id = new EntryId(copy.termAt(number), number);
    byte[] first = entries.putIfAbsent(id, entry.bytes().clone());
    if (!Arrays.equals(first, entry.bytes())) {
      LaneHistory.eventsOf(entry).forEach(event -> savedAt.putIfAbsent(event, nowMicros));
      if (first != null && id.term() != Lane.NO_TERM) {
        conflicts.add("lane %d has two entries %s".formatted(copy.id(), id));
      }
    }
  }

  Set<Event> events() {
    return savedAt.keySet();
  }

  long savedAt(Event copy) {
    return savedAt.getOrDefault(copy, Micros.NEVER);
  }

  long passedAt(long timeMicros) {
    Map.Entry<Long, Long> passed = passedAt.ceilingEntry(timeMicros);
    return passed == null ? Micros.NEVER : passed.getValue();
  }

  /** For the end of a run, so that a seed first shows what this did to the answers. */
  void requireNoConflict() {
    conflicts.forEach(conflict -> Promise.LOGS_AGREE.require(false, "%s", conflict));
  }
}
