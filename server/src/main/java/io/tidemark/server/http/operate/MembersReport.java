package io.tidemark.server.http.operate;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Member;
import io.tidemark.cluster.MemberState;
import io.tidemark.cluster.Survival;
import io.tidemark.cluster.Survive;
import io.tidemark.diagnosis.Commands;
import io.tidemark.diagnosis.Diagnosis;
import io.tidemark.diagnosis.Incident;
import io.tidemark.node.Redundancy;
import io.tidemark.server.http.call.Json;
import io.tidemark.server.runtime.NodeContext;
import io.tidemark.survey.PeerStatus;
import io.tidemark.survey.ReplicaStatus;
import io.tidemark.survey.Symptom;
import io.tidemark.time.Stamp;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A survey of the nodes as JSON, for {@code members list} and the web page. */
final class MembersReport {
  private final NodeContext node;
  private final Layout layout;
  private final Map<Integer, PeerStatus> seen;

  MembersReport(NodeContext node, List<PeerStatus> peerStatuses) {
    this.node = node;
    layout = node.host().layout();
    seen = peerStatuses.stream().collect(Collectors.toMap(PeerStatus::node, one -> one));
  }

  static String label(MemberState state) {
    return state.name().toLowerCase(Locale.ROOT);
  }

  static ObjectNode toJson(@Nullable Stamp clock, @Nullable Stamp narrowed) {
    ObjectNode json =
        Json.object()
            .put("earliest", clock == null ? null : (Long) clock.earliest())
            .put("latest", clock == null ? null : (Long) clock.latest())
            .put("trusted", narrowed != null);
    if (narrowed != null) {
      json.putObject("narrowed")
          .put("earliest", narrowed.earliest())
          .put("latest", narrowed.latest());
    }
    return json;
  }

  static @Nullable String zoneOf(Layout layout, int node) {
    Member member = layout.cluster().members().get(node);
    return member.hasZone() ? member.zone() : null;
  }

  /** What the cluster is laid out to survive, and what it does survive now. */
  static void putPlacement(ObjectNode json, Layout layout, Survival now) {
    json.put("survive", layout.placement().survive().text())
        .put("could_survive", layout.couldSurvive().map(Survive::text).orElse(null))
        .put("moving", layout.movingFrom().isPresent())
        .put("holders", layout.holdersPerLane())
        .put("survives", now.level().map(Survive::text).orElse("none"))
        .put("survives_nodes", now.nodes())
        .put("survives_regions", now.regions())
        .set("owner_regions", Json.tree(layout.ownerRegions()));
  }

  /** {@code reached} are nodes that the caller knows to run. */
  ObjectNode toJson(Set<Integer> reached) {
    ObjectNode json =
        Json.object()
            .put("seen_from", name(node.host().self()))
            .put("version", layout.version())
            .put("replicas", layout.cluster().replicas())
            .put(
                "whole",
                IntStream.of(layout.members())
                    .filter(
                        one -> seen.containsKey(one) || layout.state(one) != MemberState.JOINING)
                    .allMatch(one -> seen.containsKey(one) && seen.get(one).copies().whole()));
    json.set("regions", Json.tree(layout.cluster().regions().names()));
    json.set("round_trip_ms", Json.tree(layout.cluster().regions().roundTripMs()));
    json.putArray("nodes").addAll(IntStream.of(layout.members()).mapToObj(this::describe).toList());
    json.set(
        "removed",
        Json.tree(IntStream.of(layout.nodes(MemberState.REMOVED)).mapToObj(this::name).toList()));
    var redundancy = new Redundancy(layout, seen.values());
    putPlacement(json, layout, redundancy.survival());
    json.set("missing_copies", Json.tree(redundancy.missingCopies()));
    json.set("stalls", Json.tree(redundancy.stalls()));
    json.set("warnings", Json.tree(redundancy.warnings()));
    ArrayNode points = json.putArray("single_points_of_failure");
    redundancy
        .singlePointsOfFailure()
        .forEach(
            (one, reasons) ->
                points.addObject().put("node", name(one)).set("reasons", Json.tree(reasons)));
    var commands = new Commands(node.host().commandOptions(), node::clientAddress);
    return json.set(
        "diagnosis",
        toJson(Diagnosis.of(layout, node.host().self(), seen.values(), reached, commands)));
  }

  private ObjectNode toJson(Diagnosis diagnosis) {
    ObjectNode json =
        Json.object().put("summary", diagnosis.summary()).put("stalled", diagnosis.stalled());
    ArrayNode incidents = json.putArray("incidents");
    for (Incident incident : diagnosis.incidents()) {
      ObjectNode row =
          incidents
              .addObject()
              .put("code", incident.code())
              .put("problem", incident.problem())
              .put("cause", incident.cause())
              .put("risk", incident.risk().label())
              .put("data", incident.risk().text());
      row.set("nodes", Json.tree(incident.nodes().stream().map(this::name).toList()));
      ArrayNode steps = row.putArray("steps");
      for (Incident.Step step : incident.steps()) {
        steps.addObject().put("text", step.text()).put("command", step.command());
      }
    }
    return json;
  }

  private ObjectNode describe(int number) {
    PeerStatus peerStatus = seen.get(number);
    ObjectNode row =
        Json.object()
            .put("name", name(number))
            .put("region", layout.cluster().regions().names().get(layout.cluster().region(number)))
            .put("zone", zoneOf(layout, number))
            .put("http", node.clientAddress(number))
            .put("state", label(layout.state(number)))
            .put("answered", peerStatus != null);
    if (peerStatus != null) {
      ReplicaStatus copies = peerStatus.copies();
      row.put("ready", copies.ready())
          .put("whole", copies.whole())
          .put("spared", copies.has(Symptom.Kind.SLUGGISH))
          .put("has_data", copies.hasItsData())
          .put("version", copies.layoutVersion())
          .put("lanes", copies.lanes().stream().filter(ReplicaStatus.HeldLane::votes).count())
          .put("partitions", copies.partitions().size())
          .put("saved", peerStatus.saved())
          .put("refused", peerStatus.refused())
          .set("clock", toJson(peerStatus.clock(), peerStatus.narrowed()));
    }
    return row.set("work", Json.tree(work(number, peerStatus)));
  }

  /** What is under way on a node, or what it waits for. */
  private List<String> work(int number, @Nullable PeerStatus peerStatus) {
    List<String> work = new ArrayList<>();
    if (layout.state(number) == MemberState.LEAVING) {
      work.add("Its work and history are moving to other nodes.");
    } else if (layout.state(number) == MemberState.JOINING) {
      work.add(
          peerStatus == null
              ? "It has been added, and its process is awaited."
              : "It is starting its lane.");
    } else if (peerStatus != null) {
      work.addAll(peerStatus.copies().notReady());
      work.addAll(peerStatus.copies().missing());
    }
    return work;
  }

  private String name(int number) {
    return layout.cluster().name(number);
  }
}
