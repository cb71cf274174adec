package io.tidemark.owner.answers;

import io.tidemark.event.Event;
import io.tidemark.event.EventCursor;
import io.tidemark.event.EventWriter;
import io.tidemark.join.EventListPosition;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * A stretch of a key's final list of events, in order and encoded. It never changes, so any thread
 * may read it.
 */
final class ReadAhead {
  private static final int RUN_EVENTS = 64;

  /** What a run takes besides its bytes: its entry in the map, and its last event's position. */
  private static final int RUN_OVERHEAD_BYTES = 256;

  private final EventListPosition start;

  /** By the position of each run's last event. All but the last are full. */
  private final NavigableMap<EventListPosition, byte[]> runs = new TreeMap<>();

  private final long sizeBytes;
  private final boolean endsList;

  /**
   * Keeps as many of the events as fit.
   *
   * @param events those that directly follow {@code start}
   * @param areLast whether no more follow them
   */
  ReadAhead(EventListPosition start, List<Event> events, boolean areLast, long roomBytes) {
    int kept = 0;
    long bytes = RUN_OVERHEAD_BYTES;
    while (kept < events.size()) {
      int end = Math.min(events.size(), kept + RUN_EVENTS);
      EventWriter run = new EventWriter(32 * RUN_EVENTS);
      events.subList(kept, end).forEach(run::add);
      if (bytes + run.size() + RUN_OVERHEAD_BYTES > roomBytes) {
        break;
      }
      runs.put(EventListPosition.of(events.get(end - 1)), run.toBytes());
      bytes += run.size() + RUN_OVERHEAD_BYTES;
      kept = end;
    }
    this.start = start;

    this.sizeBytes = bytes;
    this.endsList = areLast && kept == events.size();
  }

  boolean includes(EventListPosition place) {
    return start.compareTo(place) <= 0 && runs.ceilingKey(place) != null;
  }

  long sizeBytes() {
    return sizeBytes;
  }

  /** Whether it surely has the next {@code wanted} events after a place, or all that there are. */
  boolean covers(EventListPosition last, int wanted) {
    // The first of those runs may be nearly used up, and the last nearly empty.
    return start.compareTo(last) <= 0
        && (endsList || (runs.tailMap(last, false).size() - 2) * RUN_EVENTS >= wanted);
  }

  List<Event> after(EventListPosition last, int wanted) {
    List<Event> events = new ArrayList<>();
    for (byte[] run : runs.tailMap(last, false).values()) {
      for (EventCursor cursor = new EventCursor(run); cursor.next(); ) {
        Event event = cursor.toEvent();
        if (last.precedes(event)) {
          events.add(event);
        }
        if (events.size() == wanted) {
          return events;
        }
      }
    }
    return events;
  }
}
