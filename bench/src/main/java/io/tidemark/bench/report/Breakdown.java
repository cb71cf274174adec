package io.tidemark.bench.report;

import io.tidemark.host.Milestone;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;

/**
 * Splits the usual window's wait at the stages that the nodes report. Each stage is timed on the
 * node where it comes last, and that node may not be on a final's way: a final needs only a
 * majority of a lane's holders, and only the quickest owner. Such a time shows itself by being out
 * of order. The part that ends there is then unknown, and its time is counted in the next known
 * part.
 */
final class Breakdown {
  private Breakdown() {}

  /**
   * Returns the parts in order, with NaN for those that are unknown. All times are in milliseconds
   * from the window's end.
   *
   * @param dueMs when the window's end could first be promised
   */
  static Map<String, Double> parts(double dueMs, Map<String, Double> stageMs, double deliveredMs) {
    Map<String, Double> parts = new LinkedHashMap<>();
    double before = dueMs;
    for (Milestone milestone : Milestone.values()) {
      double reached = reachedMs(milestone, stageMs);
      boolean onTheWay =
          reached >= before
              && !(reached > deliveredMs)
              && !comesAfterALaterStage(milestone, stageMs);
      parts.put(partBefore(milestone), onTheWay ? reached - before : Double.NaN);
      before = onTheWay ? reached : before;
    }
    parts.put("delivery", deliveredMs >= before ? deliveredMs - before : Double.NaN);
    return parts;
  }

  private static boolean comesAfterALaterStage(Milestone milestone, Map<String, Double> stageMs) {
    return Arrays.stream(Milestone.values())
        .skip(milestone.ordinal() + 1)
        .anyMatch(later -> reachedMs(later, stageMs) < reachedMs(milestone, stageMs));
  }

  private static double reachedMs(Milestone milestone, Map<String, Double> stageMs) {
    return stageMs.getOrDefault(milestone.name().toLowerCase(Locale.ROOT), Double.NaN);
  }

  private static String partBefore(Milestone milestone) {
    return switch (milestone) {
      case PROMISED -> "batching";
      case SYNCED -> "sync";
      case COMMITTED -> "replication";
      case RELAYED -> "to_relay";
      case FED -> "to_owner";
      case COMPUTED -> "computing";
    };
  }
}
