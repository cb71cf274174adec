package io.tidemark.cli.use;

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

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (keys.contains("")) {
      // A node takes an empty parameter for none, and would give all keys.
      throw new IllegalArgumentException("A key can't be empty. To follow all keys, name none.");
    }
    NodeHttp node = options.connect();
    String path =
        "/v1/results?%s&provisional=%s"
                .formatted(EventFollower.span(options, node, from, to), provisional)
            + keys.stream()
                .map(key -> "&key=" + NodeHttp.encode(key))
                .collect(Collectors.joining());
    var table = new ResultTable(options.out(), options.json);
    new EventFollower(
            options, count, (id, result) -> table.add(result), TextFormats::incompleteSpan)
        .follow(node, path);
    return ExitCodes.OK;
  }
}
