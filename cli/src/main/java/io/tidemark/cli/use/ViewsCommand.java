package io.tidemark.cli.use;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.result.Status;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "views",
    description =
        "Lists a cluster's views, reads one of their keys, lists the raised ones, follows their alerts, or posts those to a webhook.",
    subcommands = {
      ViewsCommand.ListAll.class,
      ViewsCommand.Get.class,
      ViewsCommand.Alerts.class,
      RaisedCommand.class,
      WebhookCommand.class
    },
    footer = {
      "%nExamples:",
      "  tidemark views list --dir /tmp/six",
      "  tidemark views get --dir /tmp/six card_velocity c81",
      "  tidemark views alerts --dir /tmp/six card_velocity",
      "%nViews are made with: tidemark sql"
    })
public final class ViewsCommand {
  @Command(name = "list", description = "Lists the views. With --json, each has its SQL.")
  static final class ListAll implements Callable<Integer> {
    private static final String ROW = "%-24s %-7s  %-24s %6s %6s  %-20s %s%n";

    @Mixin private ClusterOptions options;

    @Override
    public Integer call() throws IOException {
      JsonNode views = options.connect().get("/v1/views");
      if (views.isEmpty()) {
        options
            .err()
            .printf(
                "There are no views. Make one with: tidemark sql %s FILE%n", options.asArguments());
      } else if (options.json) {
        views.forEach(options.out()::println);
      } else {
        options.out().printf(ROW, "VIEW", "VERSION", "SINCE", "STEP", "SIZE", "KEY", "VALUES");
        views.forEach(this::printRow);
      }
      return ExitCodes.OK;
    }

    private void printRow(JsonNode view) {
      boolean isPerEvent = view.path("per_event").asBoolean();
      long sizeMicros = view.get(isPerEvent ? "range" : "size").asLong();
      options
          .out()
          .printf(
              ROW,
              view.get("name").asText(),
              view.get("version").asText(),
              TextFormats.instant(view.get("since").asLong()),
              isPerEvent ? "event" : Micros.format(view.get("step").asLong()),
              sizeMicros == 0 ? "-" : Micros.format(sizeMicros),
              TextFormats.list(view.get("key")),
              TextFormats.list(view.get("values")));
    }
  }

  @Command(
      name = "get",
      description = "Shows one key of a view in one window, with its bounds and its grade.",
      footer =
          "%nExits with 0 if the answer is final; 3 if it is provisional; 5 if it is incomplete, after an accepted loss; "
              + ExitCodes.USUAL)
  static final class Get implements Callable<Integer> {
    @Mixin private ClusterOptions options;

    @Parameters(index = "0", paramLabel = "VIEW", description = "The view's name.")
    private String view;

    @Parameters(
        index = "1..*",
        arity = "1..4",
        paramLabel = "VALUE",
        description = "One for each column that the view groups by.")
    private List<String> key;

    @Option(
        names = "--window-end",
        paramLabel = "TIME",
        converter = TextFormats.TimeConverter.class,
        description =
            "Microseconds, or like 2027-01-04T13:40:00Z. Default: that of the newest final window.")
    private @Nullable Long endMicros;

    @Mixin private WaitOption wait;

    @Override
    public Integer call() throws IOException {
      String path =
          "/v1/views/%s/keys/%s?%s%s"
              .formatted(
                  NodeHttp.encode(view),
                  key.stream().map(NodeHttp::encode).collect(Collectors.joining("/")),
                  wait.waitParameter(),
                  endMicros == null ? "" : "&window_end=" + endMicros);
      JsonNode result = options.connect().get(path, wait.waitMicros);
      new ViewTable(options.out(), options.json).add(result.toString());
      if (result.has("complete_before")) {
        options.err().println(TextFormats.completeBefore(result.get("complete_before").asLong()));
      }
      return ExitCodes.of(Status.parse(result.get("status").asText()));
    }
  }

  @Command(
      name = "alerts",
      description =
          "Follows a view's alerts: each change of a key's grade, through all of its versions. If its node fails, it goes on at another, and misses and repeats none.",
      footer = {
        "%nIt goes on through the windows that an accepted loss has left incomplete, and names them on stderr.",
        "%nExits with 0 at --to or after --count alerts; " + ExitCodes.USUAL
      })
  static final class Alerts implements Callable<Integer> {
    @Mixin private ClusterOptions options;

    @Parameters(paramLabel = "VIEW", description = "The view's name.")
    private String view;

    @Option(
        names = "--from",
        paramLabel = "TIME",
        converter = TextFormats.TimeConverter.class,
        description = "Microseconds, or like 2027-01-04T13:40:00Z. 0 gives all. Default: now.")
    private @Nullable Long from;

    @Option(
        names = "--to",
        paramLabel = "TIME",
        converter = TextFormats.TimeConverter.class,
        description = "Stops after the last window that ends before this time. Default: never.")
    private @Nullable Long to;

    @Option(names = "--count", paramLabel = "N", description = "Stops after N alerts.")
    private long count = Long.MAX_VALUE;

    @Override
    public Integer call() throws IOException, InterruptedException {
      NodeHttp node = options.connect();
      String span = EventFollower.span(options, node, from, to);
      var table = new ViewTable(options.out(), options.json);
      new EventFollower(options, count, (id, alert) -> table.add(alert), Alerts::describe)
          .follow(node, "/v1/views/%s/alerts?%s".formatted(NodeHttp.encode(view), span));
      return ExitCodes.OK;
    }

    static String describe(JsonNode span) {
      return "the windows that end from %s up to %s"
          .formatted(
              TextFormats.instant(span.get("from").asLong()),
              TextFormats.instant(span.get("until").asLong()));
    }
  }
}
