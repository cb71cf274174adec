package io.tidemark.bench.record;

import io.tidemark.bench.traffic.Draw;
import io.tidemark.bench.traffic.Traffic;
import io.tidemark.bench.workload.Plan;
import io.tidemark.event.Event;
import io.tidemark.result.Stage;
import io.tidemark.time.Stamp;
import java.util.List;
import java.util.Objects;

/** All that the clients of a run saw, apart from the finals' contents. */
public record Observations(
    Traffic traffic,
    Ledger ledger,
    Tally tally,
    Timeline totals,
    Timeline pairs,
    Samples samples,
    Verdict verdict) {
  public static final List<Stage> STAGES = List.of(Stage.TOTALS_FINAL, Stage.FINAL);

  public static Observations empty(Traffic traffic) {
    return new Observations(
        traffic,
        new Ledger(traffic),
        new Tally(),
        new Timeline(),
        new Timeline(),
        new Samples(),
        new Verdict());
  }

  public Plan plan() {
    return traffic.plan();
  }

  public Timeline timeline(Stage stage) {
    return stage == Stage.FINAL ? pairs : totals;
  }

  /** The last window that a saved copy touches. */
  public long lastWindow() {
    return plan().settings().windowOf(ledger.latest());
  }

  /** Whether a copy that the cluster shows has the content that was sent. If not, that is wrong. */
  public boolean confirms(long serial, Event found) {
    Event sent = new Draw(traffic).at(serial).toEvent();
    Stamp stamp = Objects.requireNonNullElse(sent.stamp(), found.stamp());
    boolean same = sent.withStamp(stamp).equals(found.withSent(sent.sent()));
    if (!same) {
      verdict.add(Failure.WRONG, 1, () -> sent + " was saved as " + found);
    }
    return same;
  }

  public boolean isComplete(long window) {
    return totals.of(window).isComplete() && pairs.of(window).isComplete();
  }
}
