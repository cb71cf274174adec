package io.tidemark.liveview;

import io.tidemark.batch.EventColumns;
import io.tidemark.host.TableHash;
import io.tidemark.owner.archive.Archive;
import io.tidemark.owner.archive.PageScope;
import io.tidemark.owner.archive.PageView;
import io.tidemark.time.Micros;
import io.tidemark.views.PairedView;
import io.tidemark.views.expr.Subquery;
import java.io.IOException;
import java.util.List;

/**
 * The answers to a view's subqueries, for as many authorizations as fit in a job's memory. They are
 * added, the signals near them are {@linkplain #search searched}, and they are then {@linkplain
 * #takeNext taken} in the same order.
 */
final class PairedSlice {
  final PairedView view;
  private final ViewPlan plan;
  private final SignalSearch[] searches;
  private final EventRow signal;
  private final long beforeMicros;
  private final long afterMicros;

  /** The span of the authorizations' stamps. */
  private long earliest = Micros.NEVER;

  private long latest = Micros.BEGINNING;
  private int taken;

  PairedSlice(ViewPlan plan, TableHash hash) {
    this.plan = plan;
    view = new PairedView(plan.view);
    List<Subquery> all = view.subqueries();
    searches = all.stream().map(one -> new SignalSearch(one, hash)).toArray(SignalSearch[]::new);
    beforeMicros = -all.stream().mapToLong(Subquery::fromMicros).min().orElseThrow();
    afterMicros = all.stream().mapToLong(Subquery::toMicros).max().orElseThrow();
    signal = new EventRow(plan);
  }

  void clear() {
    earliest = Micros.NEVER;
    latest = Micros.BEGINNING;
    taken = 0;
    for (SignalSearch search : searches) {
      search.clear();
    }
  }

  long heapBytes() {
    long bytes = 0;
    for (SignalSearch search : searches) {
      bytes += search.heapBytes();
    }
    return bytes;
  }

  void add(EventRow authorization) {
    earliest = Math.min(earliest, authorization.earliest());
    latest = Math.max(latest, authorization.latest());
    for (SignalSearch search : searches) {
      search.addAuthorization(authorization);
    }
  }

  /** Returns how many events it has read. */
  long search(Archive archive, PageScope scope) throws IOException {
    if (earliest > latest) {
      return 0;
    }
    long from = earliest - beforeMicros;
    long to = latest + afterMicros;
    long first = plan.settings.windowOf(from - plan.settings.maxUncertaintyMicros());
    if (first < scope.fromMicros() || to >= scope.untilMicros()) {
      throw new IllegalStateException("A view was not given all signals that its events need.");
    }
    for (SignalSearch search : searches) {
      search.sort();
    }
    long events = 0;
    for (PageView page : scope.within(first, Math.max(first, to) + 1).pages(archive)) {
      if (page.overlaps(from, to)) {
        addSignals(archive.load(page).events, page, from, to);
        events += page.count();
      }
    }
    for (SignalSearch search : searches) {
      search.finish();
    }
    return events;
  }

  private void addSignals(EventColumns events, PageView page, long fromMicros, long toMicros) {
    signal.turnTo(events);
    for (int i = 0; i < page.count(); i++) {
      if (events.signal(i) != 0
          && events.earliest()[i] <= toMicros
          && events.latest()[i] >= fromMicros
          && page.marks().counts(i)) {
        signal.select(i);
        for (SignalSearch search : searches) {
          search.addSignal(signal);
        }
      }
    }
  }

  /** Whether the next authorization, which that row must be at, may pass WHERE. */
  boolean takeNext(EventRow authorization) {
    view.clear();
    for (int subquery = 0; subquery < searches.length; subquery++) {
      searches[subquery].report(taken, subquery, view);
    }
    taken++;
    return authorization.isTakenBy(view);
  }
}
