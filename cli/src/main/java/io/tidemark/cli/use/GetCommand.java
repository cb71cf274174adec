package io.tidemark.cli.use;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.result.Status;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "get",
    description = "Shows a key's result in one window, all keys' results, or one event.",
    footer = {
      "%nExamples:",
      "  tidemark get --dir /tmp/six m42 --window 2027-01-04T13:40:00Z",
      "  tidemark get --dir /tmp/six m42 --event a1",
      "  tidemark get --url http://127.0.0.1:7400 --json",
      "%nExits with 0 if the answer is final; 3 if it is provisional or the event is not found so far; "
          + "4 if it was not saved and never will be, which takes --sent; "
          + "5 if it is incomplete, after an accepted loss; "
          + ExitCodes.USUAL
    })
public final class GetCommand implements Callable<Integer> {
  private static final int NOT_FOUND = 404;

  @Mixin private ClusterOptions options;
  @Mixin private WindowOptions window;

  @Parameters(arity = "0..1", paramLabel = "KEY", description = "The merchant. Default: all.")
  private String key;

  @Option(names = "--event", paramLabel = "ID", description = "Shows this event of the key.")
  private @Nullable String event;

  @Option(names = "--kind", description = "The event's kind. Default: authorization.")
  private String kind = "";

  @Option(
      names = "--sent",
      paramLabel = "TIME",
      converter = TextFormats.TimeConverter.class,
      description =
          "When the event was sent: for one that is over two horizons old, or to be sure that it was not saved.")
  private @Nullable Long sent;

  @Override
  public Integer call() throws IOException {
    if (event != null && key == null) {
      throw options.misspelt("--event needs the event's KEY too.");
    }
    NodeHttp node = options.connect();
    if (event != null) {
      return showEvent(node, event);
    }
    return ExitCodes.of(showResults(node));
  }

  private Status showResults(NodeHttp node) throws IOException {
    String path = window.path(node) + (key == null ? "" : "/keys/" + NodeHttp.encode(key));
    var table = new ResultTable(options.out(), options.json);
    Status status = Status.FINAL;
    long completeBefore = Micros.NEVER;
    try (var lines = node.open(path + "?" + window.waitParameter(), window.waitMicros, Map.of())) {
      for (String line; (line = lines.readLine()) != null; ) {
        table.add(line);
        JsonNode result = NodeHttp.JSON.readTree(line);
        status = status.and(Status.parse(result.at("/pairs/status").asText()));
        completeBefore =
            Math.min(completeBefore, result.path("complete_before").asLong(Micros.NEVER));
      }
      // A listing may lack a key, so its header can say less than all its lines do.
      String ofListing = lines.header("Tidemark-Pairs-Status");
      status = ofListing == null ? status : status.and(Status.parse(ofListing));
      String frontier = lines.header("Tidemark-Complete-Before");
      completeBefore = frontier == null ? completeBefore : Long.parseLong(frontier);
    }
    if (table.rows() == 0) {
      options
          .err()
          .println(
              switch (status) {
                case FINAL -> "No event touches that window.";
                case PROVISIONAL -> "No event touches that window so far. That is provisional.";
                case INCOMPLETE ->
                    "No event is left in that window. That is incomplete: a loss was accepted there.";
              });
    }
    if (completeBefore != Micros.NEVER) {
      options.err().println(TextFormats.completeBefore(completeBefore));
    }
    return status;
  }

  private int showEvent(NodeHttp node, String event) throws IOException {
    String path =
        "/v1/keys/%s/events/%s?kind=%s&sent=%s&%s"
            .formatted(
                NodeHttp.encode(key),
                NodeHttp.encode(event),
                NodeHttp.encode(kind),
                Objects.toString(sent, ""),
                window.waitParameter());
    try {
      JsonNode found = node.get(path, window.waitMicros);
      options.out().println(options.json ? found : describe(found));
      if (found.has("complete_before")) {
        options.err().println(TextFormats.completeBefore(found.get("complete_before").asLong()));
      }
      return ExitCodes.of(Status.parse(found.path("status").asText()));
    } catch (NodeHttp.Refused refused) {
      if (refused.status != NOT_FOUND) {
        throw refused;
      }
      options
          .err()
          .println(
              String.valueOf(refused.getMessage())
                  .replace("?sent=", "--sent ")
                  .replace("?wait=", "--wait "));
      return refused.absence == Status.FINAL ? ExitCodes.NEVER : ExitCodes.of(refused.absence);
    }
  }

  private static String describe(JsonNode event) {
    List<String> lines = new ArrayList<>();
    lines.add("kind     " + event.get("kind").asText());
    if (event.has("amount")) {
      lines.add("amount   " + TextFormats.money(event.get("amount").asLong()));
    }
    if (event.has("device")) {
      lines.add("device   " + event.get("device").asText());
    }
    lines.add(
        "stamp    %s to %s"
            .formatted(
                TextFormats.instant(event.get("earliest").asLong()),
                TextFormats.instant(event.get("latest").asLong())));
    lines.add("window   " + TextFormats.instant(event.get("window").asLong()));
    lines.add("status   " + event.path("status").asText());
    JsonNode pairs = event.get("pairs");
    if (pairs != null) {
      lines.add(
          "pairs    %s certain, %s likely, %s possible (%s)"
              .formatted(
                  pairs.get("certain"),
                  pairs.get("likely"),
                  pairs.get("possible"),
                  pairs.get("status").asText()));
    }
    return String.join(System.lineSeparator(), lines);
  }
}
