package io.tidemark.replay;

import io.tidemark.sort.ExternalSorter;
import io.tidemark.sort.SortKey;
import io.tidemark.views.Partial;
import io.tidemark.views.SlidingWindow;
import io.tidemark.views.View;
import io.tidemark.views.ViewTotals;
import java.io.IOException;

/** Moves one view's window over each key's steps, on one thread, and keeps the wanted results. */
final class KeySweep {
  private final View view;
  private final ReplayResources resources;
  private final ResultLines lines;
  private final ExternalSorter results;
  private final GradeTally tally = new GradeTally();
  private final SortKey out = new SortKey();
  private SlidingWindow window;

  KeySweep(View view, ReplayResources resources, ResultLines lines, ExternalSorter results) {
    this.view = view;
    this.resources = resources;
    this.lines = lines;
    this.results = results;
    window = new SlidingWindow(view);
  }

  /** Takes all the steps of the key that the rows are at. */
  void sweep(StepRows steps) throws IOException {
    tally.beginKey();
    for (long end;
        (end = Math.min(steps.endMicros(), window.nextLeaveMicros())) != StepRows.NONE; ) {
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

  ReplayReport.ViewSummary summary() {
    return tally.summary(view.name());
  }

  private void sweepOnDisk(StepRows steps, long fromMicros) throws IOException {
    var spilled = new SpilledWindow(view, resources, window, fromMicros);
    window = new SlidingWindow(view);
    while (steps.endMicros() != StepRows.NONE) {
      spilled.add(steps.endMicros(), steps.take(resources.windowBytes() / 4));
    }
    spilled.sweep((end, hasFiled, totals) -> report(steps, end, hasFiled, totals));
  }

  private void report(StepRows key, long endMicros, boolean hasFiled, ViewTotals totals)
      throws IOException {
    boolean isAlert = tally.advance(totals.grade(view.having()));
    if (lines.wants(hasFiled, isAlert)) {
      results.add(ResultLines.encode(endMicros, key, hasFiled, isAlert, totals, out));
    }
  }
}
