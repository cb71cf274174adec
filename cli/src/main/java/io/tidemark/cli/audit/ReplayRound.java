package io.tidemark.cli.audit;

import io.tidemark.cluster.Settings;
import io.tidemark.history.Ranges;
import io.tidemark.membership.IncompleteWindows;
import io.tidemark.result.Status;

/** Some windows of a {@link HistoryReplay}, and how far the logs vouch for them. */
public final class ReplayRound {
  private final WindowSpan windows;
  private final WindowSpan decided;
  private final IncompleteWindows withoutAllEvents;
  private final LaneExtent logs;
  private final long committedBeforeMicros;

  /** The source has all events that can affect the {@code decided} windows, or soon will. */
  ReplayRound(
      Settings settings,
      WindowSpan windows,
      WindowSpan decided,
      IncompleteWindows withoutAllEvents,
      LaneExtent logs) {
    this.windows = windows;
    this.decided =
        new WindowSpan(
            Math.max(windows.fromMicros(), decided.fromMicros()),
            Math.min(windows.toMicros(), decided.toMicros()));
    this.withoutAllEvents = withoutAllEvents;
    this.logs = logs;
    committedBeforeMicros = WindowSpan.decidedBy(logs.committedFrontier(), settings);
  }

  public WindowSpan windows() {
    return windows;
  }

  /**
   * It is provisional if the logs end too early. It is incomplete if they lack events that may bear
   * on it, after an accepted loss or because {@code keep} has removed those.
   */
  public Status totalsStatus(int partition, long window) {
    return status(window, withoutAllEvents.of(partition).totals());
  }

  public Status pairsStatus(int partition, long window) {
    return status(window, withoutAllEvents.of(partition).pairs());
  }

  private Status status(long window, Ranges incomplete) {
    if (window >= committedBeforeMicros) {
      return Status.PROVISIONAL;
    }
    return decided.contains(window) && !incomplete.contains(window)
        ? Status.FINAL
        : Status.INCOMPLETE;
  }

  /** The windows that start before this get no more events. */
  long settledBeforeMicros() {
    return committedBeforeMicros;
  }

  WindowSpan decided() {
    return decided;
  }

  IncompleteWindows withoutAllEvents() {
    return withoutAllEvents;
  }

  LaneExtent logs() {
    return logs;
  }
}
