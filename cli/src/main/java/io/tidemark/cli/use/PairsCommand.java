package io.tidemark.cli.use;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "pairs",
    description = "Lists a key's pairs of authorization and signal in one window.",
    footer = {
      "%nExamples:",
      "  tidemark pairs --dir /tmp/six m42 --window 1799070000000000 --grade likely",
      "  tidemark pairs --dir /tmp/six m42 --authorization a1 --json",
      PagedList.EXIT_CODES
    })
public final class PairsCommand implements Callable<Integer> {
  private static final String ROW = "%-24s %-24s %s%n";

  @Mixin private ClusterOptions options;
  @Mixin private WindowOptions window;

  @Parameters(paramLabel = "KEY", description = "The merchant.")
  private String key;

  @Option(names = "--grade", description = "certain, likely or possible (the default).")
  private String grade = "";

  @Option(names = "--authorization", paramLabel = "ID", description = "Only this one's pairs.")
  private @Nullable String authorization;

  @Option(
      names = "--unpaired",
      paramLabel = "GRADE",
      description =
          "Lists the authorizations that have no signal instead: certain, likely or possible.")
  private @Nullable String unpaired;

  @Option(names = "--events", description = "With --json, gives each pair's events too.")
  private boolean events;

  @Option(names = "--limit", paramLabel = "N", description = "Stops after N. Default: lists all.")
  private long limit = Long.MAX_VALUE;

  @Override
  public Integer call() throws IOException {
    if ("".equals(authorization) || "".equals(unpaired)) {
      // A node takes an empty parameter for none, and would list all.
      throw options.misspelt(
          "--%s can't be empty. To list all pairs, leave it out."
              .formatted("".equals(unpaired) ? "unpaired" : "authorization"));
    }
    String filter =
        "unpaired=%s&events=%s&grade=%s&authorization=%s&"
            .formatted(
                unpaired == null ? "" : NodeHttp.encode(unpaired),
                events,
                NodeHttp.encode(grade),
                authorization == null ? "" : NodeHttp.encode(authorization));
    String heading = ROW.formatted("AUTHORIZATION", "SIGNAL", "GRADE");
    return new PagedList(options, window, "pairs", heading, PairsCommand::row)
        .print(key, filter, limit);
  }

  private static String row(JsonNode pair) {
    return ROW.formatted(
        pair.get("authorization").asText(),
        pair.get("signal").asText("-"),
        pair.get("grade").asText());
  }
}
