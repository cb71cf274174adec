package io.tidemark.replay;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a replay read, and how often each view would have alerted. */
public record ReplayReport(Input input, Repeats repeats, List<ViewSummary> views) {
  /**
   * The times are those of the first and the last midpoint.
   *
   * @param unknownColumns the input has these, and events don't
   * @param absentColumns views use these, and the input lacks them
   */
  public record Input(
      long rows,
      long firstMicros,
      long lastMicros,
      List<String> unknownColumns,
      List<String> absentColumns) {}

  /**
   * The rows that did not count.
   *
   * @param differing those with another amount, device or field than the copy that counted
   */
  public record Repeats(long rows, long differing, @Nullable String differingId) {}

  /**
   * An incident lasts from when a key's grade leaves {@code none} until it is back there. Each is
   * counted under the highest grade that it reached.
   *
   * @param alerts all changes of grade, so at least two for each incident
   */
  public record ViewSummary(
      String name,
      long keys,
      long alertedKeys,
      long certain,
      long likely,
      long possible,
      long alerts) {
    public long incidents() {
      return certain + likely + possible;
    }

    ViewSummary plus(ViewSummary other) {
      return new ViewSummary(
          name,
          keys + other.keys,
          alertedKeys + other.alertedKeys,
          certain + other.certain,
          likely + other.likely,
          possible + other.possible,
          alerts + other.alerts);
    }
  }
}
