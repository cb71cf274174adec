package io.tidemark.server.http.operate;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.MemberState;
import io.tidemark.node.Copies;
import io.tidemark.node.Redundancy;
import io.tidemark.node.Sighting;
import io.tidemark.server.http.call.Json;
import io.tidemark.server.runtime.NodeContext;
import io.tidemark.time.Stamp;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A survey of the nodes as JSON, for {@code members list} and the web page. */
final class MembersReport {
  private final NodeContext node;
  private final Layout layout;
  private final Map<Integer, Sighting> seen;

  MembersReport(NodeContext node, List<Sighting> sightings) {
    this.node = node;
    layout = node.host().layout();
    seen = sightings.stream().collect(Collectors.toMap(Sighting::node, one -> one));
  }

  static String label(MemberState state) {
    return state.name().toLowerCase(Locale.ROOT);
  }

  static ObjectNode toJson(Stamp clock, Stamp narrowed) {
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

  ObjectNode toJson() {
    ObjectNode json =
        Json.object()
            .put("seen_from", name(node.host().self()))
            .put("version", layout.version())
            .put("replicas", layout.cluster().replicas())
            .put(
                "whole",
                IntStream.of(layout.members())
                    .allMatch(one -> seen.containsKey(one) && seen.get(one).copies().whole()));
    json.set("regions", Json.tree(layout.cluster().regions().names()));
    json.putArray("nodes").addAll(IntStream.of(layout.members()).mapToObj(this::describe).toList());
    json.set(
        "removed",
        Json.tree(IntStream.of(layout.nodes(MemberState.REMOVED)).mapToObj(this::name).toList()));
    var redundancy = new Redundancy(layout, seen.values());
    json.set("missing_copies", Json.tree(redundancy.missingCopies()));
    json.set("stalls", Json.tree(redundancy.stalls()));
    ArrayNode points = json.putArray("single_points_of_failure");
    redundancy
        .singlePointsOfFailure()
        .forEach(
            (one, reasons) ->
                points.addObject().put("node", name(one)).set("reasons", Json.tree(reasons)));
    return json;
  }

  private ObjectNode describe(int number) {
    Sighting sighting = seen.get(number);
    ObjectNode row =
        Json.object()
            .put("name", name(number))
            .put("region", layout.cluster().regions().names().get(layout.cluster().region(number)))
            .put("http", node.clientAddress(number))
            .put("state", label(layout.state(number)))
            .put("answered", sighting != null);
    if (sighting != null) {
      Copies copies = sighting.copies();
      row.put("ready", copies.ready())
          .put("whole", copies.whole())
          .put("has_data", copies.hasItsData())
          .put("version", copies.layoutVersion())
          .put("lanes", copies.lanes().stream().filter(Copies.LaneCopy::votes).count())
          .put("partitions", copies.partitions().size())
          .put("saved", sighting.saved())
          .put("refused", sighting.refused())
          .set("clock", toJson(sighting.clock(), sighting.narrowed()));
    }
    return row.set("work", Json.tree(work(number, sighting)));
  }

  /** What is under way on a node, or what it waits for. */
  private List<String> work(int number, Sighting sighting) {
    List<String> work = new ArrayList<>();
    if (layout.state(number) == MemberState.LEAVING) {
      work.add("Its work and history are moving to other nodes.");
    } else if (layout.state(number) == MemberState.JOINING) {
      work.add(
          sighting == null
              ? "It has been added, and its process is awaited."
              : "It is starting its lane.");
    } else if (sighting != null) {
      work.addAll(sighting.copies().notReady());
      work.addAll(sighting.copies().missing());
    }
    return work;
  }

  private String name(int number) {
    return layout.cluster().name(number);
  }
}
