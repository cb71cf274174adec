package io.tidemark.simulator.client;

import io.tidemark.history.Ranges;
import io.tidemark.query.AlertPosition;
import io.tidemark.query.AlertSubscription;
import io.tidemark.query.Answer;
import io.tidemark.query.HedgedReads;
import io.tidemark.result.ViewOutline;
import io.tidemark.result.ViewResult;
import io.tidemark.simulator.check.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;

/**
 * Follows a view's alerts through one node at a time, and takes its position with it when it moves.
 */
public final class AlertSubscriber {
  final ViewOutline view;

  private final SimulatedCluster nodes;
  private List<ViewResult> alerts = new ArrayList<>();
  private Ranges incomplete = Ranges.NONE;
  private AlertSubscription subscription;
  private AlertPosition start;
  private HedgedReads reads;

  public AlertSubscriber(
      SimulatedCluster nodes, ViewOutline view, long fromMicros, HedgedReads reads) {
    this.nodes = nodes;
    this.view = view;
    subscribe(reads, AlertPosition.before(fromMicros));
    start = subscription.position();
  }

  public long nextEndMicros() {
    return view.endFrom(subscription.position().endMicros());
  }

  void moveTo(HedgedReads other) {
    subscription.cancel();
    subscribe(other, AlertPosition.parse(subscription.place().format()));
  }

  /** Ends the subscription, and hands in all that it delivered for checking. */
  public void close() {
    subscription.cancel();
    nodes.views().followed(view.id(), start, subscription.position(), incomplete, alerts);
    alerts = new ArrayList<>();
    start = subscription.position();
  }

  private void subscribe(HedgedReads through, AlertPosition from) {
    reads = through;
    subscription = new AlertSubscription(reads, view, from);
    subscription.next(this::take);
  }

  private void take(AlertSubscription.Batch batch) {
    alerts.addAll(batch.alerts());
    batch
        .incomplete()
        .forEach(span -> incomplete = incomplete.with(span.fromMicros(), span.untilMicros()));
    if (batch.end() == null) {
      subscription.next(this::take);
    } else if (batch.end() instanceof Answer.Removed) {
      close();
      subscribe(reads, AlertPosition.before(nodes.world().nowMicros()));
      start = subscription.position();
    }
  }
}
