package io.tidemark.cli.use;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.PrintWriter;
import java.util.Locale;

/** The answer of {@code /v1/gateways}, for people. */
final class GatewaysText {
  private static final String ROW = "%-20s %-16s %-9s %13s %14s %12s%n";

  private GatewaysText() {}

  /** Takes the sums, or a node's status. Nodes of 0.4.0 tell only of those that are connected. */
  static boolean areInUse(JsonNode json) {
    return json.path("had_gateways").asBoolean()
        || json.path("connected").asInt() + json.path("gateway_links").asInt() > 0;
  }

  static void printSums(JsonNode gateways, PrintWriter out) {
    if (gateways.path("connected").asInt() == 0) {
      out.println("Gateways     0 connected. All have gone, so no events come that way");
    } else {
      out.printf(
          "Gateways     %s connected, %s of them witnesses and %s outvoted; %s of their events stamped again%n",
          gateways.get("connected"),
          gateways.get("witnesses"),
          gateways.get("outvoted"),
          restamped(gateways));
    }
    int silent = gateways.path("unanswered").size();
    if (silent > 0) {
      out.printf(
          "             Those of the nodes that did not answer (%s) are not counted%n", silent);
    }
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
