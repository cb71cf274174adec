package io.tidemark.simulator.old.join;

import io.tidemark.event.Event;
import io.tidemark.event.Kind;
import io.tidemark.wire.Format;
import java.util.Comparator;
import java.util.List;

/**
 * An event's place in its key's list. An authorization and a signal may share a stamp and an id.
 */
public record EventListPosition(PairListPosition place, Kind kind)
    implements Comparable<EventListPosition> {
  public static final EventListPosition BEFORE_ALL =
      new EventListPosition(PairListPosition.FIRST, Kind.AUTHORIZATION);

  private static final Comparator<EventListPosition> ORDER =
      Comparator.<EventListPosition>comparingLong(one -> one.place.earliest())
          .thenComparingLong(one -> one.place.latest())
          .thenComparing(one -> one.place.id())
          .thenComparing(EventListPosition::kind);

  public static EventListPosition of(Event event) {
    return new EventListPosition(
        new PairListPosition(
            event.savedStamp().earliest(), event.savedStamp().latest(), event.id()),
        event.kind());
  }

  public static EventListPosition fromCursor(String key, long window, String cursor) {
    CursorText text = new CursorText(Format.EVENT_CURSOR, key, window);
    return text.decode(
        cursor, in -> new EventListPosition(text.readPosition(in), in.oneOf(Kind.values())));
  }

  public String toCursor(String key, long window) {
    return new CursorText(Format.EVENT_CURSOR, key, window).encode(List.of(place), kind.ordinal());
  }

  public boolean precedes(Event event) {
    return compareTo(of(event)) < 0;
  }

  @Override
  public int compareTo(EventListPosition other) {
    return ORDER.compare(this, other);
  }
}
