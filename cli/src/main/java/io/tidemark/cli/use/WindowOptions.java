package io.tidemark.cli.use;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.server.runtime.SetupException;
import io.tidemark.time.Micros;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that choose a window, and how long to wait for it. */
final class WindowOptions extends WaitOption {
  @Option(
      names = "--window",
      paramLabel = "TIME",
      converter = TextFormats.TimeConverter.class,
      description =
          "A time in the window: microseconds, or like 2027-01-04T13:40:00Z."
              + " Default: the newest window with final totals.")
  private @Nullable Long time;

  /** The window's path, such as {@code /v1/windows/1799070000000000}. */
  String path(NodeHttp node) throws IOException {
    JsonNode status = node.get("/v1/status");
    long length = Micros.parse(status.at("/settings/window").asText());
    if (time == null && status.get("frontier").isNull()) {
      throw new SetupException("No window is final yet. Name one with --window.");
    }
    long inside = time != null ? time : status.get("frontier").asLong() - length;
    return "/v1/windows/" + Math.floorDiv(inside, length) * length;
  }
}
