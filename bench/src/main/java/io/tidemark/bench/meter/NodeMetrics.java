package io.tidemark.bench.meter;

import io.tidemark.bench.load.RegionClients;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Fetches a node's {@code /metrics}. */
final class NodeMetrics {
  private static final Pattern SAMPLE =
      Pattern.compile(
          "^(\\w+)(?:\\{view=.*\\})? (-?[\\d.]+(?:[eE][-+]?\\d+)?)$", Pattern.MULTILINE);
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final Supplier<RegionClients.Endpoint> current;
  private final HttpClient http;

  NodeMetrics(Supplier<RegionClients.Endpoint> current) {
    this.current = current;
    RegionClients.Endpoint access = current.get();
    HttpClient.Builder builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY);
    http = (access.tls() == null ? builder : builder.sslContext(access.tls())).build();
  }

  /**
   * By name, and of views the greatest; empty if the node does not answer, or is not a member now.
   */
  CompletableFuture<Map<String, Double>> of(int node) {
    RegionClients.Endpoint access = current.get();
    if (!access.file().present().contains(node)) {
      return CompletableFuture.completedFuture(Map.of());
    }
    return at(access.file().clientUrl(node));
  }

  /** The same of whatever is at that address, such as a gateway. */
  CompletableFuture<Map<String, Double>> at(String url) {
    RegionClients.Endpoint access = current.get();
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(url + "/metrics")).timeout(TIMEOUT);
    if (access.token() != null) {
      request.header("Authorization", "Bearer " + access.token());
    }
    return http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString())
        .handle((response, failure) -> failure == null ? parse(response.body()) : Map.of());
  }

  private static Map<String, Double> parse(String text) {
    return SAMPLE
        .matcher(text)
        .results()
        .collect(
            Collectors.toMap(
                sample -> sample.group(1), sample -> Double.valueOf(sample.group(2)), Math::max));
  }
}
