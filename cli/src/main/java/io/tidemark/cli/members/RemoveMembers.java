package io.tidemark.cli.members;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.server.runtime.SetupException;
import java.io.PrintWriter;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Removes nodes: has the cluster agree, and then waits until their work and history have moved.
 * Each step may be repeated, so a command that was interrupted is simply run again.
 */
public final class RemoveMembers {
  private final MembersClient client;
  private final RetryLoop waiting;
  private final List<String> names;

  public RemoveMembers(MembersClient client, List<String> names, PrintWriter progress) {
    this(client, names, new RetryLoop(progress));
  }

  RemoveMembers(MembersClient client, List<String> names, RetryLoop waiting) {
    this.client = client;
    this.names = names;
    this.waiting = waiting;
  }

  /** Says what the change would move. Fails by {@link SetupException} if it would be refused. */
  public ObjectNode dryRun() {
    return propose(true, () -> {});
  }

  /** Returns once the nodes' folders may be deleted. */
  public ObjectNode remove() {
    return remove(() -> {});
  }

  ObjectNode remove(Runnable beforeEachStep) {
    ObjectNode outcome = propose(false, beforeEachStep);
    awaitRemoved(beforeEachStep);
    return outcome;
  }

  /** Why the nodes can't be removed, if they can't. */
  Optional<String> objection() {
    try {
      dryRun();
      return Optional.empty();
    } catch (MembersClient.ChangeRejected objection) {
      return Optional.of(objection.getMessage());
    }
  }

  private ObjectNode propose(boolean dryRun, Runnable beforeEachTry) {
    ObjectNode outcome = named();
    waiting.until(
        () -> {
          beforeEachTry.run();
          outcome.setAll(
              (ObjectNode) client.post("/v1/members/remove", named().put("dry_run", dryRun)));
          return Optional.empty();
        });
    return outcome;
  }

  private void awaitRemoved(Runnable beforeEachLook) {
    waiting.until(
        () -> {
          beforeEachLook.run();
          MembersResponse members = client.list();
          if (members.removed().containsAll(names)) {
            return members.allKnowTheNewest()
                ? Optional.empty()
                : Optional.of("Some nodes have yet to hear of the change.");
          }
          List<JsonNode> staying =
              members.nodes().stream()
                  .filter(row -> row.get("state").asText().equals("active"))
                  .toList();
          // Those that answer come first: the removal waits for them, and not for one that is away.
          List<JsonNode> pending =
              staying.stream()
                  .filter(row -> !row.path("whole").asBoolean())
                  .sorted(Comparator.comparing(row -> !row.get("answered").asBoolean()))
                  .toList();
          return Optional.of(
              "%d of the %d nodes that stay are whole.%s"
                  .formatted(
                      staying.size() - pending.size(),
                      staying.size(),
                      pending.isEmpty()
                          ? ""
                          : " "
                              + pending.get(0).get("name").asText()
                              + ": "
                              + pending.get(0).path("work").path(0).asText("It does not answer.")));
        });
    waiting.say(
        "Removed %s. %s can be deleted."
            .formatted(
                String.join(", ", names),
                names.size() == 1 ? "Its data folder" : "Their data folders"));
  }

  private ObjectNode named() {
    ObjectNode body = MembersClient.JSON.createObjectNode();
    names.forEach(body.putArray("nodes")::add);
    return body;
  }
}
