package io.tidemark.cli.use;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.result.Status;
import io.tidemark.time.Micros;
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

  /** A node is silent while it reads a busy key's events. */
  private static final long HASHING_MICROS = 120 * Micros.SECOND;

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

  @Option(
      names = "--sha256",
      description = "Prints the SHA-256 of the events that decide the pairs, in place of the list.")
  private boolean sha256;

  @Override
  public Integer call() throws IOException {
    if (sha256) {
      return printHash();
    }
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

  private int printHash() throws IOException {
    if (!grade.isEmpty()
        || authorization != null
        || unpaired != null
        || events
        || limit != Long.MAX_VALUE) {
      throw options.misspelt("--sha256 stands for the whole list, so it takes no filter or limit.");
    }
    NodeHttp node = options.connect();
    String path =
        "%s/keys/%s/pairs/sha256?%s"
            .formatted(window.path(node), NodeHttp.encode(key), window.waitParameter());
    JsonNode answer = node.get(path, window.waitMicros + HASHING_MICROS);
    Status status = Status.parse(answer.get("status").asText());
    if (options.json || status == Status.FINAL) {
      options.out().println(options.json ? answer : answer.get("sha256").asText());
    } else {
      options
          .err()
          .printf("There is no hash, since this window or a neighbour is %s.%n", status.text());
    }
    return ExitCodes.of(status);
  }

  private static String row(JsonNode pair) {
    return ROW.formatted(
        pair.get("authorization").asText(),
        pair.get("signal").asText("-"),
        pair.get("grade").asText());
  }
}
