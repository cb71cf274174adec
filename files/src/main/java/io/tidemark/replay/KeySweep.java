package io.tidemark.replay;

import io.tidemark.event.Field;
import io.tidemark.sort.ExternalSorter;
import io.tidemark.sort.SortKey;
import io.tidemark.views.MergedView;
import io.tidemark.views.Partial;
import io.tidemark.views.SlidingWindow;
import io.tidemark.views.View;
import io.tidemark.views.ViewCatalog;
import io.tidemark.views.ViewTotals;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;

/** Moves one view's window over each key's steps, on one thread, and keeps the wanted results. */
final class KeySweep implements ViewSweep {
  interface Wanted {
    boolean test(int view, long endMicros, boolean isRow, boolean isAlert);

    /** Where the window of the step with that end ends. Results are sorted by it. */
    default long endOf(int view, long edgeMicros) {
      return edgeMicros;
    }

    /** The end of the window that judges a single event, given that of its {@code latest}. */
    default long endOfEvent(int view, long midpointMicros, long edgeMicros) {
      return edgeMicros;
    }
  }

  /** {@code results} has {@link ResultRows}. */
  record Swept(List<ExternalSorter> results, List<ReplayReport.ViewSummary> summaries) {}

  private final MergedView rules;
  private final View view;
  private final ReplayResources resources;
  private final Wanted wanted;
  private final ExternalSorter results;
  private final GradeTally tally = new GradeTally();
  private final SortKey out = new SortKey();
  private SlidingWindow window;

  private KeySweep(
      MergedView rules, ReplayResources resources, Wanted wanted, ExternalSorter results) {
    this.rules = rules;
    this.view = rules.view();
    this.resources = resources;
    this.wanted = wanted;
    this.results = results;
    window = new SlidingWindow(view);
  }

  /** Sweeps every key of every view, on all threads. */
  static Swept all(
      Shuffle steps,
      List<Field> fields,
      List<MergedView> views,
      long widestMicros,
      Wanted wanted,
      ReplayResources resources,
      Workers workers)
      throws IOException {
    var catalog = new ViewCatalog(fields, views.stream().map(MergedView::view).toList());
    Map<Integer, ExternalSorter> results = new ConcurrentHashMap<>();
    Map<Integer, ReplayReport.ViewSummary> summaries = new ConcurrentSkipListMap<>();
    long shareBytes = resources.sortBytes() / resources.threads();
    steps.drain(
        workers,
        "Computing",
        (thread, sorted) -> {
          ExternalSorter mine =
              results.computeIfAbsent(
                  thread, unused -> new ExternalSorter(resources.scratch(), shareBytes));
          List<ViewSweep> sweeps = new ArrayList<>();
          for (MergedView view : views) {
            sweeps.add(
                view.view().isPerEvent()
                    ? new EventSweep(sweeps.size(), view, widestMicros, resources, wanted, mine)
                    : new KeySweep(view, resources, wanted, mine));
          }
          for (StepRows keys = new StepRows(sorted, catalog); keys.nextKey(); ) {
            sweeps.get(keys.viewIndex()).sweep(keys);
          }
          for (int view = 0; view < sweeps.size(); view++) {
            summaries.merge(view, sweeps.get(view).summary(), ReplayReport.ViewSummary::plus);
          }
        });
    return new Swept(List.copyOf(results.values()), List.copyOf(summaries.values()));
  }

  @Override
  public void sweep(StepRows steps) throws IOException {
    tally.beginKey();
    for (long end = steps.endMicros(); end != StepRows.NONE; end = nextEnd(steps, end)) {
      long roomBytes = resources.windowBytes() - window.heapBytes();
      Partial entering = end == steps.endMicros() ? steps.take(roomBytes) : null;
      window.moveTo(end, entering);
      boolean stepDidNotFit = steps.endMicros() == end;
      if (stepDidNotFit || window.heapBytes() > resources.windowBytes()) {
        sweepOnDisk(steps, end);
        return;
      }
      report(steps, end, entering != null && entering.hasFiled(), window.totals());
    }
  }

  /** Where the totals or the rule next change. No rule holds for an empty window. */
  private long nextEnd(StepRows steps, long endMicros) {
    long leaveMicros = window.nextLeaveMicros();
    return leaveMicros == StepRows.NONE
        ? steps.endMicros()
        : Math.min(steps.endMicros(), Math.min(leaveMicros, rules.nextRuleEnd(endMicros)));
  }

  @Override
  public ReplayReport.ViewSummary summary() {
    return tally.summary(view.name());
  }

  private void sweepOnDisk(StepRows steps, long fromMicros) throws IOException {
    var spilled = new SpilledWindow(view, resources, window, fromMicros);
    window = new SlidingWindow(view);
    while (steps.endMicros() != StepRows.NONE) {
      spilled.add(steps.endMicros(), steps.take(resources.windowBytes() / 4));
    }
    for (long end = fromMicros; (end = rules.nextRuleEnd(end)) != StepRows.NONE; ) {
      spilled.stopAt(end);
    }
    spilled.sweep((end, hasFiled, totals) -> report(steps, end, hasFiled, totals));
  }

  private void report(StepRows key, long endMicros, boolean hasFiled, ViewTotals totals)
      throws IOException {
    boolean isAlert = tally.advance(totals.grade(rules.ruleAt(endMicros)));
    if (wanted.test(key.viewIndex(), endMicros, hasFiled, isAlert)) {
      results.add(
          ResultRows.encode(
              wanted.endOf(key.viewIndex(), endMicros), key, hasFiled, isAlert, totals, out));
    }
  }
}
