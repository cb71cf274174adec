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
 * Follows the alerts of a view's name through one node at a time, and takes its position with it
 * when it moves.
 */
public final class AlertSubscriber {
  private final SimulatedCluster nodes;
  private AlertSubscription subscription;
  private HedgedReads reads;

  /** It is owed the alerts from there on, of every view. */
  private AlertPosition begin;

  /** These five are about the view that gave its last batch. */
  private ViewOutline view;

  private List<ViewResult> alerts = new ArrayList<>();
  private Ranges incomplete = Ranges.NONE;
  private AlertPosition start;
  private AlertPosition reached;

  public AlertSubscriber(
      SimulatedCluster nodes, ViewOutline view, long fromMicros, HedgedReads reads) {
    this.nodes = nodes;
    this.view = view;
    this.reads = reads;
    beginAt(fromMicros);
  }

  private void beginAt(long fromMicros) {
    begin = AlertPosition.before(fromMicros);
    subscribe(reads, begin);
    view = subscription.view();
    start = begin;
    reached = begin;
  }

  public long nextEndMicros() {
    return subscription.position().nextEndMicros(nodes.world().layout().schema(), view.name());
  }

  /** It also goes on if its view had been dropped. */
  public void moveTo(HedgedReads other) {
    subscription.cancel();
    subscribe(other, AlertPosition.parse(subscription.position().format()));
  }

  /** Ends the subscription, and hands in all that it delivered for checking. */
  public void close() {
    subscription.cancel();
    handIn();
  }

  private void handIn() {
    nodes.views().followed(view, start, reached, incomplete, alerts);
    alerts = new ArrayList<>();
    incomplete = Ranges.NONE;
    start = reached;
  }

  private void subscribe(HedgedReads through, AlertPosition from) {
    reads = through;
    subscription = new AlertSubscription(reads, view, from);
    subscription.next(this::take);
  }

  private void take(AlertSubscription.Batch batch) {
    if (batch.end() instanceof Answer.Removed) {
      close();
      beginAt(nodes.world().nowMicros());
      return;
    } else if (batch.end() != null) {
      return;
    }
    if (batch.view().id() != view.id()) {
      handIn();
      nodes.views().wentOn(view, reached, batch.view(), begin);
      // It comes to an earlier view only if a loss has taken the later one back.
      start = batch.view().id() > view.id() ? begin : reached;
      view = batch.view();
    }
    if (batch.takenBack() != null) {
      nodes.views().toldOfALostView();
    }
    alerts.addAll(batch.alerts());
    reached = batch.position();
    batch
        .incomplete()
        .forEach(span -> incomplete = incomplete.with(span.fromMicros(), span.untilMicros()));
    subscription.next(this::take);
  }
}
