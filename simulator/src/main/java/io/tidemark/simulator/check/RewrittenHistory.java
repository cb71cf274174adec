package io.tidemark.simulator.check;

import io.tidemark.event.Event;
import io.tidemark.lane.Lane;
import io.tidemark.lane.LaneEntry;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * All that a lane has committed since it may have lost entries. Its log may be cut and written anew
 * any number of times, so an entry is known by its term and number, and nothing is ever taken out.
 */
final class RewrittenHistory {
  private record EntryId(long term, long number) {}

  private final Map<EntryId, byte[]> entries = new HashMap<>();

  /** What the lane had before anything was lost, until it is begun again. */
  private final Map<EntryId, byte[]> beforeLoss = new HashMap<>();

  /** What the lane had each time that it was begun again. A backup may bring one back. */
  private final List<Map<EntryId, byte[]>> earlierLives = new ArrayList<>();

  private final Map<Event, Long> savedAt = new LinkedHashMap<>();

  /** When each frontier was committed that was higher than all before it. */
  private final NavigableMap<Long, Long> passedAt = new TreeMap<>();

  /** The voters of the entries that a process has been seen to commit, and that nobody has read. */
  private final Map<EntryId, int[]> unreadVoters = new HashMap<>();

  private final List<String> conflicts = new ArrayList<>();
  private final Set<Event> behindFrontier = new HashSet<>();
  private long highestFrontier = Micros.BEGINNING;

  void committed(Lane copy, long nowMicros) {
    long frontier = copy.newest().frontier();
    if (passedAt.ceilingKey(frontier) == null) {
      passedAt.put(frontier, nowMicros);
    }
  }

  /**
   * A running copy has just committed the entries after that one. Those that it was opened with, or
   * has skipped, may be a salvage, which no majority has synced.
   */
  void noteVoters(Lane copy, long after) {
    for (long number = after + 1; number <= copy.committed(); number++) {
      EntryId id = new EntryId(copy.termAt(number), number);
      if (copy.has(number) && id.term() != Lane.NO_TERM && known(id) == null) {
        unreadVoters.putIfAbsent(id, copy.holders());
      }
    }
  }

  /** Gives what {@link #noteVoters} has noted, once. */
  Optional<int[]> takeVoters(Lane copy, long number) {
    return Optional.ofNullable(unreadVoters.remove(new EntryId(copy.termAt(number), number)));
  }

  /** Holds an entry to the promise of the one that is before it in that copy, if that is known. */
  void requireFrontierKept(Lane copy, long number, LaneEntry entry) {
    long term = number > 1 ? copy.termAt(number - 1) : Lane.NO_TERM;
    byte[] bytes = term == Lane.NO_TERM ? null : known(new EntryId(term, number - 1));
    if (bytes != null) {
      LaneEntry before = new LaneEntry(bytes);
      LaneHistory.requireFrontierKept(
          copy.id(), number, entry, before.frontier(), before.reachMicros());
    }
  }

  private byte @Nullable [] known(EntryId id) {
    return entries.containsKey(id) ? entries.get(id) : beforeLoss.get(id);
  }

  void readBeforeLoss(Lane copy, long number, LaneEntry entry) {
    if (copy.termAt(number) != Lane.NO_TERM) {
      beforeLoss.put(new EntryId(copy.termAt(number), number), entry.bytes().clone());
    }
  }

  /** The lane of a joining node has no events, and may be begun again with the same numbers. */
  void read(
      Lane copy, long number, LaneEntry entry, BooleanSupplier mayBeginAgain, long nowMicros) {
    EntryId id = new EntryId(copy.termAt(number), number);
    byte[] first = entries.putIfAbsent(id, entry.bytes().clone());
    if (!Arrays.equals(first, entry.bytes())) {
      for (Event event : LaneHistory.eventsOf(entry)) {
        if (savedAt.putIfAbsent(event, nowMicros) == null
            && event.savedStamp().earliest() < highestFrontier) {
          behindFrontier.add(event);
        }
      }
      promised(entry.frontier());
      byte[] known = first != null ? first : beforeLoss.getOrDefault(id, entry.bytes());
      if (Arrays.equals(known, entry.bytes()) || isHarmlessRelic(id, entry, new LaneEntry(known))) {
        return;
      }
      if (LaneHistory.eventsOf(entry).isEmpty() && mayBeginAgain.getAsBoolean()) {
        earlierLives.add(Map.copyOf(entries));
        earlierLives.add(Map.copyOf(beforeLoss));
        entries.clear();
        beforeLoss.clear();
        entries.put(id, entry.bytes().clone());
      } else if (id.term() != Lane.NO_TERM) {
        conflicts.add("lane %d has two entries %s".formatted(copy.id(), id));
      }
    }
  }

  /** An earlier life's entry may stand in the present one's place only if no event is at stake. */
  private boolean isHarmlessRelic(EntryId id, LaneEntry entry, LaneEntry present) {
    return earlierLives.stream().anyMatch(life -> Arrays.equals(life.get(id), entry.bytes()))
        && LaneHistory.eventsOf(entry).isEmpty()
        && LaneHistory.eventsOf(present).isEmpty();
  }

  void promised(long frontier) {
    highestFrontier = Math.max(highestFrontier, frontier);
  }

  /** The copies that it first showed after it had promised to take none so early. */
  Set<Event> behindFrontier() {
    return behindFrontier;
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
