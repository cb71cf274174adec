package io.tidemark.cli.use;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.cli.members.MembersResponse;
import java.io.PrintWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "list",
    description =
        "Shows each node's state, the copies that are missing, the work under way, and which single failure would now stall finals.",
    footer = {"%nExample:", "  tidemark members list --dir /tmp/six"})
final class MembersListCommand implements Runnable {
  private static final int MAX_LINES = 5;

  @Mixin private ClusterOptions options;

  @Option(names = "--all", description = "Prints long lists in full.")
  private boolean all;

  @Override
  public void run() {
    MembersResponse members = MembersCommand.connect(options).atFirstToAnswer().list();
    PrintWriter out = options.out();
    if (options.json) {
      out.println(members.json());
    } else {
      int width =
          members.nodes().stream().mapToInt(node -> placeOf(node).length()).reduce(12, Math::max);
      String row = "%-16s %-" + width + "s %-8s %-10s %5s %10s  %s%n";
      out.printf(row, "NODE", "REGION", "STATE", "HEALTH", "LANES", "PARTITIONS", "ADDRESS");
      for (JsonNode node : members.nodes()) {
        out.printf(
            row,
            node.get("name").asText(),
            placeOf(node),
            node.get("state").asText(),
            healthOf(node),
            node.path("lanes").asText(),
            node.path("partitions").asText(),
            node.get("http").asText());
      }
      printFindings(members);
      DiagnosisText.print(members.json().path("diagnosis"), options);
    }
    out.flush();
  }

  private void printFindings(MembersResponse members) {
    JsonNode json = members.json();
    options
        .out()
        .printf(
            "%nThe cluster now survives %s. Keys are computed in %s.%n",
            TextFormats.survival(json), TextFormats.ownerRegions(json));
    TextFormats.couldSurvive(json).ifPresent(options.out()::println);
    section("Removed:", members.removed(), null);
    section(
        "Missing copies:",
        MembersResponse.texts(json.get("missing_copies")),
        "No copy is missing.");
    section("Before you restart a node:", MembersResponse.texts(json.path("warnings")), null);
    section("Work under way:", members.work(), null);
    section(
        "One failure would now stall finals:",
        json.get("single_points_of_failure")
            .valueStream()
            .map(point -> point.get("node").asText() + ": " + point.get("reasons").get(0).asText())
            .toList(),
        json.get("stalls").isEmpty() ? "No single failure would stall finals." : null);
  }

  private void section(String title, List<String> lines, @Nullable String otherwise) {
    PrintWriter out = options.out();
    if (!lines.isEmpty()) {
      int shown = all ? lines.size() : Math.min(lines.size(), MAX_LINES);
      out.printf("%n%s%n", title);
      lines.subList(0, shown).forEach(line -> out.println("  " + line));
      if (shown < lines.size()) {
        out.printf("  and %d more, which --all shows%n", lines.size() - shown);
      }
    } else if (otherwise != null) {
      out.printf("%n%s%n", otherwise);
    }
  }

  private static String placeOf(JsonNode node) {
    String region = node.get("region").asText();
    return node.hasNonNull("zone") ? region + "@" + node.get("zone").asText() : region;
  }

  private static String healthOf(JsonNode node) {
    if (!node.get("answered").asBoolean()) {
      return "no answer";
    }
    return node.get("whole").asBoolean()
        ? "whole"
        : node.get("ready").asBoolean() ? "ready" : "not ready";
  }
}
