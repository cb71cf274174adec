package io.tidemark.server.http.operate;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.gateway.GatewayStatus;
import io.tidemark.server.http.call.EngineGateway;
import io.tidemark.server.http.call.HttpCall;
import io.tidemark.server.http.call.HttpReply;
import io.tidemark.server.http.call.Json;
import io.tidemark.server.http.call.JsonExecutor;
import io.tidemark.server.runtime.NodeContext;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** {@code /v1/gateways}: what one node knows of its gateways, or the sums of all nodes. */
public final class GatewayCalls {
  private static final int WORST = 10;
  private static final long REUSE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final NodeContext node;
  private final EngineGateway engine;

  /** Callers share a survey, since it costs a connection to each node. Guarded by this object. */
  private @Nullable CompletableFuture<HttpReply> survey;

  private long surveyedAtNanos;

  public GatewayCalls(NodeContext node, EngineGateway engine) {
    this.node = node;
    this.engine = engine;
  }

  public CompletableFuture<HttpReply> list(HttpCall call) {
    return call.flag("local") ? own().thenApply(HttpReply::json) : sharedSurvey(call.token());
  }

  private CompletableFuture<JsonNode> own() {
    return engine
        .call(service -> service.gateways().status())
        .thenCombineAsync(
            engine.call(service -> service.gateways().hadAny()),
            (links, hadAny) -> {
              ObjectNode json = Json.object().put("had_gateways", hadAny);
              json.putArray("links").addAll(links.stream().map(GatewayCalls::toJson).toList());
              return json;
            },
            JsonExecutor.POOL);
  }

  private static ObjectNode toJson(GatewayStatus link) {
    return Json.object()
        .put("name", link.name())
        .put("region", link.region())
        .put("sending", link.sending())
        .put("awaited", link.awaited())
        .put("witness", link.witness())
        .put("outvoted", link.outvoted())
        .put("events", link.events())
        .put("restamped", link.eventsRestamped())
        .put("passed_over", link.timesPassedOver());
  }

  private synchronized CompletableFuture<HttpReply> sharedSurvey(@Nullable String token) {
    if (survey == null || (survey.isDone() && System.nanoTime() - surveyedAtNanos > REUSE_NANOS)) {
      surveyedAtNanos = System.nanoTime();
      Map<String, CompletableFuture<JsonNode>> answers = new LinkedHashMap<>();
      for (int member : engine.layout().members()) {
        answers.put(
            engine.name(member),
            (member == engine.self()
                    ? own()
                    : node.readFrom(member, "/v1/gateways?local=true", token)
                        .thenApplyAsync(body -> Json.parse(body, body.length), JsonExecutor.POOL))
                .exceptionally(failure -> MissingNode.getInstance()));
      }
      survey =
          CompletableFuture.allOf(answers.values().toArray(CompletableFuture<?>[]::new))
              .thenApplyAsync(all -> HttpReply.json(sum(answers)), JsonExecutor.POOL);
    }
    return survey;
  }

  private static ObjectNode sum(Map<String, CompletableFuture<JsonNode>> answers) {
    Map<String, ObjectNode> gateways = new TreeMap<>();
    ArrayNode silent = Json.object().arrayNode();
    answers.forEach(
        (name, answer) -> {
          if (answer.join().isMissingNode()) {
            silent.add(name);
          }
          answer
              .join()
              .path("links")
              .forEach(
                  link ->
                      add(
                          gateways.computeIfAbsent(
                              link.path("name").asText(), first -> blank(link)),
                          link,
                          name));
        });
    ObjectNode json = totals(gateways.values());
    ObjectNode regions = json.putObject("regions");
    gateways.values().stream()
        .collect(
            Collectors.groupingBy(
                one -> one.get("region").asText(), TreeMap::new, Collectors.toList()))
        .forEach((region, ofRegion) -> regions.set(region, totals(ofRegion)));
    json.putArray("worst")
        .addAll(
            gateways.values().stream()
                .filter(
                    one ->
                        one.get("outvoted").asBoolean()
                            || one.get("restamped").asLong() + one.get("passed_over").asLong() > 0)
                .sorted(
                    Comparator.<ObjectNode, Boolean>comparing(
                            one -> one.get("outvoted").asBoolean())
                        .thenComparingDouble(
                            one ->
                                one.get("restamped").asDouble()
                                    / Math.max(1, one.get("events").asLong()))
                        .thenComparingLong(one -> one.get("passed_over").asLong())
                        .reversed())
                .limit(WORST)
                .toList());
    json.put(
        "had_gateways",
        answers.values().stream().anyMatch(one -> one.join().path("had_gateways").asBoolean()));
    return json.set("unanswered", silent);
  }

  private static ObjectNode blank(JsonNode link) {
    return Json.object()
        .put("name", link.path("name").asText())
        .put("region", link.path("region").asText())
        .putNull("node");
  }

  /** A gateway has a link to several nodes, and sends to one. */
  private static void add(ObjectNode gateway, JsonNode link, String node) {
    if (link.path("sending").asBoolean()) {
      gateway.put("node", node);
    }
    for (String flag : List.of("witness", "outvoted")) {
      gateway.put(flag, gateway.path(flag).asBoolean() || link.path(flag).asBoolean());
    }
    for (String count : List.of("events", "restamped", "passed_over")) {
      gateway.put(count, gateway.path(count).asLong() + link.path(count).asLong());
    }
  }

  private static ObjectNode totals(Collection<ObjectNode> gateways) {
    ObjectNode json =
        Json.object()
            .put("connected", gateways.size())
            .put(
                "witnesses",
                gateways.stream().filter(one -> one.get("witness").asBoolean()).count())
            .put(
                "outvoted",
                gateways.stream().filter(one -> one.get("outvoted").asBoolean()).count());
    for (String count : List.of("events", "restamped", "passed_over")) {
      json.put(count, gateways.stream().mapToLong(one -> one.get(count).asLong()).sum());
    }
    return json;
  }
}
