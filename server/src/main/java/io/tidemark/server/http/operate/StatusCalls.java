package io.tidemark.server.http.operate;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.clock.ClockWitnesses;
import io.tidemark.cluster.Cluster;
import io.tidemark.event.Refusal;
import io.tidemark.gossip.Trouble;
import io.tidemark.history.ScrubProgress;
import io.tidemark.history.cold.ColdStatus;
import io.tidemark.host.SavedIdentity;
import io.tidemark.node.NodeService;
import io.tidemark.node.NodeStatus;
import io.tidemark.server.http.call.EngineGateway;
import io.tidemark.server.http.call.HttpCall;
import io.tidemark.server.http.call.HttpReply;
import io.tidemark.server.http.call.Json;
import io.tidemark.server.http.call.JsonExecutor;
import io.tidemark.server.http.call.Problem;
import io.tidemark.server.http.read.ResultJson;
import io.tidemark.server.runtime.NodeContext;
import io.tidemark.survey.PeerStatus;
import io.tidemark.survey.ReplicaStatus;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** How this node and the cluster are. */
public final class StatusCalls {
  private final NodeContext node;
  private final EngineGateway engine;

  private final TimeToFinal timeToFinal;

  public StatusCalls(NodeContext node, EngineGateway engine, TimeToFinal timeToFinal) {
    this.node = node;
    this.engine = engine;

    this.timeToFinal = timeToFinal;
  }

  public CompletableFuture<HttpReply> status(HttpCall call) {
    return engine
        .call(NodeService::status)
        .thenCombine(
            engine.call(
                service ->
                    Json.object()
                        .put("gateway_links", service.gateways().status().size())
                        .put("had_gateways", service.gateways().hadAny())),
            (status, gateways) -> HttpReply.json(toJson(status).setAll(gateways)));
  }

  /** Answered by way of the node's loop, so a stuck loop fails the check. */
  public CompletableFuture<HttpReply> health(HttpCall call) {
    return engine.call(service -> HttpReply.json(Json.object().put("alive", true)));
  }

  public CompletableFuture<HttpReply> readiness(HttpCall call) {
    return engine
        .call(NodeService::status)
        .thenApply(
            status -> {
              if (!status.ready()) {
                throw new Problem(503, "not-ready", String.join(" ", status.notReady()));
              }
              return HttpReply.json(Json.object().put("ready", true));
            });
  }

  public CompletableFuture<HttpReply> wholeness(HttpCall call) {
    return engine
        .call(service -> service.status().copies())
        .thenApply(
            copies -> {
              if (!copies.whole()) {
                List<String> reasons = copies.ready() ? copies.missing() : copies.notReady();
                throw new Problem(503, "not-ready", reasons.get(0));
              }
              return HttpReply.json(Json.object().put("whole", true));
            });
  }

  public CompletableFuture<HttpReply> acceptClockJump(HttpCall call) {
    if (call.body().length() > 0) {
      // This can't be undone, so a member such as "dry_run" must not be passed over.
      call.object("{}");
    }
    return engine.change(
        service -> HttpReply.json(Json.object().put("accepted_jump", service.acceptClockJump())));
  }

  public CompletableFuture<HttpReply> upload(HttpCall call) {
    return engine.call(
        service -> {
          service.hurryUploads();
          ColdStatus cold =
              service
                  .status()
                  .cold()
                  .orElseThrow(
                      () ->
                          new Problem(409, "refused", "The setting cold is not set on this node."));
          return HttpReply.json(toJson(cold));
        });
  }

  public CompletableFuture<HttpReply> adopt(HttpCall call) {
    JsonNode code = call.object("{\"code\": \"1a2b-3c4d\"}").path("code");
    if (!code.isTextual()) {
      throw Problem.malformed("code", "'code' must be the adopt_code in this node's status.");
    }
    return engine
        .adopt(code.asText())
        .thenApply(
            refusal -> {
              String name = engine.name(engine.self());
              if (refusal.isPresent()) {
                throw new Problem(409, "refused", name + " is not adopted. " + refusal.get());
              }
              return HttpReply.json(Json.object().put("adopted", name));
            });
  }

  /** All that the web page shows of the nodes. */
  public CompletableFuture<HttpReply> cluster(HttpCall call) {
    return engine
        .survey()
        .thenCombineAsync(
            engine.call(service -> timeToFinal.recent()), this::toJson, JsonExecutor.POOL)
        .thenApply(HttpReply::json);
  }

  private static @Nullable String textOf(int identity) {
    return identity == SavedIdentity.NONE ? null : "%08x".formatted(identity);
  }

  private ObjectNode toJson(NodeStatus status) {
    ObjectNode json =
        Json.object()
            .put("node", status.node())
            .put("identity", textOf(status.identity()))
            .put("parent", textOf(status.parentIdentity()))
            .put("region", regionOf(node.host().self()))
            .put("zone", MembersReport.zoneOf(engine.layout(), engine.self()))
            .put("ready", status.ready())
            .put("whole", status.whole())
            .put("trouble", status.trouble() == Trouble.NONE ? null : status.trouble().label())
            .put("folder", status.folder().name().toLowerCase(Locale.ROOT).replace('_', '-'))
            .put("adopt_code", status.adoptCode())
            .put("state", MembersReport.label(engine.layout().state(engine.self())))
            .put("frontier", knownMicros(status.frontier()))
            .put("now", knownMicros(status.nowMicros()))
            .put("clock_jump", status.clockJumpMicros())
            .put("owner_caught_up", status.ownerCaughtUp())
            .put("found_code", status.foundCode())
            .put("simulated", node.faults() != null);
    MembersReport.putPlacement(json, engine.layout(), status.survival());
    json.set("held_back_by", Json.tree(status.heldBackBy()));
    json.putArray("incomplete").addAll(status.incomplete().stream().map(ResultJson::of).toList());
    json.set("not_ready", Json.tree(status.notReady()));
    ObjectNode impaired = json.putObject("impaired");
    status.impaired().forEach((name, trouble) -> impaired.put(name, trouble.label()));
    json.set("missing", Json.tree(status.copies().missing()));
    ObjectNode scrub = json.putObject("history_scrub");
    scrub.set("lanes", toJson(status.laneScrub()));
    scrub.set("archives", toJson(status.archiveScrub()));
    json.set("cold", status.cold().map(StatusCalls::toJson).orElse(null));
    json.set("clock", MembersReport.toJson(status.clock(), status.narrowed()));
    json.set(
        "witnesses_span_regions", Json.tree(ClockWitnesses.regionsThatBorrow(engine.layout())));
    ObjectNode holds = json.putObject("holds");
    ObjectNode placedBy = json.putObject("holds_placed_by");
    status.holds().forEach((name, hold) -> holds.put(name, hold.fromMicros()));
    status.holds().forEach((name, hold) -> placedBy.put(name, hold.token()));
    ArrayNode lanes = json.putArray("lanes");
    Cluster cluster = engine.layout().cluster();
    for (ReplicaStatus.HeldLane lane : status.copies().lanes()) {
      lanes
          .addObject()
          .put("lane", cluster.name(lane.lane()))
          .put("leads", lane.leads())
          .put("caught_up", lane.votes())
          .put("committed", lane.committed())
          .set("holders", Json.tree(lane.holders().stream().map(cluster::name).toList()));
    }
    ObjectNode refused = json.putObject("refused");
    for (Refusal refusal : Refusal.values()) {
      refused.put(refusal.code(), engine.counters().get(refusal));
    }
    return json.set("settings", Json.tree(engine.settings().toMap()));
  }

  private static ObjectNode toJson(ColdStatus cold) {
    return Json.object()
        .put(
            "stored_before",
            cold.storedBeforeMicros() > 0 ? Long.valueOf(cold.storedBeforeMicros()) : null)
        .put("lag", cold.lagMicros())
        .set("problems", Json.tree(cold.problems()));
  }

  private static ObjectNode toJson(ScrubProgress scrub) {
    ObjectNode json = Json.object();
    scrub.ageMicros().ifPresentOrElse(age -> json.put("age", age), () -> json.putNull("age"));
    ObjectNode unread = json.putObject("unread_before");
    scrub.unreadBefore().forEach((series, position) -> unread.put(series.toString(), position));
    return json;
  }

  private ObjectNode toJson(List<PeerStatus> peerStatuses, List<TimeToFinal.Sample> samples) {
    return new MembersReport(node, peerStatuses)
        .toJson(Set.of())
        .put("window", engine.settings().windowMicros())
        .set("time_to_final", Json.tree(samples));
  }

  private String regionOf(int number) {
    Cluster cluster = engine.layout().cluster();
    return cluster.regions().names().get(cluster.region(number));
  }

  private static @Nullable Long knownMicros(long timeMicros) {
    return EngineGateway.isKnown(timeMicros) ? timeMicros : null;
  }
}
