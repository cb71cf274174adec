package io.tidemark.bench.load;

import io.tidemark.bench.record.FailureKind;
import io.tidemark.bench.record.Observations;
import io.tidemark.bench.record.ReceivedAlerts;
import io.tidemark.client.AlertStream;
import io.tidemark.client.ViewReader;
import io.tidemark.query.AlertPosition;
import io.tidemark.query.Answer;
import io.tidemark.result.IncompleteSpan;
import io.tidemark.result.ViewOutline;
import io.tidemark.result.ViewResult;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One region's subscription to one view's alerts. It notes when it has all of each window's. */
final class AlertRecorder implements AlertStream.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(AlertRecorder.class);

  private final ViewOutline view;
  private final Observations seen;
  private final Deque<ViewResult> open = new ArrayDeque<>();
  private volatile long nextEndMicros;

  private AlertRecorder(ViewOutline view, Observations seen) {
    this.view = view;
    this.seen = seen;
    nextEndMicros = view.endFrom(Math.max(seen.plan().firstWindow(), view.sinceMicros()) + 1);
  }

  static AlertRecorder start(ViewReader view, Observations seen) {
    AlertRecorder recorder = new AlertRecorder(view.outline(), seen);
    view.subscribe(AlertPosition.before(recorder.nextEndMicros), recorder);
    return recorder;
  }

  boolean isDone() {
    return nextEndMicros > seen.plan().endMicros();
  }

  @Override
  public void onAlert(ViewResult alert) {
    AlertPosition reached =
        open.isEmpty() ? AlertPosition.before(nextEndMicros) : AlertPosition.behind(open.getLast());
    if (AlertPosition.behind(alert).compareTo(reached) > 0) {
      open.add(alert);
    } else {
      fail(FailureKind.DISAGREEMENTS, alert + " came twice, or out of order");
    }
  }

  @Override
  public void onCompleteBefore(long endMicros) {
    long now = WallClock.nowMicros();
    for (long end = nextEndMicros; end < endMicros; end += view.stepMicros()) {
      List<ViewResult> alerts = new ArrayList<>();
      while (!open.isEmpty() && open.element().endMicros() <= end) {
        alerts.add(open.remove());
      }
      seen.alerts().add(ReceivedAlerts.Window.of(view.name(), end, now, alerts));
      LOG.debug("ALERTS {}", end);
    }
    nextEndMicros = endMicros;
  }

  @Override
  public void onIncompleteWindows(IncompleteSpan ends) {
    fail(FailureKind.MISSING_FINALS, ends.toString());
  }

  @Override
  public void onEnd(Answer why) {
    fail(FailureKind.MISSING_FINALS, "a subscription was ended with " + why);
  }

  private void fail(FailureKind kind, String what) {
    seen.failures().add(kind, 1, () -> "the alerts of " + view.name() + ": " + what);
  }
}
