package io.tidemark.replay;

import io.tidemark.time.Stamp;
import io.tidemark.views.Partial;
import io.tidemark.views.View;
import io.tidemark.views.ViewCatalog;
import java.io.IOException;
import java.io.Writer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sends one thread's events on: to their steps, or first to their view's subqueries. */
final class ViewInlet implements CopyRows.Counted {
  private final List<View> views;
  private final StepRows.Maker steps;
  private final PairRows.Writer pairs;

  ViewInlet(List<View> views, int thread, Shuffle steps, PairRows pairs) {
    this.views = views.stream().map(View::withoutSubqueriesInWhere).toList();
    this.steps = new StepRows.Maker(views, steps.inlet(thread));
    this.pairs = pairs.new Writer(thread);
  }

  @Override
  public void accept(Stamp stamp, @Nullable Object[] row) throws IOException {
    for (int view = 0; view < views.size(); view++) {
      offerAsSignal(view, stamp, row);
      if (mayTake(view, row)) {
        add(view, stamp, StepRows.NONE, row);
      }
    }
  }

  void offerAsSignal(int view, Stamp stamp, @Nullable Object[] row) throws IOException {
    if (row[ViewCatalog.AMOUNT] == null) {
      pairs.addSignal(view, stamp, row);
    }
  }

  boolean mayTake(int view, @Nullable Object[] row) {
    return views.get(view).takes(row);
  }

  /** Adds an event that the view {@link #mayTake}, and that begins before its last end. */
  void add(int view, Stamp stamp, long lastEndMicros, @Nullable Object[] row) throws IOException {
    if (pairs.hasSubqueries(view)) {
      pairs.addAuthorization(view, stamp, lastEndMicros, row);
    } else if (views.get(view).isPerEvent()) {
      steps.addRecord(view, null, stamp, row);
    } else {
      steps.add(
          view,
          stamp,
          lastEndMicros,
          row,
          (roles, out) -> Partial.writeEvent(views.get(view), row, roles, out));
    }
  }
}
