package io.tidemark.owner.pairs;

import io.tidemark.event.AddedFields;
import io.tidemark.event.Event;
import io.tidemark.join.EventListPosition;
import io.tidemark.join.PairListPosition;
import io.tidemark.owner.archive.Archive;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.archive.EventPage;
import io.tidemark.owner.archive.PageView;
import io.tidemark.time.Micros;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;

/**
 * Finds the first few of a key's counted events in listing order, in a job. Pages are read in the
 * order of their first stamps, and only until no other can hold an earlier event.
 */
public final class TopEvents {
  /** Which events are wanted. */
  public interface Choice {
    /** False only if the page holds none, so that it need not be read. */
    boolean mayBeIn(PageView view);

    boolean takes(EventPage page, int i);
  }

  private final Archive archive;
  private final byte[] key;

  private final List<PageView> views;

  public TopEvents(Archive archive, String key, List<PageView> views) {
    this.archive = archive;
    this.key = key.getBytes(StandardCharsets.UTF_8);

    this.views = new ArrayList<>(views);
    this.views.sort(Comparator.comparingLong(PageView::earliest));
  }

  /** Up to {@code count} chosen events, from a place on, without their added fields. */
  public List<Event> from(PairListPosition place, int count, Choice choice)
      throws DamagedException {
    return find(new Kept(place, count, 0), choice);
  }

  private List<Event> find(Kept kept, Choice choice) throws DamagedException {
    for (PageView view : views) {
      if (view.earliest() > kept.cutoffMicros) {
        break;
      }
      if (view.lastEarliest() >= kept.place.earliest() && choice.mayBeIn(view)) {
        scan(view, choice, kept);
      }
    }
    return List.copyOf(kept.events);
  }

  /** Up to {@code count} chosen events that follow a place. */
  public List<Event> after(EventListPosition last, int count, Choice choice)
      throws DamagedException {
    // An event of each kind may lie at the place itself.
    return find(new Kept(last.place(), count + 2, AddedFields.MAX_FIELDS), choice).stream()
        .filter(last::precedes)
        .limit(count)
        .toList();
  }

  private void scan(PageView view, Choice choice, Kept kept) throws DamagedException {
    EventPage page = archive.load(view);
    for (int i = 0; i < view.count(); i++) {
      if (page.earliest(i) >= kept.place.earliest()
          && page.earliest(i) <= kept.cutoffMicros
          && page.hasKey(i, key)
          && view.marks().counts(i)
          && choice.takes(page, i)) {
        kept.offer(page.event(i).withFirstFields(kept.fields));
      }
    }
  }

  static PairListPosition placeOf(Event event) {
    return EventListPosition.of(event).place();
  }

  /** The best so far. */
  private static final class Kept implements Comparator<Event> {
    final PairListPosition place;
    final int count;
    final int fields;
    final TreeSet<Event> events = new TreeSet<>(this);

    /** No event that starts after this can get in any more. */
    long cutoffMicros = Micros.NEVER;

    Kept(PairListPosition place, int count, int fields) {
      this.fields = fields;
      this.place = place;
      this.count = count;
    }

    void offer(Event event) {
      if (events.size() == count && compare(event, events.last()) > 0) {
        return;
      }
      if (compare(event, place.earliest(), place.latest(), place.id()) >= 0) {
        events.add(event);
        if (events.size() > count) {
          events.pollLast();
        }
        if (events.size() == count) {
          cutoffMicros = events.last().savedStamp().earliest();
        }
      }
    }

    @Override
    public int compare(Event one, Event other) {
      int order =
          compare(one, other.savedStamp().earliest(), other.savedStamp().latest(), other.id());
      return order != 0 ? order : one.kind().compareTo(other.kind());
    }

    private static int compare(Event event, long earliest, long latest, String id) {
      int order = Long.compare(event.savedStamp().earliest(), earliest);
      order = order != 0 ? order : Long.compare(event.savedStamp().latest(), latest);
      return order != 0 ? order : event.id().compareTo(id);
    }
  }
}
