package io.tidemark.cli.members;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.server.runtime.SetupException;
import java.io.PrintWriter;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * Adds nodes: has the cluster agree, and then waits until they are whole. Each step may be
 * repeated, so a command that was interrupted is simply run again.
 */
public final class AddMembers {
  private final MembersClient client;
  private final RetryLoop waiting;

  public AddMembers(MembersClient client, PrintWriter progress) {
    this.client = client;
    waiting = new RetryLoop(progress);
  }

  /** Says what the change would move. Fails by {@link SetupException} if it would be refused. */
  public ObjectNode dryRun(List<NewNode> nodes) {
    return propose(nodes, true);
  }

  /** Returns once the nodes are members, which is before they run. */
  public ObjectNode agree(List<NewNode> nodes) {
    return propose(nodes, false);
  }

  /** {@code check} runs at each look, and may end the wait by failing. */
  public void awaitWhole(List<NewNode> nodes, Runnable check) {
    waiting.until(
        () -> {
          check.run();
          MembersResponse members = client.list();
          List<JsonNode> pending =
              nodes.stream()
                  .map(one -> rowOf(members, one.name()))
                  .filter(row -> !isDone(row))
                  .toList();
          if (pending.isEmpty()) {
            return members.allKnowTheNewest()
                ? Optional.empty()
                : Optional.of("Some nodes have yet to hear of the change.");
          }
          JsonNode first = pending.get(0);
          return Optional.of(
              "%d of %d new nodes are whole. %s: %s"
                  .formatted(
                      nodes.size() - pending.size(),
                      nodes.size(),
                      first.get("name").asText(),
                      first.path("work").path(0).asText("It does not answer.")));
        });
    waiting.say(
        "Added " + nodes.stream().map(NewNode::name).collect(Collectors.joining(", ")) + ".");
  }

  private static JsonNode rowOf(MembersResponse members, String name) {
    JsonNode row =
        members.node(name).orElse(MembersClient.JSON.createObjectNode().put("name", name));
    if (members.removed().contains(name) || row.path("state").asText().equals("leaving")) {
      throw new SetupException(name + " was removed by another command while it was being added.");
    }
    return row;
  }

  private static boolean isDone(JsonNode row) {
    return row.path("state").asText().equals("active") && row.path("whole").asBoolean();
  }

  private ObjectNode propose(List<NewNode> nodes, boolean dryRun) {
    ObjectNode body = MembersClient.JSON.createObjectNode().put("dry_run", dryRun);
    body.putArray("nodes").addAll(nodes.stream().map(NewNode::toJson).toList());
    ObjectNode outcome = MembersClient.JSON.createObjectNode();
    outcome.set("nodes", body.get("nodes"));
    waiting.until(
        () -> {
          outcome.setAll((ObjectNode) client.post("/v1/members/add", body));
          return Optional.empty();
        });
    return outcome;
  }
}
