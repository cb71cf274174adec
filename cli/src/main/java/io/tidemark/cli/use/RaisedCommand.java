package io.tidemark.cli.use;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.result.Status;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "raised",
    description =
        "Lists the keys that have a grade in a view's newest final window, with their values.",
    footer =
        "%nExits with 0 if the list is final, even if it is empty; 5 if it is incomplete, after an accepted loss; "
            + ExitCodes.USUAL)
final class RaisedCommand implements Callable<Integer> {
  /** An owner's first list takes a sweep of the view's whole window. */
  private static final long WAIT_MICROS = 60 * Micros.SECOND;

  @Mixin private ClusterOptions options;

  @Parameters(paramLabel = "VIEW", description = "The view's name.")
  private String view;

  @Override
  public Integer call() throws IOException {
    NodeHttp node = options.connect();
    var table = new ViewTable(options.out(), options.json);
    Status status = Status.FINAL;
    boolean hasAny = false;
    for (String cursor = ""; cursor != null; ) {
      JsonNode page =
          node.get(
              "/v1/views/%s/raised?wait=%s&cursor=%s"
                  .formatted(NodeHttp.encode(view), Micros.format(WAIT_MICROS), cursor),
              WAIT_MICROS);
      for (JsonNode result : page.get("results")) {
        table.add(result.toString());
        hasAny = true;
      }
      status = status == Status.FINAL ? Status.parse(page.get("status").asText()) : status;
      cursor = page.get("next").textValue();
    }
    if (!hasAny) {
      options.err().println("No key is raised.");
    }
    return ExitCodes.of(status);
  }
}
