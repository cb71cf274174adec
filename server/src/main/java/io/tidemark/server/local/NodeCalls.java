package io.tidemark.server.local;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** The few HTTP calls that run a local cluster. */
final class NodeCalls {
  static final String NO_ANSWER = "it does not answer";

  private static final ObjectMapper JSON = new ObjectMapper();

  private final IntFunction<String> addressOf;
  private final @Nullable String token;
  private final HttpClient http;

  NodeCalls(IntFunction<String> addressOf, @Nullable String token, @Nullable SSLContext tls) {
    this.addressOf = addressOf;
    this.token = token;
    var builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY);
    http = (tls == null ? builder : builder.sslContext(tls)).build();
  }

  /** Completes with why the node is not ready, or with null if it is. */
  CompletableFuture<String> whyNotReady(int node) {
    return send(request(node, "/v1/status"))
        .handle((response, failure) -> failure != null ? NO_ANSWER : whyNotReady(response.body()));
  }

  /** Completes with what the probe says against it, or with null if that passes. */
  CompletableFuture<String> whyProbeFails(int node, String path) {
    return send(request(node, path))
        .handle(
            (response, failure) ->
                failure != null
                    ? NO_ANSWER
                    : response.statusCode() == 200 ? null : response.body().strip());
  }

  /** Completes with the code that the node shows while it waits for a cluster to be founded. */
  CompletableFuture<Optional<String>> foundCode(int node) {
    return send(request(node, "/v1/status"))
        .handle(
            (response, failure) -> failure != null ? Optional.empty() : foundCode(response.body()));
  }

  /** Completes with the time before which the cold store has the node's history, or with 0. */
  CompletableFuture<Long> uploadNow(int node) {
    return post(node, "/v1/cold/upload", Map.of())
        .handle((response, failure) -> failure != null ? 0 : storedBeforeMicros(response.body()));
  }

  private static long storedBeforeMicros(String status) {
    try {
      return JSON.readTree(status).path("stored_before").asLong();
    } catch (IOException e) {
      return 0;
    }
  }

  private static Optional<String> foundCode(String status) {
    try {
      return Optional.ofNullable(JSON.readTree(status).path("found_code").textValue());
    } catch (IOException e) {
      return Optional.empty();
    }
  }

  CompletableFuture<HttpResponse<String>> post(int node, String path, Map<String, ?> body) {
    return send(
        request(node, path)
            .header("Content-Type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofString(JSON.valueToTree(body).toString())));
  }

  private static @Nullable String whyNotReady(String status) {
    try {
      JsonNode fields = JSON.readTree(status);
      return fields.path("ready").asBoolean()
          ? null
          : fields.has("not_ready") ? fields.get("not_ready").toString() : status;
    } catch (IOException e) {
      return "its status is not JSON";
    }
  }

  private HttpRequest.Builder request(int node, String path) {
    var request =
        HttpRequest.newBuilder(URI.create(addressOf.apply(node) + path))
            .timeout(Duration.ofSeconds(10));
    return token == null ? request : request.header("Authorization", "Bearer " + token);
  }

  private CompletableFuture<HttpResponse<String>> send(HttpRequest.Builder request) {
    return http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString());
  }
}
