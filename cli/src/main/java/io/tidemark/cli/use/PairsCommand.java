package io.tidemark.cli.use;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.result.Status;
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
      "%nExits with 0 if the list is final; 3 if it is provisional; 5 if it is incomplete, after an accepted loss; "
          + ExitCodes.USUAL
    })
public final class PairsCommand implements Callable<Integer> {
  private static final String ROW = "%-24s %-24s %s%n";
  private static final int PAGE = 10_000;

  @Mixin private ClusterOptions options;
  @Mixin private WindowOptions window;

  @Parameters(paramLabel = "KEY", description = "The merchant.")
  private String key;

  @Option(names = "--grade", description = "certain, likely or possible (the default).")
  private String grade = "";

  @Option(names = "--authorization", paramLabel = "ID", description = "Only this one's pairs.")
  private @Nullable String authorization;

  @Option(names = "--limit", paramLabel = "N", description = "Stops after N. Default: lists all.")
  private long limit = Long.MAX_VALUE;

  @Override
  public Integer call() throws IOException {
    if (limit < 1) {
      throw options.misspelt("--limit is " + limit + "; it must be 1 or more.");
    }
    if ("".equals(authorization)) {
      // A node takes an empty parameter for none, and would list all.
      throw options.misspelt("--authorization can't be empty. To list all pairs, leave it out.");
    }
    NodeHttp node = options.connect();
    String path =
        "%s/keys/%s/pairs?grade=%s&authorization=%s"
            .formatted(
                window.path(node),
                NodeHttp.encode(key),
                NodeHttp.encode(grade),
                authorization == null ? "" : NodeHttp.encode(authorization));
    var progress = new ProgressLogger(options.err());
    long listed = 0;
    Status status = Status.FINAL;
    String next = "&" + window.waitParameter();
    while (next != null && listed < limit && !options.out().checkError()) {
      JsonNode page =
          node.get(path + next + "&limit=" + Math.min(PAGE, limit - listed), window.waitMicros);
      print(page.get("pairs"), listed == 0);
      listed += page.get("pairs").size();
      status = status.and(Status.parse(page.get("status").asText()));
      // The wait is also the time for an owner's work. A provisional page would use all of it up.
      String wait = status != Status.PROVISIONAL ? "&" + window.waitParameter() : "";
      next =
          page.get("next").isNull()
              ? null
              : wait + "&cursor=" + NodeHttp.encode(page.get("next").asText());
      progress.tick(listed, "pairs");
    }
    options
        .err()
        .printf(
            "%s pairs, %s%s.%n",
            TextFormats.count(listed), status.text(), next == null ? "" : "; there are more");
    return ExitCodes.of(status);
  }

  private void print(JsonNode pairs, boolean first) {
    var text = new StringBuilder();
    if (first && !options.json && !pairs.isEmpty()) {
      text.append(ROW.formatted("AUTHORIZATION", "SIGNAL", "GRADE"));
    }
    for (JsonNode pair : pairs) {
      text.append(
          options.json
              ? pair + System.lineSeparator()
              : ROW.formatted(
                  pair.get("authorization").asText(),
                  pair.get("signal").asText(),
                  pair.get("grade").asText()));
    }
    options.out().print(text);
    options.out().flush();
  }
}
