package io.tidemark.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Layout;
import io.tidemark.server.launch.NodeProcess;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import io.tidemark.server.runtime.ClusterFile;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One window has 34 MB of finals, on a node that has 38 MiB for replies. */
@Tag("slow")
class PagedReadsTest {
  private static final int KEYS = 480_000;
  private static final int BATCH = 20_000;

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  @Timeout(600)
  void aStreamAndAListingHaveEveryKeyOnceAndInOrder(int partitions, @TempDir Path dir)
      throws Exception {
    Map<String, String> settings = Map.of("partitions", "" + partitions, "horizon", "10m");
    try (LocalCluster cluster =
        LocalCluster.start(new LocalSpec(dir).nodes(1).settings(settings))) {
      cluster.awaitReady().kill(0);
      Process process = startWithLittleRoom(cluster);
      try {
        var node = new HttpTestClient("http://" + cluster.address(0).replace("http://", ""), null);
        await(() -> node.get("/readyz").status() == 200);
        long window = fill(node);
        Layout layout = new Layout(cluster.cluster());
        List<String> keys =
            IntStream.range(0, KEYS)
                .mapToObj(PagedReadsTest::key)
                .sorted(Comparator.comparing(layout::partitionOf))
                .toList();
        List<String> all = new ArrayList<>(keys);
        all.add(0, key(-1));
        all.add(key(-2));

        String stream = "/v1/results?from=" + (window - Micros.SECOND);
        assertThat(keysOf(node, stream, all.size()).equals(all)).isTrue();
        assertThat(keysOf(node, "/v1/windows/" + window, KEYS + 1).equals(keys)).isTrue();
      } finally {
        process.destroyForcibly().waitFor();
      }
    }
  }

  private static Process startWithLittleRoom(LocalCluster cluster) throws IOException {
    return new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xmx1g",
            "-Dtidemark.tethered=true",
            "-Dtidemark.limit.reply_bytes=" + (38 << 20),
            "-cp",
            System.getProperty("java.class.path"),
            NodeProcess.class.getName(),
            cluster.dir().resolve(ClusterFile.NAME).toString(),
            cluster.cluster().name(0))
        .redirectErrorStream(true)
        .redirectOutput(cluster.log(0).toFile())
        .start();
  }

  /** Returns the large window, once it is final. Each of its neighbours gets one key. */
  private static long fill(HttpTestClient node) throws InterruptedException {
    long window;
    do {
      window = (System.currentTimeMillis() / 1_000 + 3) * Micros.SECOND;
    } while (node.call("PUT", "/v1/holds/load", "{\"from\":" + (window - Micros.SECOND) + "}")
            .status()
        != 200);
    long end = window + 2 * Micros.SECOND;
    await(() -> System.currentTimeMillis() * Micros.MILLI > end);
    save(node, IntStream.of(-1), window - Micros.SECOND);
    save(node, IntStream.of(-2), window + Micros.SECOND);
    for (int first = 0; first < KEYS; first += BATCH) {
      save(node, IntStream.range(first, first + BATCH), window);
    }
    node.call("DELETE", "/v1/holds/load", "");
    String last = "/v1/windows/" + (window + Micros.SECOND) + "?wait=5s";
    await(() -> node.get(last).header("Tidemark-Pairs-Status").equals("final"));
    return window;
  }

  private static void save(HttpTestClient node, IntStream keys, long at)
      throws InterruptedException {
    String rest = "','id':'s','kind':'signal','earliest':%d,'latest':%1$d}".formatted(at);
    String body =
        keys.mapToObj(n -> "{'key':'" + key(n) + rest)
            .collect(Collectors.joining(",", "[", "]"))
            .replace('\'', '"');
    await(() -> node.post("/v1/events", body).status() == 200);
  }

  private static String key(int number) {
    return "k".repeat(56) + (10_000_002 + number);
  }

  private static List<String> keysOf(HttpTestClient node, String path, int limit)
      throws IOException, InterruptedException {
    HttpRequest request = HttpRequest.newBuilder(URI.create(node.url + path)).build();
    try (Stream<String> lines =
        HttpClient.newHttpClient().send(request, HttpResponse.BodyHandlers.ofLines()).body()) {
      return lines
          .filter(line -> line.contains("{"))
          .limit(limit)
          .map(line -> HttpTestClient.parse(line.substring(line.indexOf('{'))))
          .map(
              json ->
                  json.has("key")
                      ? json.get("key").asText()
                      : Assertions.<String>fail(json.toString()))
          .toList();
    }
  }

  private static void await(BooleanSupplier condition) throws InterruptedException {
    while (true) {
      try {
        if (condition.getAsBoolean()) {
          return;
        }
      } catch (CompletionException notListeningYet) {
        // It is tried again.
      }
      Thread.sleep(100);
    }
  }
}
