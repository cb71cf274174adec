package io.tidemark.cli.use;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.server.runtime.SetupException;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Tells waiting nodes that they are to become a cluster. */
final class FoundingWord {
  static final String NEEDS_CODE =
      "With --url, give --code too. A waiting node shows it in its log, its status and /readyz.";

  /** Nodes that were started just before the command take a while to listen. */
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  private static final long RETRY_MILLIS = 250;

  private final ClusterOptions options;
  private final NodeHttp cluster;
  private final @Nullable String code;

  /** Without a code, it takes the one that a node shows. */
  FoundingWord(ClusterOptions options, @Nullable String code) {
    this.options = options;
    this.code = code;
    cluster = options.connect();
  }

  /** Posts the code until all nodes answer. */
  JsonNode give() throws IOException, InterruptedException {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    for (boolean first = true; ; first = false) {
      try {
        return cluster.post("/v1/found", Map.of("code", code != null ? code : shownCode()));
      } catch (SetupException e) {
        if (System.nanoTime() > deadline) {
          throw e;
        } else if (first) {
          options.err().printf("Trying for %d s. %s%n", PATIENCE.toSeconds(), e.getMessage());
        }
        Thread.sleep(RETRY_MILLIS);
      }
    }
  }

  /** Empty if the node belongs to a cluster. */
  String shownCode() throws IOException {
    return cluster.get("/v1/status").path("found_code").asText("");
  }
}
