package io.tidemark.cli.use;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.cli.members.MembersClient;
import io.tidemark.cli.members.MembersResponse;
import io.tidemark.time.Micros;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "status",
    description = "Shows up to when results are final, what is wrong and why, and what to do next.",
    footer = {
      "%nExamples:",
      "  tidemark status --dir /tmp/six",
      "  tidemark status --url https://10.0.0.7:7400 --ca tls/ca.pem --json",
      "%nExits with 0 if every node is ready; 3 if not; " + ExitCodes.USUAL
    })
public final class StatusCommand implements Callable<Integer> {
  private static final String ROW = "%-16s %-16s %-28s %11s %10s  %s%n";
  private static final int MAX_LISTED = 24;
  private static final int MAX_NAMED = 5;

  /** A larger cluster is asked about gateways only if the node that answers has some. */
  private static final int MAX_ASKED_FOR_GATEWAYS = 64;

  @Mixin private ClusterOptions options;

  @Option(names = "--all", description = "Lists every node of a large cluster too.")
  private boolean all;

  @Override
  public Integer call() {
    MembersClient client = MembersCommand.connect(options).atFirstToAnswer();
    ObjectNode status = (ObjectNode) client.status();
    JsonNode members = client.list().json();
    JsonNode nodes = members.get("nodes");
    JsonNode diagnosis = members.path("diagnosis");
    boolean hadGateways = GatewaysText.areInUse(status);
    boolean mayHaveGateways =
        hadGateways || (status.has("gateway_links") && nodes.size() <= MAX_ASKED_FOR_GATEWAYS);
    Optional<JsonNode> gateways =
        mayHaveGateways ? client.gateways().filter(GatewaysText::areInUse) : Optional.empty();
    if (options.json) {
      gateways.ifPresent(sums -> status.set("gateways", sums));
      status.set("diagnosis", diagnosis);
      options.out().println(status.<JsonNode>set("nodes", nodes));
    } else {
      printProgress(status, options.out());
      long ready = nodes.valueStream().filter(StatusCommand::isReady).count();
      options.out().printf("Nodes        %s of %s ready%n", ready, nodes.size());
      if (gateways.isPresent()) {
        GatewaysText.printSums(gateways.get(), options.out());
      } else if (hadGateways) {
        options.out().println("Gateways     not known, since this node did not give their sums");
      }
      printNodes(worthListing(nodes, diagnosis));
      gateways.ifPresent(sums -> GatewaysText.printWorst(sums, options.out()));
      DiagnosisText.print(diagnosis, options);
    }
    return nodes.valueStream().allMatch(StatusCommand::isReady) ? ExitCodes.OK : ExitCodes.NO;
  }

  /**
   * Of a large cluster, only a few of the nodes where some cause lies, and of those that are not
   * ready.
   */
  private List<JsonNode> worthListing(JsonNode nodes, JsonNode diagnosis) {
    if (all || nodes.size() <= MAX_LISTED) {
      return nodes.valueStream().toList();
    }
    List<JsonNode> names =
        diagnosis
            .path("incidents")
            .valueStream()
            .flatMap(incident -> incident.get("nodes").valueStream().limit(MAX_NAMED))
            .toList();
    List<JsonNode> unready =
        nodes.valueStream().filter(node -> !isReady(node)).limit(MAX_NAMED).toList();
    return nodes
        .valueStream()
        .filter(node -> names.contains(node.get("name")) || unready.contains(node))
        .toList();
  }

  private static void printProgress(JsonNode status, PrintWriter out) {
    JsonNode frontier = status.get("frontier");
    out.printf(
        "Final up to  %s, as seen from %s%n",
        frontier.isNull() ? "a time that is not known yet" : TextFormats.instant(frontier.asLong()),
        status.get("node").asText());
    if (!frontier.isNull() && !status.get("now").isNull()) {
      out.printf(
          "Behind by    %s%n", TextFormats.millis(status.get("now").asLong() - frontier.asLong()));
    }
    for (JsonNode span : status.path("incomplete")) {
      out.printf("Incomplete   %s%n", TextFormats.incompleteSpan(span));
    }
    out.printf("Waiting for  %s%n", waitedFor(status));
    out.printf("Survives     %s%n", TextFormats.survival(status));
    TextFormats.couldSurvive(status).ifPresent(advice -> out.printf("             %s%n", advice));
    out.printf("Owners in    %s%n", TextFormats.ownerRegions(status));
    List<String> small =
        status.path("witnesses_span_regions").valueStream().map(JsonNode::asText).toList();
    if (!small.isEmpty()) {
      out.printf("Witnesses    %s%n", ClockCommand.describeSmallRegions(small));
    }
  }

  private void printNodes(List<JsonNode> nodes) {
    if (nodes.isEmpty()) {
      return;
    }
    options.out().printf("%n" + ROW, "NODE", "STATE", "CLOCK", "SAVED", "REFUSED", "ADDRESS");
    for (JsonNode node : nodes) {
      options
          .out()
          .printf(
              ROW,
              node.get("name").asText(),
              stateOf(node),
              describeClock(node.path("clock")),
              node.has("saved") ? TextFormats.count(node.get("saved").asLong()) : "",
              node.has("refused") ? TextFormats.count(node.get("refused").asLong()) : "",
              node.get("http").asText());
    }
    options
        .out()
        .println(
            "CLOCK is measured against the median trusted clock, or else the time that was last believed, to within half a round trip. A slow answer can hide an offset.");
  }

  private static String waitedFor(JsonNode status) {
    List<String> names = MembersResponse.texts(status.get("held_back_by"));
    if (names.size() > MAX_NAMED) {
      return names.size() + " lanes";
    }
    return names.isEmpty() ? "nobody" : "the lanes of " + String.join(", ", names);
  }

  private static boolean isSpared(JsonNode node) {
    return node.path("spared").asBoolean();
  }

  private static boolean isReady(JsonNode node) {
    return node.path("ready").asBoolean();
  }

  private static String stateOf(JsonNode node) {
    if (!node.get("answered").asBoolean()) {
      return "no answer";
    } else if (!node.at("/clock/trusted").asBoolean()) {
      return "clock untrusted";
    }
    return !isReady(node) ? "not ready" : isSpared(node) ? "spared" : "ready";
  }

  private static String describeClock(JsonNode clock) {
    if (!clock.hasNonNull("earliest")) {
      return "";
    }
    return String.format(
        Locale.ROOT,
        "%+,d to %+,d ms",
        clock.get("earliest").asLong() / Micros.MILLI,
        clock.get("latest").asLong() / Micros.MILLI);
  }
}
