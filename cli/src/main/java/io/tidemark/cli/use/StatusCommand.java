package io.tidemark.cli.use;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.server.runtime.SetupException;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "status",
    description = "Shows up to when results are final, who is waited for, and how each node is.",
    footer = {
      "%nExamples:",
      "  tidemark status --dir /tmp/six",
      "  tidemark status --url https://10.0.0.7:7400 --ca tls/ca.pem --json",
      "%nExits with 0 if every node is ready; 3 if not; " + ExitCodes.USUAL
    })
public final class StatusCommand implements Callable<Integer> {
  private static final String ROW = "%-16s %-16s %-28s %11s %10s  %s%n";
  private static final int MAX_LISTED = 24;
  private static final int MAX_ASKED_WHY = 6;

  @Mixin private ClusterOptions options;

  @Option(names = "--all", description = "Lists the healthy nodes of a large cluster too.")
  private boolean all;

  @Override
  public Integer call() throws IOException {
    NodeHttp node = options.connect();
    JsonNode nodes = node.get("/v1/cluster").get("nodes");
    ObjectNode status = (ObjectNode) node.get("/v1/status");
    long ready = nodes.valueStream().filter(StatusCommand::isReady).count();
    if (options.json) {
      options.out().println(status.<JsonNode>set("nodes", nodes));
    } else {
      printProgress(status, options.out());
      options.out().printf("Nodes        %s of %s ready%n", ready, nodes.size());
      printNodes(
          nodes
              .valueStream()
              .filter(n -> all || nodes.size() <= MAX_LISTED || !isReady(n))
              .toList());
      printReasons(node, status, nodes);
    }
    return ready == nodes.size() ? ExitCodes.OK : ExitCodes.NO;
  }

  private static void printProgress(JsonNode status, PrintWriter out) {
    JsonNode frontier = status.get("frontier");
    out.printf(
        "Final up to  %s, as seen from %s%n",
        frontier.isNull() ? "nothing yet" : TextFormats.instant(frontier.asLong()),
        status.get("node").asText());
    if (!frontier.isNull() && !status.get("now").isNull()) {
      out.printf(
          "Behind by    %s%n", TextFormats.millis(status.get("now").asLong() - frontier.asLong()));
    }
    for (JsonNode span : status.path("incomplete")) {
      out.printf("Incomplete   %s%n", TextFormats.incompleteSpan(span));
    }
    long jump = status.path("clock_jump").asLong();
    if (jump != 0) {
      out.printf(
          "Clocks       most have jumped %s; see 'tidemark clock accept --help'%n",
          ClockCommand.describe(jump));
    }
    List<String> names = waitedFor(status);
    out.printf("Waiting for  %s%n", names.isEmpty() ? "nobody" : String.join(", ", names));
    out.printf("Survives     %s%n", TextFormats.survival(status));
    out.printf("Owners in    %s%n", TextFormats.ownerRegions(status));
    List<String> small =
        status.path("witnesses_span_regions").valueStream().map(JsonNode::asText).toList();
    if (!small.isEmpty()) {
      out.printf("Witnesses    %s%n", ClockCommand.describeSmallRegions(small));
    }
  }

  private void printNodes(List<JsonNode> nodes) {
    if (!nodes.isEmpty()) {
      options.out().printf("%n" + ROW, "NODE", "STATE", "CLOCK", "SAVED", "REFUSED", "ADDRESS");
    }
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
  }

  /** Only a node itself knows why it is not ready, and which holds keep its frontier back. */
  private void printReasons(NodeHttp cluster, JsonNode status, JsonNode nodes) {
    List<String> waitedFor = waitedFor(status);
    List<String> reasons =
        nodes
            .valueStream()
            .filter(node -> node.get("answered").asBoolean())
            .filter(node -> !isReady(node) || waitedFor.contains(node.get("name").asText()))
            .limit(MAX_ASKED_WHY)
            .flatMap(
                node ->
                    reasonsOf(cluster.only(node.get("http").asText()))
                        .map(why -> node.get("name").asText() + ": " + why))
            .toList();
    if (!reasons.isEmpty()) {
      options.out().println();
      reasons.forEach(options.out()::println);
    }
  }

  private static Stream<String> reasonsOf(NodeHttp node) {
    try {
      JsonNode status = node.get("/v1/status");
      return Stream.concat(
          status.get("not_ready").valueStream().map(JsonNode::asText),
          status
              .get("holds")
              .propertyStream()
              .map(
                  hold ->
                      "The hold '%s' keeps its frontier at %s. The token '%s' placed it."
                          .formatted(
                              hold.getKey(),
                              TextFormats.instant(hold.getValue().asLong()),
                              status.path("holds_placed_by").path(hold.getKey()).asText())));
    } catch (IOException | SetupException e) {
      return Stream.of("It can't be reached from here, to ask why.");
    }
  }

  private static List<String> waitedFor(JsonNode status) {
    return status.get("held_back_by").valueStream().map(JsonNode::asText).toList();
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
    return isReady(node) ? "ready" : "not ready";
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
