package io.tidemark.cli.use;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "events",
    description = "Lists a key's counted events in one window.",
    footer = {
      "%nExamples:",
      "  tidemark events --dir /tmp/six m42 --window 2027-01-04T13:40:00Z",
      "  tidemark events --dir /tmp/six m42 --limit 100 --json",
      PagedList.EXIT_CODES
    })
public final class EventsCommand implements Callable<Integer> {
  private static final String ROW = "%-24s %-14s %13s  %-24s  %-24s  %s%n";

  @Mixin private ClusterOptions options;
  @Mixin private WindowOptions window;

  @Parameters(paramLabel = "KEY", description = "The merchant.")
  private String key;

  @Option(names = "--limit", paramLabel = "N", description = "Stops after N. Default: lists all.")
  private long limit = Long.MAX_VALUE;

  @Override
  public Integer call() throws IOException {
    String heading = ROW.formatted("ID", "KIND", "AMOUNT", "EARLIEST", "LATEST", "DEVICE");
    return new PagedList(options, window, "events", heading, EventsCommand::row)
        .print(key, "", limit);
  }

  private static String row(JsonNode event) {
    return ROW.formatted(
        event.get("id").asText(),
        event.get("kind").asText(),
        event.has("amount") ? TextFormats.money(event.get("amount").asLong()) : "",
        TextFormats.instant(event.get("earliest").asLong()),
        TextFormats.instant(event.get("latest").asLong()),
        event.path("device").asText());
  }
}
