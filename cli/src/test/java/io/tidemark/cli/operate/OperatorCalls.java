package io.tidemark.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tidemark.cli.Main;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;

/** What an operator does in these tests: runs commands, and calls nodes over HTTP. */
final class OperatorCalls {
  record Outcome(int exit, String out, String err) {}

  static final ObjectMapper JSON = new ObjectMapper();

  private final HttpClient http;
  private final String token;

  OperatorCalls(SSLContext tls, String token) {
    var builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
    http = (tls == null ? builder : builder.sslContext(tls)).build();
    this.token = token;
  }

  static Outcome tidemark(Object... words) {
    var out = new StringWriter();
    var err = new StringWriter();
    int exit =
        Main.commandLine()
            .setOut(new PrintWriter(out, true))
            .setErr(new PrintWriter(err, true))
            .execute(Stream.of(words).map(String::valueOf).toArray(String[]::new));
    return new Outcome(exit, out.toString(), err.toString());
  }

  static void succeed(Object... words) {
    Outcome outcome = tidemark(words);
    assertThat(outcome.exit).as(outcome.err).isZero();
  }

  /** Has {@code recover} show a plan, and accepts it. It looks again if the cost has changed. */
  static Outcome recover(Object... words) {
    for (int looks = 1; ; looks++) {
      Outcome shown = tidemark(Stream.concat(Stream.of("recover"), Stream.of(words)).toArray());
      Matcher code = Pattern.compile("--accept ([0-9a-f-]+)").matcher(shown.out);
      if (!code.find()) {
        return shown;
      }
      Outcome done =
          tidemark(
              Stream.concat(Stream.of("recover", "--accept", code.group(1)), Stream.of(words))
                  .toArray());
      if (done.exit != 3 || looks == 5) {
        return done;
      }
    }
  }

  static void recovered(Object... words) {
    Outcome outcome = recover(words);
    assertThat(outcome.exit).as(outcome.err).isZero();
  }

  static void until(Callable<Boolean> condition) throws Exception {
    for (long deadline = System.nanoTime() + Duration.ofMinutes(2).toNanos(); ; Thread.sleep(100)) {
      assertThat(System.nanoTime() - deadline).as("waited for two minutes").isNegative();
      try {
        if (condition.call()) {
          return;
        }
      } catch (IOException notListeningYet) {
        continue;
      }
    }
  }

  HttpResponse<String> call(String method, String url, String body) throws Exception {
    var request =
        HttpRequest.newBuilder(URI.create(url))
            .timeout(Duration.ofMinutes(2))
            .header("Content-Type", "application/json")
            .method(method, HttpRequest.BodyPublishers.ofString(body));
    if (token != null) {
      request.header("Authorization", "Bearer " + token);
    }
    return http.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }

  JsonNode get(String url) throws Exception {
    return JSON.readTree(call("GET", url, "").body());
  }

  void awaitReady(String node) throws Exception {
    until(() -> get(node + "/v1/status").path("ready").asBoolean());
  }

  /** Sends an authorization for the key {@code m}, and returns its receipt. */
  JsonNode send(String node, String id, long amount) throws Exception {
    return send(node, id, amount, System.currentTimeMillis() * Micros.MILLI);
  }

  JsonNode send(String node, String id, long amount, long sent) throws Exception {
    String event =
        "[{\"id\": \"%s\", \"key\": \"m\", \"kind\": \"authorization\", \"amount\": %d, \"sent\": %d}]"
            .formatted(id, amount, sent);
    return JSON.readTree(call("POST", node + "/v1/events", event).body()).path(0);
  }

  /** Sends until it is saved. Returns the path of its window's result. */
  String save(String node, String id, long amount) throws Exception {
    until(() -> send(node, id, amount).path("status").asText().equals("saved"));
    return "/v1/windows/"
        + get(node + "/v1/keys/m/events/" + id + "?wait=60s").path("window").asLong()
        + "/keys/m";
  }

  void awaitFinalSum(String node, String resultPath, long sum) throws Exception {
    awaitSum(node, resultPath, "final", sum);
  }

  void awaitSum(String node, String resultPath, String status, long sum) throws Exception {
    String url = node + resultPath + "?wait=5s";
    until(() -> get(url).at("/totals/status").asText().equals(status));
    assertThat(get(url).at("/totals/sum").asLong()).isEqualTo(sum);
  }
}
