package io.tidemark.owner.answers;

import io.tidemark.cluster.Settings;
import io.tidemark.history.Range;
import io.tidemark.history.Ranges;
import io.tidemark.owner.archive.Archive;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.archive.EventPage;
import io.tidemark.owner.archive.PageView;
import io.tidemark.owner.archive.StoredWindow;
import io.tidemark.owner.state.KnownCopies;
import io.tidemark.owner.state.KnownCopies.Copy;
import io.tidemark.time.Micros;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * One short job of an {@link EventSearch}, its <em>leader</em>. It reads outwards from the leader's
 * {@code sent}, where a copy nearly always is. Reading the pages is nearly all of the work, so it
 * looks for other searches' events in them too.
 */
final class SharedSearch {
  /** It begins no further window after so many events. */
  private static final long MOST_EVENTS = 1 << 17;

  private final Settings settings;
  private final EventSearch leader;
  private final List<EventSearch> searches;
  private final Long2ObjectMap<List<EventSearch>> byIdentity = new Long2ObjectOpenHashMap<>();
  private final Map<EventSearch, Copy> found = new HashMap<>();
  private Ranges read = Ranges.NONE;
  private long events;

  /** The first of them leads. */
  SharedSearch(Settings settings, List<EventSearch> searches) {
    this.settings = settings;
    this.leader = searches.get(0);
    this.searches = searches;
  }

  /** The job. It reads some of those windows, and at least one. */
  void run(Archive archive, Ranges windows) throws DamagedException {
    for (EventSearch search : searches) {
      byIdentity.computeIfAbsent(search.identity, unused -> new ArrayList<>(1)).add(search);
    }
    for (Ranges left = windows;
        !left.isEmpty() && !found.containsKey(leader) && events < MOST_EVENTS;
        left = left.without(read)) {
      long from = nearest(left);
      StoredWindow stored = archive.firstFrom(from);
      events += EventPage.MAX_EVENTS;
      boolean isRead = left.contains(stored.startMicros()) && readAll(archive, stored);
      read = read.with(from, isRead ? stored.endMicros() : stored.startMicros());
    }
  }

  /** To be called on the loop, after the job. */
  void tellSearches() {
    for (EventSearch search : searches) {
      search.read = search.read.with(read);
      search.copy = search.copy != null ? search.copy : found.get(search);
    }
  }

  /**
   * An archive skips empty windows only forwards. So the steps back grow with the distance, and the
   * windows that one has passed over come next.
   */
  private long nearest(Ranges left) {
    long own = settings.windowOf(leader.sentMicros);
    long later = left.firstFrom(own);
    Optional<Range> earlier = left.within(Long.MIN_VALUE, own).newest();
    if (earlier.isEmpty()
        || (later != Micros.NEVER
            && later - own <= own - earlier.get().until() + settings.windowMicros())) {
      return later;
    }
    long until = earlier.get().until();
    return Math.max(earlier.get().from(), settings.windowOf(until - 1 - (own - until) / 4));
  }

  /** Returns false if it has stopped early, with the leader's copy and all that were sent then. */
  private boolean readAll(Archive archive, StoredWindow stored) throws DamagedException {
    List<EventSearch> expected = new ArrayList<>(searches);
    expected.removeIf(
        one -> one != leader && settings.windowOf(one.sentMicros) != stored.startMicros());
    long[] times = expected.stream().mapToLong(one -> one.sentMicros).sorted().toArray();
    List<PageView> pages = new ArrayList<>(stored.pages());
    pages.sort(Comparator.comparingLong(page -> distanceMicros(page, times)));
    for (PageView page : pages) {
      expected.removeIf(found::containsKey);
      if (expected.isEmpty()) {
        return false;
      }
      look(page, archive.load(page));
    }
    return true;
  }

  /** From the page's stamps to the nearest of these sorted times. */
  private static long distanceMicros(PageView page, long[] times) {
    int place = Arrays.binarySearch(times, page.earliest());
    int next = place < 0 ? -place - 1 : place;
    return Math.min(
        next == 0 ? Long.MAX_VALUE : page.earliest() - times[next - 1],
        next == times.length ? Long.MAX_VALUE : Math.max(0, times[next] - page.lastEarliest()));
  }

  private void look(PageView view, EventPage page) {
    events += view.count();
    long[] identities = page.identities();
    for (int i = 0; i < view.count(); i++) {
      List<EventSearch> alike = byIdentity.get(identities[i]);
      if (alike != null) {
        Copy copy = new Copy(page.event(i), view.marks().counts(i));
        alike.forEach(search -> offer(search, copy));
      }
    }
  }

  /** Any copy will do, but a repeat costs a walk back to the one that counts. */
  private void offer(EventSearch search, Copy copy) {
    if (Math.abs(copy.earliest() - search.sentMicros) <= settings.horizonMicros()
        && KnownCopies.isSameEvent(copy.event(), search.wanted)) {
      found.merge(search, copy, (first, other) -> other.counts() ? other : first);
    }
  }
}
