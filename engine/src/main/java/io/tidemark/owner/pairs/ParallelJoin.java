package io.tidemark.owner.pairs;

import io.tidemark.cluster.Settings;
import io.tidemark.host.ForkJoin;
import io.tidemark.host.TableHash;
import io.tidemark.owner.archive.Archive;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.archive.PageView;
import io.tidemark.time.Stamp;
import io.tidemark.window.WindowTotals;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Counts a large window's pairs on several threads. Its pages are cut into stretches of time, with
 * a {@link WindowJoin} for each. That pairs the stretch's authorizations with all signals in their
 * reach, and digests the stretch's own events. Counts and digests are sums, so those of the
 * stretches add up to the window's, however it was cut.
 *
 * <p>A signal is in a digest if it reaches the span of <i>all</i> its key's authorizations. So the
 * threads meet once, between the authorizations and the signals, to unite their spans.
 */
public final class ParallelJoin {
  private final Settings settings;
  private final TableHash hash;
  private final ForkJoin forkJoin;
  private final int leastEvents;

  /** Those of the last count. */
  private final List<WindowJoin> joins = new ArrayList<>();

  private interface Step {
    void run(int stretch, Archive archive) throws DamagedException;
  }

  /** {@code leastEvents} is what a stretch must have to be worth a thread. */
  public ParallelJoin(Settings settings, TableHash hash, ForkJoin forkJoin, int leastEvents) {
    this.settings = settings;
    this.hash = hash;
    this.forkJoin = forkJoin;
    this.leastEvents = leastEvents;
  }

  /** As {@link WindowJoin#count}. */
  public WindowTotals.PairWriter count(
      WindowTotals totals, List<PageView> views, Archive archive, long limitBytes)
      throws DamagedException {
    long events = views.stream().mapToLong(view -> eventsOfWindow(view, totals)).sum();
    // Each stretch has a row for every key.
    long worthwhile = events / Math.max(leastEvents, totals.keys().size());
    // An archive is read by one thread.
    boolean isInMemory = views.stream().allMatch(view -> view.page() != null);
    int count = isInMemory ? (int) Math.max(1, Math.min(forkJoin.threads(), worthwhile)) : 1;
    joins.subList(Math.min(count, joins.size()), joins.size()).clear();
    while (joins.size() < count) {
      joins.add(new WindowJoin(settings, hash));
    }
    WindowJoin first = joins.get(0);
    if (count == 1) {
      return first.count(totals, views, archive, limitBytes);
    }

    List<PageView> byTime =
        views.stream()
            .sorted(Comparator.comparingLong(one -> Stamp.midpoint(one.earliest(), one.latest())))
            .toList();
    int[] starts = cut(byTime, totals, events);
    List<WindowJoin> others = joins.subList(1, count);
    onEach(
        (n, none) ->
            joins
                .get(n)
                .beginStretch(totals, byTime, starts[n], starts[n + 1], none, limitBytes / count));
    others.forEach(first::uniteSpans);
    onEach(
        (n, none) -> {
          if (n > 0) {
            joins.get(n).uniteSpans(first);
          }
          joins.get(n).endStretch(totals, none, limitBytes / count);
        });
    others.forEach(first::addCounts);
    return first.writer();
  }

  /** As {@link WindowJoin#peakBytes}. */
  public long peakBytes() {
    return joins.stream().mapToLong(WindowJoin::peakBytes).sum();
  }

  /** Gives up the arrays, and with them the last result. */
  public void release() {
    joins.clear();
  }

  private long eventsOfWindow(PageView view, WindowTotals totals) {
    long start = totals.startMicros();
    return view.hasMidpoints(start, start + settings.windowMicros() - 1) ? view.count() : 0;
  }

  /** Where each stretch starts, and then where the last ends. They get about equal shares. */
  private int[] cut(List<PageView> byTime, WindowTotals totals, long events) {
    int count = joins.size();
    int[] starts = new int[count + 1];
    long before = 0;
    for (int n = 1, page = 0; n < count; n++) {
      while (before * count < events * n) {
        before += eventsOfWindow(byTime.get(page++), totals);
      }
      starts[n] = page;
    }
    starts[count] = byTime.size();
    return starts;
  }

  private void onEach(Step step) {
    forkJoin.run(
        joins.size(),
        stretch -> {
          try {
            step.run(stretch, Archive.none(hash));
          } catch (DamagedException impossible) {
            throw new IllegalStateException("A page in memory was read from a disk.", impossible);
          }
        });
  }
}
