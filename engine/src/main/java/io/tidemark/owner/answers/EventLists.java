package io.tidemark.owner.answers;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.join.EventListPosition;
import io.tidemark.owner.archive.PageScope;
import io.tidemark.owner.pairs.TopEvents;
import io.tidemark.owner.pairs.WindowEventFilter;
import io.tidemark.owner.state.PartitionView;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.result.Status;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Loop;
import io.tidemark.time.Micros;
import io.tidemark.wire.MalformedException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Answers {@link Query.Events}.
 *
 * <p>Events are stored as they came. Where their stamps are equal or shuffled, finding the next few
 * means reading all of the window. So a reader that comes back for more of a final list has further
 * pages found in the same pass, as far as there is room. A cursor does not depend on that. See
 * journal/honest-reads.md.
 */
final class EventLists {
  private static final int MAX_PAGE_EVENTS = 10_000;

  /** With many added fields, a page has fewer events. */
  static final long MAX_PAGE_BYTES = 8 << 20;

  /** About the most that an event without added fields takes while it is being listed. */
  private static final long EVENT_BYTES = 400;

  /** About what a usual one takes in a {@link ReadAhead}. */
  private static final long KEPT_EVENT_BYTES = 32;

  private static final int MAX_KEPT = 32;

  /** Sorting more would take longer than a reader without a wait allows. */
  private static final int MAX_READ_AHEAD_EVENTS = 1 << 17;

  private static final long KEEP_UNUSED_MICROS = 30 * Micros.SECOND;

  private record ListName(String key, long window) {}

  private record Kept(ListName list, ReadAhead events) {}

  private record Scanned(Answer page, @Nullable ReadAhead ahead) {}

  private final QueryWaits waits;
  private final QueryJobs jobs;
  private final QueryLimits limits;
  private final PartitionView state;
  private final Settings settings;
  private final Loop loop;

  /**
   * With the timers that drop them. None gives way to another: readers would undo each other's
   * work.
   */
  private final Map<Kept, Cancellable> kept = new LinkedHashMap<>();

  private long keptBytes;

  EventLists(QueryWaits waits, QueryJobs jobs, QueryLimits limits, PartitionView state, Loop loop) {
    this.waits = waits;
    this.jobs = jobs;
    this.limits = limits;
    this.state = state;
    this.settings = state.settings();
    this.loop = loop;
  }

  void page(PendingQuery pending, Query.Events query) {
    String cursor = query.cursor();
    EventListPosition last;
    try {
      last =
          cursor == null
              ? EventListPosition.BEFORE_ALL
              : EventListPosition.fromCursor(query.key(), query.window(), cursor);
    } catch (MalformedException e) {
      pending.answer(KeyAnswers.badCursor(e));
      return;
    }
    long end = query.window() + settings.windowMicros();
    boolean isFinal = state.frontier() >= end || !state.isExactFor(query.window());
    if (!isFinal && waits.putOffUntil(pending, waits.frontier, end)) {
      return;
    }
    int wanted = limitOf(query) + 1;
    if (!isFinal || cursor == null) {
      scan(pending, query, last, wanted, isFinal);
      return;
    }
    List<Kept> around =
        kept.keySet().stream()
            .filter(one -> one.list().equals(nameOf(query)) && one.events().includes(last))
            .toList();
    for (Kept one : around) {
      if (one.events().covers(last, wanted)) {
        answerFrom(one, pending, query, last);
        return;
      }
    }
    around.forEach(this::forget);
    long fitting =
        Math.min(roomBytes() / KEPT_EVENT_BYTES, limits.longReadBytes() / 2 / eventBytes());
    scan(
        pending,
        query,
        last,
        (int) Math.max(wanted, Math.min(MAX_READ_AHEAD_EVENTS, fitting)),
        true);
  }

  private void answerFrom(
      Kept ahead, PendingQuery pending, Query.Events query, EventListPosition last) {
    long bytes = limitOf(query) * eventBytes();
    if (jobs.putOffIfLong(pending, bytes, 0)) {
      return;
    }
    keep(ahead);
    jobs.read(
        pending,
        bytes,
        List.of(),
        archive -> toPage(query, true, ahead.events().after(last, limitOf(query) + 1)),
        page -> {
          if (page.next() == null) {
            forget(ahead);
          }
          pending.answer(page);
        });
  }

  /**
   * Finds the next {@code count} events in the window. If that is more than a page needs, it keeps
   * them.
   */
  private void scan(
      PendingQuery pending,
      Query.Events query,
      EventListPosition last,
      int count,
      boolean isFinal) {
    long bytes = count * eventBytes();
    if (jobs.putOffIfLong(pending, bytes, 0)) {
      return;
    }
    PageScope scope = scopeOf(query.window());
    long roomBytes = roomBytes();
    jobs.read(
        pending,
        bytes,
        scope.known(),
        archive -> {
          List<Event> events =
              new TopEvents(archive, query.key(), scope.pages(archive))
                  .after(last, count, WindowEventFilter.in(query.window(), settings));
          boolean hasSpare = events.size() > limitOf(query) + 1;
          return new Scanned(
              toPage(query, isFinal, events),
              hasSpare ? new ReadAhead(last, events, events.size() < count, roomBytes) : null);
        },
        scanned -> {
          if (scanned.ahead() != null && scanned.ahead().sizeBytes() <= roomBytes()) {
            keep(new Kept(nameOf(query), scanned.ahead()));
          }
          pending.answer(scanned.page());
        });
  }

  private PageScope scopeOf(long window) {
    long end = window + settings.windowMicros();
    return state.isExactFor(window)
        ? state.scope(window, end - 1)
        : PageScope.ofArchive(settings.windowOf(window - settings.maxUncertaintyMicros()), end);
  }

  private long roomBytes() {
    return kept.size() < MAX_KEPT ? limits.readAheadBytes() - keptBytes : 0;
  }

  private void keep(Kept ahead) {
    forget(ahead);
    kept.put(ahead, loop.schedule(KEEP_UNUSED_MICROS, () -> forget(ahead)));
    keptBytes += ahead.events().sizeBytes();
  }

  private void forget(Kept ahead) {
    Cancellable expiry = kept.remove(ahead);
    if (expiry != null) {
      expiry.cancel();
      keptBytes -= ahead.events().sizeBytes();
    }
  }

  /** {@code events} has more than the limit, unless the list ends with them. */
  private Answer.Events toPage(Query.Events query, boolean isFinal, List<Event> events) {
    int size = Math.min(events.size(), limitOf(query));
    String next =
        size == events.size()
            ? null
            : EventListPosition.of(events.get(size - 1)).toCursor(query.key(), query.window());
    return new Answer.Events(Status.of(isFinal), List.copyOf(events.subList(0, size)), next, 0);
  }

  private int limitOf(Query.Events query) {
    int most = (int) Math.min(MAX_PAGE_EVENTS, MAX_PAGE_BYTES / eventBytes());
    return Math.max(1, Math.min(query.limit(), most));
  }

  private long eventBytes() {
    return EVENT_BYTES + limits.fieldsBytes();
  }

  private static ListName nameOf(Query.Events query) {
    return new ListName(query.key(), query.window());
  }
}
