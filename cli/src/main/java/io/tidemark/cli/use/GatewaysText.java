package io.tidemark.cli.use;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.PrintWriter;
import java.util.Locale;

/** The answer of {@code /v1/gateways}, for people. */
final class GatewaysText {
  private static final String ROW = "%-20s %-16s %-9s %13s %14s %12s%n";

  private GatewaysText() {}

  static void printSums(JsonNode gateways, PrintWriter out) {
    out.printf(
        "Gateways     %s connected, %s of them witnesses and %s outvoted; %s of their events stamped again%n",
        gateways.get("connected"),
        gateways.get("witnesses"),
        gateways.get("outvoted"),
        restamped(gateways));
  }

  static void printWorst(JsonNode gateways, PrintWriter out) {
    if (!gateways.path("worst").isEmpty()) {
      out.printf(
          "%n" + ROW, "WORST GATEWAYS", "NODE", "CLOCK", "EVENTS", "STAMPED AGAIN", "PASSED OVER");
    }
    for (JsonNode one : gateways.path("worst")) {
      out.printf(
          ROW,
          one.get("name").asText(),
          one.get("node").asText("none"),
          one.get("outvoted").asBoolean() ? "outvoted" : "",
          TextFormats.count(one.get("events").asLong()),
          restamped(one),
          TextFormats.count(one.get("passed_over").asLong()));
    }
  }

  private static String restamped(JsonNode counts) {
    return String.format(
        Locale.ROOT,
        "%.2f%%",
        100 * counts.get("restamped").asDouble() / Math.max(1, counts.get("events").asLong()));
  }
}
