package io.tidemark.cli.members;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** What {@code GET /v1/members} said. */
public record MembersResponse(JsonNode json) {
  public List<JsonNode> nodes() {
    return json.get("nodes").valueStream().toList();
  }

  public List<String> removed() {
    return texts(json.get("removed"));
  }

  /** Why finals stand still; empty if they do not. */
  public List<String> stalls() {
    return texts(json.get("stalls"));
  }

  int holdersPerLane() {
    return json.get("holders").asInt();
  }

  boolean answered(String name) {
    return node(name).map(row -> row.get("answered").asBoolean()).orElse(false);
  }

  /** The names of those that did not answer. */
  public List<String> silent() {
    return nodes().stream()
        .map(row -> row.get("name").asText())
        .filter(name -> !answered(name))
        .toList();
  }

  List<String> regions() {
    return texts(json.get("regions"));
  }

  /** Empty if there never was such a node, or it has been removed. */
  public Optional<JsonNode> node(String name) {
    return nodes().stream().filter(node -> node.get("name").asText().equals(name)).findFirst();
  }

  public boolean hasEverHad(String name) {
    return node(name).isPresent() || removed().contains(name);
  }

  public List<String> urls() {
    return nodes().stream().map(node -> node.get("http").asText()).toList();
  }

  /** The addresses of the nodes that answered. */
  public List<String> answering() {
    return nodes().stream()
        .filter(node -> node.get("answered").asBoolean())
        .map(node -> node.get("http").asText())
        .toList();
  }

  /** Whether every node that answered has heard of the newest change. */
  boolean allKnowTheNewest() {
    return nodes().stream()
        .allMatch(
            node -> node.path("version").asInt(Integer.MAX_VALUE) >= json.get("version").asInt());
  }

  /** The address of the node that knows most changes, if that is more than this answer has. */
  Optional<String> urlAhead() {
    return nodes().stream()
        .filter(node -> node.path("version").asInt() > json.path("version").asInt())
        .max(Comparator.comparingInt(node -> node.path("version").asInt()))
        .map(node -> node.get("http").asText());
  }

  /** The nodes that the diagnosis blames for an incident with that code, if it has one. */
  public Optional<List<String>> incident(String code) {
    return json.at("/diagnosis/incidents")
        .valueStream()
        .filter(incident -> incident.path("code").asText().equals(code))
        .map(incident -> texts(incident.path("nodes")))
        .findFirst();
  }

  /** What is under way, each item after the name of its node. */
  public List<String> work() {
    return nodes().stream()
        .flatMap(
            node ->
                texts(node.get("work")).stream()
                    .map(what -> node.get("name").asText() + ": " + what))
        .toList();
  }

  public static List<String> texts(JsonNode array) {
    return array.valueStream().map(JsonNode::asText).toList();
  }
}
