package io.tidemark.simulator.old.owner.state;

import io.tidemark.event.Event;
import io.tidemark.event.EventCursor;
import io.tidemark.event.EventWriter;
import io.tidemark.event.Names;
import java.util.Comparator;
import java.util.Objects;

/** A saved copy of an event, and where it is kept. */
public record SavedCopy(Event event, PageSlot slot, int index) {
  /** The contract's order among the copies of one event. */
  static final Comparator<Event> ORDER =
      Comparator.<Event>comparingLong(event -> event.savedStamp().earliest())
          .thenComparingLong(event -> event.savedStamp().latest())
          .thenComparingLong(Event::amount)
          .thenComparing(event -> Objects.requireNonNullElse(event.device(), ""), Names.ORDER);

  public static EventCursor cursorAt(Event event) {
    EventWriter writer = new EventWriter(64);
    writer.add(event);
    EventCursor cursor = new EventCursor(writer.array(), 0, writer.size());
    cursor.next();
    return cursor;
  }

  public static boolean sameIdentity(Event one, Event other) {
    return one.kind() == other.kind()
        && one.id().equals(other.id())
        && one.key().equals(other.key());
  }

  long earliest() {
    return event.savedStamp().earliest();
  }

  long locator() {
    return slot.locator(index);
  }

  boolean counts() {
    return slot.marks.counts(index);
  }
}
