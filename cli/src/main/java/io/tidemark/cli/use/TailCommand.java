package io.tidemark.cli.use;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.result.Status;
import io.tidemark.server.runtime.SetupException;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "tail",
    description =
        "Follows results as they become final. If its node fails or falls behind, it goes on at another.",
    footer = {
      "%nExamples:",
      "  tidemark tail --dir /tmp/six m42 m43 --provisional",
      "  tidemark tail --dir /tmp/six --from 2027-01-04T13:40:00Z --to 2027-01-04T14:00:00Z --json",
      "%nIt goes on through the windows that an accepted loss has left incomplete, and names them on stderr.",
      "%nExits with 0 at --to or after --count results; " + ExitCodes.USUAL
    })
public final class TailCommand implements Callable<Integer> {
  private static final long RETRY_MILLIS = 500;
  private static final int TOO_MANY_REQUESTS = 429;

  @Mixin private ClusterOptions options;

  @Parameters(paramLabel = "KEY", description = "The merchants. Default: all.")
  private List<String> keys = List.of();

  @Option(
      names = "--from",
      paramLabel = "TIME",
      converter = TextFormats.TimeConverter.class,
      description = "Microseconds, or like 2027-01-04T13:40:00Z. Default: now.")
  private @Nullable Long from;

  @Option(
      names = "--to",
      paramLabel = "TIME",
      converter = TextFormats.TimeConverter.class,
      description = "Stops after the last window that starts before this time. Default: never.")
  private @Nullable Long to;

  // Off by default, as such results may still change. They bring news before a window is final; how
  // much sooner was not measured as such. Turn it on for displays and early warnings. See
  // journal/http.md.
  @Option(names = "--provisional", description = "Also shows results before they are final.")
  private boolean provisional;

  @Option(names = "--count", paramLabel = "N", description = "Stops after N results.")
  private long count = Long.MAX_VALUE;

  private String lastId = "";

  /** What was last said to be wrong, since the stream was last open. */
  private String trouble = "";

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (keys.contains("")) {
      // A node takes an empty parameter for none, and would give all keys.
      throw new IllegalArgumentException("A key can't be empty. To follow all keys, name none.");
    }
    NodeHttp node = options.connect();
    String path = path(node.get("/v1/status"));
    var table = new ResultTable(options.out(), options.json);
    while (true) {
      try (BufferedReader events = node.open(path, 0, Map.of("Last-Event-ID", lastId))) {
        trouble = "";
        follow(events, table);
        return ExitCodes.OK;
      } catch (NodeHttp.Refused refused) {
        if (refused.status != TOO_MANY_REQUESTS) {
          throw refused;
        }
        moveOn(node, String.valueOf(refused.getMessage()));
      } catch (IOException e) {
        moveOn(node, "Lost the node.");
      } catch (SetupException noneAnswers) {
        moveOn(node, "Lost the node.");
        // A local cluster's folder may name other nodes by now.
        node = options.dir().isPresent() ? options.connect() : node;
      }
    }
  }

  private void moveOn(NodeHttp node, String why) throws InterruptedException {
    if (!why.equals(trouble)) {
      options.err().println(why + " Going on from the same place, as soon as possible.");
    }
    trouble = why;
    node.moveOn();
    Thread.sleep(RETRY_MILLIS);
  }

  /** The start is fixed here, so that a move before the first final misses nothing either. */
  private String path(JsonNode status) {
    long start =
        from != null ? from : status.get("frontier").asLong(System.currentTimeMillis() * 1000);
    if (to != null && to < start) {
      throw options.misspelt(
          "--to is %s, which is before the start, %s. Give an earlier --from."
              .formatted(TextFormats.instant(to), TextFormats.instant(start)));
    }
    return "/v1/results?from=%s&provisional=%s".formatted(start, provisional)
        + (to == null ? "" : "&to=" + to)
        + keys.stream().map(key -> "&key=" + NodeHttp.encode(key)).collect(Collectors.joining());
  }

  /** An event counts only at the blank line that ends it: before that, it may be cut short. */
  private void follow(BufferedReader events, ResultTable table) throws IOException {
    Map<String, String> fields = new HashMap<>();
    while (table.rows() < count && !options.out().checkError()) {
      String line = events.readLine();
      if (line == null) {
        throw new IOException("The stream ended.");
      } else if (!line.isEmpty()) {
        String[] field = line.split(": ", 2);
        fields.put(field[0], field[field.length - 1]);
      } else if (Status.INCOMPLETE.text().equals(fields.get("event"))) {
        options
            .err()
            .printf(
                "Incomplete, after an accepted loss: %s.%n",
                TextFormats.incompleteSpan(NodeHttp.JSON.readTree(fields.get("data"))));
        fields.clear();
      } else if ("end".equals(fields.get("event"))) {
        return;
      } else if (fields.containsKey("event")) {
        JsonNode problem = NodeHttp.JSON.readTree(fields.get("data"));
        String detail = problem.path("detail").asText();
        if (problem.path("retry").asBoolean()) {
          options.err().println(detail);
          throw new IOException(detail);
        }
        throw new IllegalArgumentException(detail);
      } else {
        if (fields.containsKey("data")) {
          table.add(fields.get("data"));
        }
        lastId = fields.getOrDefault("id", lastId);
        fields.clear();
      }
    }
  }
}
