package io.tidemark.cli.use;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.stream.Collectors;

/** Prints a view's results as they come: as a table's rows, or as the JSON that they came in. */
final class ViewTable {
  private static final String ROW = "%-24s  %-7s  %-24s %-9s %-20s %s%n";

  private final PrintWriter out;
  private final boolean json;

  /** The first word of the last heading. */
  private String heading = "";

  ViewTable(PrintWriter out, boolean json) {
    this.out = out;
    this.json = json;
  }

  void add(String line) throws IOException {
    if (json) {
      out.println(line);
      return;
    }
    JsonNode result = NodeHttp.JSON.readTree(line);
    boolean isEvent = result.has("id");
    String time = isEvent ? "LATEST" : "WINDOW END";
    if (!heading.equals(time)) {
      out.printf(ROW, time, "VERSION", isEvent ? "KEY, ID" : "KEY", "GRADE", "STATUS", "VALUES");
      heading = time;
    }
    out.printf(
        ROW,
        TextFormats.instant(result.get(isEvent ? "latest" : "window_end").asLong()),
        result.get("version").asText(),
        TextFormats.list(
            isEvent
                ? NodeHttp.JSON.createArrayNode().add(result.get("key")).add(result.get("id"))
                : result.get("key")),
        result.get("grade").asText(),
        result.get("status").asText()
            + (result.path("partial").asBoolean() ? ", partial" : "")
            + (result.path("closing").asBoolean() ? ", closing" : ""),
        result
            .get("values")
            .propertyStream()
            .map(value -> value.getKey() + "=" + withBounds(value.getValue()))
            .collect(Collectors.joining("  ")));
  }

  private static String withBounds(JsonNode bounds) {
    if (!bounds.has("low")) {
      return TextFormats.list(NodeHttp.JSON.createArrayNode().add(bounds.get("value")));
    }
    String value = text(bounds.get("value"));
    return bounds.get("low").equals(bounds.get("value"))
            && bounds.get("high").equals(bounds.get("value"))
        ? value
        : "%s (%s to %s)".formatted(value, text(bounds.get("low")), text(bounds.get("high")));
  }

  private static String text(JsonNode number) {
    return number.isNull() ? "null" : number.decimalValue().stripTrailingZeros().toPlainString();
  }
}
