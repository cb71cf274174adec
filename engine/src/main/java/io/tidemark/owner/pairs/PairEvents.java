package io.tidemark.owner.pairs;

import static java.util.Objects.requireNonNull;

import io.tidemark.event.Event;
import io.tidemark.event.Kind;
import io.tidemark.join.EventListPosition;
import io.tidemark.join.PairList;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.archive.EventPage;
import io.tidemark.owner.archive.PageView;
import io.tidemark.result.Pair;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Finds the events of a page of pairs, in one pass over the pages that can hold them. */
final class PairEvents implements TopEvents.Choice {
  private final List<PairList.Entry> entries;
  private final Set<EventListPosition> wanted = new HashSet<>();

  /** Their {@code earliest}, in order. */
  private final long[] starts;

  PairEvents(List<PairList.Entry> entries) {
    this.entries = entries;
    for (PairList.Entry entry : entries) {
      wanted.add(authorizationOf(entry));
      wanted.add(signalOf(entry));
    }
    starts = wanted.stream().mapToLong(one -> one.place().earliest()).sorted().toArray();
  }

  List<Pair> read(TopEvents events) throws DamagedException {
    Map<EventListPosition, Event> found = new HashMap<>();
    for (Event event : events.after(EventListPosition.BEFORE_ALL, wanted.size(), this)) {
      found.put(EventListPosition.of(event), event);
    }
    List<Pair> pairs = new ArrayList<>();
    for (PairList.Entry entry : entries) {
      Pair ids = entry.toPair();
      Event authorization = requireNonNull(found.get(authorizationOf(entry)));
      Event signal = ids.signal() == null ? null : requireNonNull(found.get(signalOf(entry)));
      pairs.add(new Pair(ids.authorization(), ids.signal(), ids.grade(), authorization, signal));
    }
    return pairs;
  }

  private static EventListPosition authorizationOf(PairList.Entry entry) {
    return new EventListPosition(entry.authorization(), Kind.AUTHORIZATION);
  }

  private static EventListPosition signalOf(PairList.Entry entry) {
    return new EventListPosition(entry.signal(), Kind.SIGNAL);
  }

  @Override
  public boolean mayBeIn(PageView view) {
    int at = Arrays.binarySearch(starts, view.earliest());
    return at >= 0 || (-at - 1 < starts.length && starts[-at - 1] <= view.lastEarliest());
  }

  @Override
  public boolean takes(EventPage page, int i) {
    return Arrays.binarySearch(starts, page.earliest(i)) >= 0
        && wanted.contains(EventListPosition.of(page.event(i)));
  }
}
