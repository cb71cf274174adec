package io.tidemark.bench.report;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.PrintWriter;
import java.util.Locale;
import java.util.stream.Collectors;

/** The report for people: the same fields under the same names, one to a line. */
final class ReportTable {
  private ReportTable() {}

  static void print(JsonNode report, PrintWriter out) {
    out.println();
    report.properties().forEach(field -> print(field.getKey(), field.getValue(), out));
    out.flush();
  }

  private static void print(String name, JsonNode value, PrintWriter out) {
    if (value.isArray()) {
      value.forEach(item -> line(name, item, out));
    } else if (!value.isEmpty() && value.valueStream().allMatch(JsonNode::isObject)) {
      out.println(name);
      value.properties().forEach(field -> line("  " + field.getKey(), field.getValue(), out));
    } else {
      line(name, value, out);
    }
  }

  private static void line(String name, JsonNode value, PrintWriter out) {
    out.printf("%-27s %s%n", name, text(value));
  }

  private static String text(JsonNode value) {
    if (value.has("p50")) {
      return "p50 %8s   p99 %8s   max %8s"
          .formatted(text(value.get("p50")), text(value.get("p99")), text(value.get("max")));
    }
    if (value.isObject() && !value.isEmpty()) {
      return value
          .propertyStream()
          .map(field -> field.getKey() + " " + text(field.getValue()))
          .collect(Collectors.joining(", "));
    }
    if (value.isArray()) {
      return value.toString();
    }
    return value.isNull() || value.isObject()
        ? "-"
        : value.isIntegralNumber()
            ? String.format(Locale.ROOT, "%,d", value.asLong())
            : value.asText();
  }
}
