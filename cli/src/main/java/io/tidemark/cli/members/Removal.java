package io.tidemark.cli.members;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.server.runtime.SetupException;
import java.io.PrintWriter;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Removes nodes: has the cluster agree, and then waits until their work and history have moved.
 * Each step may be repeated, so a command that was interrupted is simply run again.
 */
public final class Removal {
  private final MembersClient client;
  private final Waiting waiting;
  private final List<String> names;

  public Removal(MembersClient client, List<String> names, PrintWriter progress) {
    this.client = client;
    this.names = names;
    waiting = new Waiting(progress);
  }

  /** Says what the change would move. Fails by {@link SetupException} if it would be refused. */
  public ObjectNode rehearse() {
    return propose(true, () -> {});
  }

  /** Returns once the nodes' folders may be deleted. */
  public ObjectNode remove() {
    ObjectNode outcome = propose(false, () -> {});
    awaitRemoved(() -> {});
    return outcome;
  }

  /** As {@link #rehearse}, and names the lanes that would lose saved events. */
  public ObjectNode rehearseGone(boolean acceptLoss) {
    Set<String> atRisk = lanesAtRisk(client.list(), acceptLoss);
    return rehearse().set("lanes_without_majority", MembersClient.JSON.valueToTree(atRisk));
  }

  /**
   * Removes nodes whose disks are lost. The lanes are told first, and again at each step, since the
   * members can change only once finals flow, and a node may be started meanwhile.
   */
  public ObjectNode removeGone(boolean acceptLoss) {
    Members members = client.list();
    Set<String> lost = lanesAtRisk(members, acceptLoss);
    Optional<SetupException> objection = objection();
    if (objection.isPresent() && lost.isEmpty() && members.stalls().isEmpty()) {
      throw objection.get();
    }
    waiting.until(
        () -> {
          Members now = client.list();
          Set<String> atRisk = declareGone(now, acceptLoss);
          lost.addAll(atRisk);
          return Stream.concat(
                  now.stalls().stream(),
                  atRisk.stream()
                      .map(lane -> "The lane of " + lane + " is going on without its lost disks."))
              .findFirst()
              .map(why -> "Waiting for finals to resume. " + why);
        });
    if (!lost.isEmpty()) {
      waiting.say(
          "The lanes of "
              + String.join(", ", lost)
              + " may have lost saved events. Their holders' logs say from when. Run `tidemark audit`.");
    }
    if (objection.isPresent()) {
      throw new SetupException(
          "Finals go on without those disks, but the nodes stay members. Start them with empty disks, if you have not. "
              + objection.get().getMessage());
    }
    // The loss that was accepted is over. A further one needs the operator's word again.
    Runnable remind = () -> declareGone(client.list(), false);
    ObjectNode outcome = propose(false, remind);
    awaitRemoved(remind);
    return outcome.set("lanes_without_majority", MembersClient.JSON.valueToTree(lost));
  }

  private Optional<SetupException> objection() {
    try {
      rehearse();
      return Optional.empty();
    } catch (MembersClient.Objection objection) {
      return Optional.of(objection);
    }
  }

  /** Asks all nodes before it tells any, so that a refusal has changed nothing. */
  private Set<String> declareGone(Members members, boolean acceptLoss) {
    Set<String> atRisk = lanesAtRisk(members, acceptLoss);
    client.postToAll(
        members.answering(), "/v1/members/gone", named().put("accept_loss", acceptLoss));
    return atRisk;
  }

  private Set<String> lanesAtRisk(Members members, boolean acceptLoss) {
    Set<String> lanes = new TreeSet<>();
    client
        .postToAll(members.answering(), "/v1/members/gone", named().put("dry_run", true))
        .forEach(answer -> lanes.addAll(Members.texts(answer.get("lanes_without_majority"))));
    if (!lanes.isEmpty() && !acceptLoss) {
      throw new SetupException(
          "The lanes of %s have lost a majority of their disks, so events that were confirmed as saved may be lost. If one of those disks can be brought back, do that. If not, run this again with --accept-loss."
              .formatted(String.join(", ", lanes)));
    }
    return lanes;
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
          Members members = client.list();
          if (members.removed().containsAll(names)) {
            return members.allKnowTheNewest()
                ? Optional.empty()
                : Optional.of("Some nodes have yet to hear of the change.");
          }
          List<JsonNode> staying =
              members.nodes().stream()
                  .filter(row -> row.get("state").asText().equals("active"))
                  .toList();
          List<JsonNode> pending =
              staying.stream().filter(row -> !row.path("whole").asBoolean()).toList();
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
    waiting.say("Removed " + String.join(", ", names) + ". Their data folders can be deleted.");
  }

  private ObjectNode named() {
    ObjectNode body = MembersClient.JSON.createObjectNode();
    names.forEach(body.putArray("nodes")::add);
    return body;
  }
}
