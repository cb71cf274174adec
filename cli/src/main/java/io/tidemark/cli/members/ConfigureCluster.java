package io.tidemark.cli.members;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.PrintWriter;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Changes where copies go: has the cluster agree, and then waits until work and history have moved.
 * Each step may be repeated, so a command that was interrupted is simply run again.
 */
public final class ConfigureCluster {
  private final MembersClient client;
  private final Map<String, String> values;
  private final RetryLoop waiting;

  public ConfigureCluster(MembersClient client, Map<String, String> values, PrintWriter progress) {
    this.client = client;
    this.values = values;
    waiting = new RetryLoop(progress);
  }

  /** Says what the change would move. Fails by {@code SetupException} if it would be refused. */
  public ObjectNode dryRun() {
    return propose(true);
  }

  /** Returns what has moved, and what the cluster survives now. */
  public ObjectNode configure() {
    ObjectNode outcome = propose(false);
    int version = outcome.get("version").asInt();
    waiting.until(
        () -> {
          MembersResponse members = client.poll();
          List.of("moving", "survives", "survives_nodes", "survives_regions", "owner_regions")
              .forEach(name -> outcome.set(name, members.json().get(name)));
          return awaited(members, version);
        });
    return outcome;
  }

  /** A node that does not answer has stand-ins, and takes up its new work when it is back. */
  private static Optional<String> awaited(MembersResponse members, int version) {
    if (members.json().get("version").asInt() < version || !members.allKnowTheNewest()) {
      return Optional.of("Some nodes have yet to hear of the change.");
    }
    List<JsonNode> answering =
        members.nodes().stream()
            .filter(row -> row.get("answered").asBoolean())
            .filter(row -> row.get("state").asText().equals("active"))
            .toList();
    List<JsonNode> pending =
        answering.stream().filter(row -> !row.get("whole").asBoolean()).toList();
    boolean moving = members.json().get("moving").asBoolean();
    if (pending.isEmpty() && !moving) {
      return Optional.empty();
    }
    return Optional.of(
        "%s It survives: %s. %d of %d nodes are whole. %s"
            .formatted(
                moving ? "Holders and owners are moving." : "History is moving.",
                members.json().get("survives").asText(),
                answering.size() - pending.size(),
                answering.size(),
                pending.isEmpty()
                    ? members.json().path("missing_copies").path(0).asText()
                    : pending.get(0).get("name").asText()
                        + ": "
                        + pending.get(0).path("work").path(0).asText())
            .strip());
  }

  private ObjectNode propose(boolean dryRun) {
    ObjectNode body = MembersClient.JSON.createObjectNode().put("dry_run", dryRun);
    values.forEach(body.putObject("settings")::put);
    ObjectNode outcome = MembersClient.JSON.createObjectNode();
    waiting.until(
        () -> {
          outcome.setAll((ObjectNode) client.post("/v1/configure", body));
          return Optional.empty();
        });
    return outcome;
  }
}
