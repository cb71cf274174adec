package io.tidemark.cli.use;

import static io.tidemark.cli.use.TextFormats.count;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.replay.ReplayReport;
import java.io.PrintWriter;

/** What {@code replay} prints at its end. */
record ReplaySummary(ReplayReport report) {
  void printWarnings(PrintWriter err) {
    ReplayReport.Input input = report.input();
    if (!input.unknownColumns().isEmpty()) {
      err.printf("Columns that were not read: %s.%n", String.join(", ", input.unknownColumns()));
    }
    if (!input.absentColumns().isEmpty()) {
      err.printf(
          "Columns that views use, and no event has: %s.%n",
          String.join(", ", input.absentColumns()));
    }
    if (report.repeats().differing() > 0) {
      err.printf(
          "Rows that share an id with another, differ from it, and did not count: %s. One has the id"
              + " '%s'. If each row is an event of its own, add --id-prefix row.%n",
          count(report.repeats().differing()), report.repeats().differingId());
    }
  }

  void printTable(PrintWriter out) {
    out.printf(
        "Replayed %s events from %s to %s. Repeats left out: %s.%n%n",
        count(events()),
        TextFormats.instant(report.input().firstMicros()),
        TextFormats.instant(report.input().lastMicros()),
        count(report.repeats().rows()));
    int width = report.views().stream().mapToInt(view -> view.name().length()).reduce(4, Math::max);
    String line = "%-" + width + "s  %11s  %12s  %10s  %10s  %10s  %10s%n";
    out.printf(line, "VIEW", "KEYS", "KEYS ALERTED", "INCIDENTS", "CERTAIN", "LIKELY", "POSSIBLE");
    for (ReplayReport.ViewSummary view : report.views()) {
      out.printf(
          line,
          view.name(),
          count(view.keys()),
          count(view.alertedKeys()),
          count(view.incidents()),
          count(view.certain()),
          count(view.likely()),
          count(view.possible()));
    }
    out.printf(
        "%nAn incident lasts from a key's alert until it clears, and counts under its highest grade.%n");
  }

  void printJson(PrintWriter out) {
    ObjectNode summary =
        JsonNodeFactory.instance
            .objectNode()
            .put("events", events())
            .put("repeats", report.repeats().rows())
            .put("differing_repeats", report.repeats().differing())
            .put("first", report.input().firstMicros())
            .put("last", report.input().lastMicros());
    ArrayNode views = summary.putArray("views");
    for (ReplayReport.ViewSummary view : report.views()) {
      views
          .addObject()
          .put("name", view.name())
          .put("keys", view.keys())
          .put("keys_alerted", view.alertedKeys())
          .put("incidents", view.incidents())
          .put("certain", view.certain())
          .put("likely", view.likely())
          .put("possible", view.possible())
          .put("alerts", view.alerts());
    }
    out.println(summary);
  }

  private long events() {
    return report.input().rows() - report.repeats().rows();
  }
}
