package io.tidemark.server.http.operate;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.tidemark.event.Refusal;
import io.tidemark.server.http.call.HttpCall;
import io.tidemark.server.http.call.HttpReply;
import io.tidemark.server.http.call.JsonExecutor;
import io.tidemark.server.http.call.Problem;
import io.tidemark.server.runtime.ClockControls;
import io.tidemark.server.runtime.FaultControls;
import io.tidemark.server.runtime.NodeContext;
import io.tidemark.time.Micros;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What operators call: a peer's new address, and the faults of a simulated cluster. */
public final class AdminCalls {
  private static final long MAX_MS = 365L * 86_400_000;
  private static final long MAX_PPM = 100_000_000;
  private static final Set<String> FAULTS = Set.of("clock", "cut", "slow");

  private final NodeContext node;

  /** Made on first use: most nodes never pass a fault on. */
  private @Nullable HttpClient peers;

  public AdminCalls(NodeContext node) {
    this.node = node;
  }

  public CompletableFuture<HttpReply> move(HttpCall call) {
    int moved = numberOf(call.name("name"));
    JsonNode body = call.object("{\"peer\": \"10.0.0.7:7401\", \"client\": \"10.0.0.7:7400\"}");
    String peer = text(body, "peer");
    String client = text(body, "client");
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            node.moved(moved, peer, client);
          } catch (IllegalArgumentException e) {
            throw Problem.malformed(null, String.valueOf(e.getMessage()));
          }
          return HttpReply.NO_CONTENT;
        },
        JsonExecutor.POOL);
  }

  public CompletableFuture<HttpReply> clock(HttpCall call) {
    return clock(call, faults());
  }

  /** For a gateway's clock too. */
  public static CompletableFuture<HttpReply> clock(HttpCall call, ClockControls faults) {
    JsonNode body = call.object("{\"jump_ms\": 5000}", "drift_ppm", "widen_ms", "freeze", "reset");
    List<Runnable> steps = new ArrayList<>();
    if (body.path("reset").booleanValue()) {
      steps.add(faults::resetClock);
    }
    if (body.has("jump_ms")) {
      long jump = HttpCall.wholeNumber(body, "jump_ms", -MAX_MS, MAX_MS);
      steps.add(() -> faults.jumpClock(jump * Micros.MILLI));
    }
    if (body.has("drift_ppm")) {
      long drift = HttpCall.wholeNumber(body, "drift_ppm", -MAX_PPM, MAX_PPM);
      steps.add(() -> faults.driftClock(drift));
    }
    if (body.has("widen_ms")) {
      long bound = HttpCall.wholeNumber(body, "widen_ms", 0, MAX_MS);
      steps.add(() -> faults.widenClock(bound * Micros.MILLI));
    }
    if (body.path("freeze").booleanValue()) {
      steps.add(faults::freezeClock);
    }
    if (steps.isEmpty()) {
      throw Problem.malformed(null, "Give jump_ms, drift_ppm, widen_ms, freeze or reset.");
    }
    steps.forEach(Runnable::run);
    return HttpReply.NO_CONTENT.now();
  }

  public CompletableFuture<HttpReply> cut(HttpCall call) {
    FaultControls faults = faults();
    JsonNode names = call.object("{\"nodes\": [\"tokyo-0\"]}").path("nodes");
    if (!names.isArray()) {
      throw Problem.malformed("nodes", "'nodes' must be an array of names. An empty one heals.");
    }
    Set<Integer> victims = new HashSet<>();
    names.forEach(name -> victims.add(numberOf(name.asText())));
    faults.cut(victims);
    return HttpReply.NO_CONTENT.now();
  }

  public CompletableFuture<HttpReply> slow(HttpCall call) {
    faults()
        .slow(HttpCall.wholeNumber(call.object("{\"ms\": 200}"), "ms", 0, MAX_MS) * Micros.MILLI);
    return HttpReply.NO_CONTENT.now();
  }

  /** The web page may call only the node that served it, which passes faults on to the others. */
  public CompletableFuture<HttpReply> passOn(HttpCall call) {
    faults();
    String name = call.name("name");
    String fault = call.name("fault");
    if (!FAULTS.contains(fault)) {
      throw Problem.notFound("The faults are clock, cut and slow.");
    }
    HttpRequest.Builder request =
        HttpRequest.newBuilder(
                URI.create(node.clientAddress(numberOf(name)) + "/v1/faults/" + fault))
            .timeout(Duration.ofSeconds(5))
            .POST(
                HttpRequest.BodyPublishers.ofByteArray(
                    call.body().array(), 0, call.body().length()));
    if (call.header(HttpHeaderNames.AUTHORIZATION) != null) {
      request.header("Authorization", call.header(HttpHeaderNames.AUTHORIZATION));
    }
    return CompletableFuture.supplyAsync(this::peers, JsonExecutor.POOL)
        .thenCompose(
            client -> client.sendAsync(request.build(), HttpResponse.BodyHandlers.ofByteArray()))
        .handle(
            (response, failure) -> {
              if (failure != null) {
                throw Problem.refused(Refusal.UNAVAILABLE, name + " did not answer. Is it down?");
              }
              String type = response.headers().firstValue("Content-Type").orElse(null);
              return HttpReply.of(response.statusCode(), type, response.body());
            });
  }

  private synchronized HttpClient peers() {
    if (peers == null) {
      HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
      Optional.ofNullable(faults().peerTrust()).ifPresent(builder::sslContext);
      peers = builder.build();
    }
    return peers;
  }

  private FaultControls faults() {
    if (node.faults() == null) {
      throw Problem.notFound("Fault controls exist only on simulated clusters.");
    }
    return node.faults();
  }

  private int numberOf(String name) {
    int number = node.host().layout().cluster().numberOf(name);
    if (number < 0) {
      throw Problem.notFound("There is no node '" + name + "'. /v1/cluster lists them.");
    }
    return number;
  }

  private static String text(JsonNode body, String field) {
    if (!body.path(field).isTextual()) {
      throw Problem.malformed(field, "'" + field + "' must be an address, as HOST:PORT.");
    }
    return body.get(field).textValue();
  }
}
