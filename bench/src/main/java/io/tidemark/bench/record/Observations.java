package io.tidemark.bench.record;

import static java.util.Objects.requireNonNull;

import io.tidemark.bench.traffic.GeneratedEvent;
import io.tidemark.bench.traffic.TrafficModel;
import io.tidemark.bench.workload.RunPlan;
import io.tidemark.event.Event;
import io.tidemark.result.Stage;
import io.tidemark.time.Stamp;
import java.util.List;
import java.util.Objects;

/** All that the clients of a run saw, apart from the finals' contents. */
public record Observations(
    TrafficModel traffic,
    ReceiptLog receiptLog,
    ProducerStatistics tally,
    FinalArrivals totals,
    FinalArrivals pairs,
    ReceivedAlerts alerts,
    Samples samples,
    FailureLog failures) {
  public static final List<Stage> STAGES = List.of(Stage.TOTALS_FINAL, Stage.FINAL);

  public static Observations empty(TrafficModel traffic) {
    FailureLog failures = new FailureLog();
    return new Observations(
        traffic,
        new ReceiptLog(traffic),
        new ProducerStatistics(),
        new FinalArrivals(),
        new FinalArrivals(),
        new ReceivedAlerts(failures),
        new Samples(),
        failures);
  }

  public RunPlan plan() {
    return traffic.plan();
  }

  public FinalArrivals timeline(Stage stage) {
    return stage == Stage.FINAL ? pairs : totals;
  }

  /** The last window that a saved copy touches. */
  public long lastWindow() {
    return plan().settings().windowOf(receiptLog.latest());
  }

  /** Whether a copy that the cluster shows has the content that was sent. If not, that is wrong. */
  public boolean confirms(long serial, Event found) {
    Event sent = new GeneratedEvent(traffic).at(serial).toEvent();
    Stamp stamp = Objects.requireNonNullElse(sent.stamp(), found.savedStamp());
    boolean same = sent.withStamp(stamp).equals(found.withSent(requireNonNull(sent.sent())));
    if (!same) {
      failures.add(FailureKind.WRONG, 1, () -> sent + " was saved as " + found);
    }
    return same;
  }

  public boolean isComplete(long window) {
    return totals.of(window).isComplete() && pairs.of(window).isComplete();
  }
}
