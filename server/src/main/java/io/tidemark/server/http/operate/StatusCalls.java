package io.tidemark.server.http.operate;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.clock.Witnesses;
import io.tidemark.cluster.Cluster;
import io.tidemark.event.Refusal;
import io.tidemark.node.Service;
import io.tidemark.node.Sighting;
import io.tidemark.node.Status;
import io.tidemark.server.http.call.Call;
import io.tidemark.server.http.call.Engine;
import io.tidemark.server.http.call.Json;
import io.tidemark.server.http.call.Problem;
import io.tidemark.server.http.call.Reply;
import io.tidemark.server.http.call.Workers;
import io.tidemark.server.runtime.NodeContext;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** How this node and the cluster are. */
public final class StatusCalls {
  private final NodeContext node;
  private final Engine engine;

  private final TimeToFinal timeToFinal;

  public StatusCalls(NodeContext node, Engine engine, TimeToFinal timeToFinal) {
    this.node = node;
    this.engine = engine;

    this.timeToFinal = timeToFinal;
  }

  public CompletableFuture<Reply> status(Call call) {
    return engine.call(Service::status).thenApply(status -> Reply.json(toJson(status)));
  }

  /** Answered by way of the node's loop, so a stuck loop fails the check. */
  public CompletableFuture<Reply> health(Call call) {
    return engine.call(service -> Reply.json(Json.object().put("alive", true)));
  }

  public CompletableFuture<Reply> readiness(Call call) {
    return engine
        .call(Service::status)
        .thenApply(
            status -> {
              if (!status.ready()) {
                throw new Problem(503, "not-ready", String.join(" ", status.notReady()));
              }
              return Reply.json(Json.object().put("ready", true));
            });
  }

  public CompletableFuture<Reply> acceptClockJump(Call call) {
    return engine.call(
        service -> Reply.json(Json.object().put("accepted_jump", service.acceptClockJump())));
  }

  /** All that the web page shows of the nodes. */
  public CompletableFuture<Reply> cluster(Call call) {
    return engine
        .survey()
        .thenCombineAsync(engine.call(service -> timeToFinal.recent()), this::toJson, Workers.POOL)
        .thenApply(Reply::json);
  }

  private ObjectNode toJson(Status status) {
    ObjectNode json =
        Json.object()
            .put("node", status.node())
            .put("region", regionOf(node.host().self()))
            .put("ready", status.ready())
            .put("whole", status.whole())
            .put("state", MembersReport.label(engine.layout().state(engine.self())))
            .put("frontier", known(status.frontier()))
            .put("now", known(status.now()))
            .put("clock_jump", status.clockJumpMicros())
            .put("owner_caught_up", status.ownerCaughtUp())
            .put("simulated", node.faults() != null);
    json.set("held_back_by", Json.tree(status.heldBackBy()));
    json.set("not_ready", Json.tree(status.notReady()));
    json.set("missing", Json.tree(status.copies().missing()));
    json.set("clock", MembersReport.toJson(status.clock(), status.narrowed()));
    json.set("witnesses_span_regions", Json.tree(Witnesses.regionsThatBorrow(engine.layout())));
    ObjectNode holds = json.putObject("holds");
    ObjectNode placedBy = json.putObject("holds_placed_by");
    status.holds().forEach((name, hold) -> holds.put(name, hold.from()));
    status.holds().forEach((name, hold) -> placedBy.put(name, hold.token()));
    ArrayNode lanes = json.putArray("lanes");
    for (Status.LaneStatus lane : status.lanes()) {
      lanes
          .addObject()
          .put("lane", lane.lane())
          .put("leads", lane.leads())
          .put("caught_up", lane.caughtUp())
          .put("committed", lane.committed())
          .set("holders", Json.tree(lane.holders()));
    }
    ObjectNode refused = json.putObject("refused");
    for (Refusal refusal : Refusal.values()) {
      refused.put(refusal.code(), engine.counters().get(refusal));
    }
    return json.set("settings", Json.tree(engine.settings().toMap()));
  }

  private ObjectNode toJson(List<Sighting> sightings, List<TimeToFinal.Sample> samples) {
    return new MembersReport(node, sightings)
        .toJson()
        .put("window", engine.settings().window())
        .set("time_to_final", Json.tree(samples));
  }

  private String regionOf(int number) {
    Cluster cluster = engine.layout().cluster();
    return cluster.regions().names().get(cluster.region(number));
  }

  private static Long known(long time) {
    return Engine.isKnown(time) ? time : null;
  }
}
